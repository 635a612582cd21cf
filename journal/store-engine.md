# The store's engine

**Problem.** The stand-in store must make conditions atomic, keep every acknowledged write through a power cut, never show a
write that could still be lost, and serve 15,000 requests a second. Its audit log is the checker's evidence, so that must
match what survived.

## Choice: RocksDB behind one deciding thread

One thread takes all waiting writes, judges them in order, and commits them as one synced RocksDB batch. RocksDB syncs its log
before it shows a batch, so readers need no lock. Refusals wait for the sync too, since one may rest on an earlier write in
the same batch.

The other options were weighed on paper and not measured:

| option | why not |
|---|---|
| A lock per key, and RocksDB's own group commit | Each waiting write holds a thread, and there is no single order for the audit log. |
| H2's MVStore | Pure Java, but a write is visible before its sync unless we add snapshots. |
| SQLite | Also native code, and it adds a connection per reading thread. |
| A file per object | A sync per write, and no cheap ordered listing. |

The price is a native library, unpacked at each start (0.17 s).

## The audit log

Written before the commit, it can record a write that a SIGKILL then loses. Written after, it can miss one. So each batch's
lines and their offset go into the same RocksDB batch, and the next start finishes a cut append.

**What failed.** At first the log was not synced. After 13 power cuts no object was lost, but the log held 141,553 lines for
280,942 writes. With a sync for each batch, 10 cuts left 307,575 lines for 307,575 writes.

| requests a second, one run each | 128 connections | 10,000 |
|---|---|---|
| log not synced (load average 7 to 10) | 81,900 | 90,000 |
| log synced (load average 16 to 22) | 48,700 | 81,400 |

The machine was busier for the second row, so it overstates the cost. Either is far above the need, and the sync stays.

## Can the power-cut check fail?

A build with `setSync(false)` failed it at the first cut: a counter acknowledged at 290 came back as 277. A SIGKILL cannot show
this, since the page cache survives it.

## Left alone

On two shared cores the store reaches about 14,000 requests a second. The profile is flat (listing XML, HTTP decoding, socket
writes, signatures), and a fleet that needs that rate does not fit on two cores.
