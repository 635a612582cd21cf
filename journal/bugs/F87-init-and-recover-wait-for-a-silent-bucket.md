# F87: `init` and `recover` wait 20 s for a silent bucket

**Found by** an independent test of recovery, with an endpoint that takes connections and never answers.

**Cause.** Both first look for the bucket through `BucketAdmin`, which had a limit of its own: 15 s, checked after each call's 9.5 s. `doctor` had the same.

**Fix.** The limit is 8 s, and a copy of the call goes out every 2 s. A shorter limit alone would have let one stalled call fail the command. `doctor` makes its first call as every other command does.

**Test.** `S3BucketTest.anOperatorsCallGetsPastOneStallAndGivesUpOnSilenceBeforeAnyCopyTimesOut`.

**Cost.** A store that takes over 8 s to make a bucket fails `init`, which is safe to repeat.
