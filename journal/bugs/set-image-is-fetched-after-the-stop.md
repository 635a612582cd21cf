# An image that was set is fetched only after the old run has stopped (open)

**Found by** an independent test of planned moves, with a registry that sent 64 KiB a second.

**How it shows.** `apps set image=NEW` and then `apps restart` left the app dark for the whole fetch. That was 64 s, and 39 of 142 requests got `overloaded`.
A wake after the `set` waits as long. So does a failover, if the registry began to hang between the `set` and the standing heir's fetch: it falls back after a minute.

**Cause.** Only a deploy fetches while the old run serves. Any other start tries the next version first, and falls back only once that fetch has failed.

**Mended nearby.** Standing heirs keep the image that was set, and a drain serves on while its taker's fetch hangs.

**Rejected.** To start the old version whenever the new image is not at hand. The next run would then not be of the version that was set, even with a healthy registry.

**Left to try.** The app's own box could fetch the image at the `set`, and a restart could wait for that. The same call stops an app that must not run, which must wait for nothing.

**Test.** `PreparedTakersTest.aRestartWaitsForAnImageThatWasSet`, expected to fail.
