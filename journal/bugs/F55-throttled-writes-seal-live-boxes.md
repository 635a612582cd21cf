# F55: throttled writes got live boxes sealed

**Found by.** Independent tests of witnesses and of stores: a front that answers every put with `SlowDown`, and MinIO without a write quorum.

**How it showed.** Reads worked throughout. As writes returned, the wardens' waiting seals raced the boxes' beats, and up to four live boxes in five lost.

**Cause.** A throttle counted as an answer, so the bucket was never away. The wardens' listings all succeeded, so `WorkingTime` ran at nearly full pace.
Silence was measured in time in which reads worked, and a beat is a write.

**Fix.** `RefusedWrites` follows a node's own beats, seals and marks. After four failures over at least a second, of any kind, it holds `WorkingTime` still
until three in a row have had a verdict. A warden in that state beats at once, to find out. The rule stands aside when reads fail too, where the pace already
measures the trouble. Writes of bindings are left out: S3 throttles by prefix, and a storm of commits must not keep the dead in the roster.
It only ever delays a seal, so the models, in which no step is forced, are unchanged.

**Tried.**

| option | result |
|---|---|
| A run of throttled writes, with no listed beat advancing, counts as away; and six failed beats in a row do, for 2 s past the next that lands | Mends a total refusal. At 90% it sealed 2 of 6 boxes, and 13 times among 60: a box whose beat was lucky took over, and judged the others by its luck. |
| Six throttled reads in a row count as away everywhere | `Budget` then slows claims after each false alarm, and `ColdStartTest` missed the 60 s. Only wardens heed such a run. |

**Test.** `nobodyIsSealed` and `aBoxThatDiedMeanwhileLeavesSoonAfterWritesReturn` in `OneSidedOutageTest`. The campaigns have the faults `WRITES_REFUSED` and `READS_REFUSED`.

**Cost.** After an outage of writes the grace starts up to three calls later, which was not measured on real processes.

**What is left.** Fleets of 6 and 60 were simulated for 60 s with 30, 50, 65, 80 and 97% of writes throttled or failing, under two seeds. The four runs in which 65% failed with
no throttle each sealed one live box, and the other 36 none. The likely cause is a warden whose own writes were lucky, while leases were not stretched.
Demanding that the verdicts in a row also span a second still sealed a box in 4 of 80 such runs, and was not kept.
`nobodyIsSealedWhileTwoWritesInThreeFail` in `KnownGapsTest` shows this, and is expected to fail.

**Campaigns.** Each is a first run, with the two new faults. None had a failure.

| code | seeds |
|---|---|
| The first fixes of F55 to F57 | 2,000 small, from 91000001 |
| With F93's | 5,000 small, from 92000001; 16 of the reference size, from 92500001 |
| With F57's second part | 2,500 small, from 93000001 |
