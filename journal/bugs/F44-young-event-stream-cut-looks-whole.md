# F44: young event streams were cut, and looked whole

**Found by** an independent test of HTTP.

**How it showed.** In a restart, one old stream got the answers of 3 s on its path cut, and they ended as whole 200s.

**Cause.** One old stream marked its whole route as endless. And the box wrote a last chunk for every GET event stream that it ended.

**Fix.** Each stream is judged by its own age, and new ones on its route wait, as long polls do. No reply that is cut gets a last chunk: the box cannot tell a feed from an answer, and an `EventSource` reconnects either way.

**Test.** `QuietMomentTest.anOldEventStreamDoesNotShortenTheTimeOfAYoungOneOnItsPath` and `whatIsCutAtTheDrainTimeoutNeverLooksWhole`. In the case, 0 of 96 were cut.

**Cost.** A move waits up to `--drain-timeout` for an app whose feeds keep being opened. A client of its own making sees an error where it saw an end.
