# F23: the stand-in store forgets acknowledged writes without a word

**Found by** an independent test of stores, which flipped one bit in the log of a stopped store.

**How it showed.** The store started as usual, served generation 150 of 300, and accepted a put of generation 250.

**Cause.** By default RocksDB replays its log up to the first bad record and drops the rest, because a torn last write looks the same.

| option | verdict |
|---|---|
| RocksDB's strict recovery | Refuses the torn tail of an ordinary power cut, and misses a log that was cut short or deleted. |
| Flush at a clean stop | Does nothing for a crash. |
| Compare with the audit log | It is optional, and may be rotated. |
| **Count the commits in the database, and again in a file beside it** | Refuses exactly when an acknowledged write is gone. Kept. |

**Fix.** Each batch raises a counter. The file `ACKNOWLEDGED` gets that number after the batch is synced and before any reply. A store whose
database is behind the file refuses to start, every time, and says how to go on. The data of older releases has neither, opens as before, and is protected from its first write on.
One directory was written in turn by 0.1.0, this code, 0.4.0 and this code, each ended by SIGKILL, and every object was read back.

**Tests.** `DiskTest.aLogThatHasLostAcknowledgedWritesIsRefusedAtEveryStart` and `aWriteThatWasTornBeforeItsAcknowledgementIsDropped`.

**Cost.** One more synced write, of 8 bytes, for each batch. In one run of 50 puts in a row on a busy machine, a put took 7.9 and 9.8 ms, against 9.4 ms with 0.4.0: lost in the noise.
