# A database could never finish its recovery on a volume

**Found by** an independent test of hosting (`busy-postgres-never-comes-back`).

**How it showed.** After one power cut, PostgreSQL had 370 MB of log to replay. The box killed it after 30 s, and each try began again. Six had begun after 207 s.

**Cause.** The start timeout ran while the app waited for its volume.

**Fix.** A start is not charged for that time, until it has moved 16 times its quota. [The design](../waiting-for-volumes.md) has more.

**Cost.** A start that writes for ever holds on for longer. The recovery itself is no faster: on a loaded machine it took 129 s, with 18 s of CPU, and the database answered 133 s after the cut with every update.

**Test.** `VolumeWaitTest.aStartThatWaitsForItsVolumeIsFinished` and `aStartThatWritesForEverIsEnded`.
