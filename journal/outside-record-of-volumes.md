# An outside record of volumes

An independent test asked whether a confirmed write can be lost, or anything that was seen can vanish. It shares no code with the product.

## The record

Three real container boxes serve five apps, through a store with 80 ms of latency and a few errors, stalls and lost replies. Each app keeps hash chains on its volume and never calls `fsync`:
in SQLite with a WAL, in SQLite with a journal, by writes in place, through `mmap` and `msync`, by renames, and as symbolic links. Each record of the first five also rewrites 4 to 256 KiB, some of it in
cold places, so that packs must be cleaned. From the second run on, a seventh chain makes ten seeded file calls for each record, and compares the files with a copy in memory after every start.

An app tells the head of a chain by every way out: the body or a header of a reply, a reply of 500, a read, a chunk, a WebSocket frame, a commit, UDP, a new or a kept TCP connection, and a name lookup.
At the end every box loses its power and its disk, and new boxes read the chains from the bucket.

| promise | check |
|---|---|
| What was told is kept | Each head that was told is in the last chain, and a confirmed record has its client's id. None is there twice. |
| One history | No two hashes are told for one place. No answer is behind one that came before its request. |
| One copy acts | No run's packet arrives after one of its successor's. |
| A crash leaves one moment | At each start, every chain, blob and database is whole, and no chain is behind what another had seen of it. |
| A job is done only once saved | Its write is there after its box is lost. One whose keeper was stopped ran again. |

**The checker can fail.** A sixth app has `volume-lazy=**`, which opens the gates. It was caught in every run, and by all 11 ways out in four of them. A byte changed in its files was found by the app's own check.
The checks of one copy and of jobs were never seen to fail.

| commit | settings | faults | app runs | writes | heads told | lost | the sixth app lost |
|---|---|---|---|---|---|---|---|
| 6ba0147d | Default | 18 | 69 | 20,648 | 26,383 | 0 | 1,314 |
| 6b64de27 | Witnesses | 23 | 99 | 26,671 | 34,554 | 0 | 502 |
| 809358c9 | Default | 17 | 82 | 28,739 | 36,606 | 0 | 499 |
| 49781cf9 | Default | 16 | 72 | 18,672 | 23,994 | 0 | 67 |
| 49781cf9 | Witnesses | 11 | 58 | 13,177 | 18,203 | 0 | 269 |

Witnesses means `witness=on witness-lease=1s ride-out=on`. No other check failed either. The apps rewrote 6.4 GB in volumes of up to 37 MiB, at a load of 9 to 208 on 32 cores, so no time here is a measurement.

| what failed | how |
|---|---|
| A box | Lost with its disk: alone, just after an upgrade in place, in an outage, or with its heir as that opens the volume. Paused for 40 s. Its cached objects damaged. |
| A process | The keeper, the guard or the agent, each killed and stopped. Guard and agent stopped together. The apps killed with saves under way. |
| The bucket | Away for 28 or 50 s, killed, or throttled to 15 requests a second. 15% of its replies lost. Cut off from one box, or 9 to 14 s slow for it. |
| Nothing | Drains, deploys, sleeps, SIGTERM, upgrades in place, and 18 snapshots, of which the last displace the first |

Not in the record: volumes over an hour old, full quotas, `volume-bucket`, skewed clocks, and an upgrade from 0.6.1. The store counted deletes, but did not tell the collector's from the owner's.

## What reading found

**The end of a run could overtake its commit.** A commit that waited for the volume was judged by one reading of the keeper's counter, and the run's last save by a later one. If the save landed in between,
the next run could read its state before that commit was sent. The window is a few instructions wide, and no fleet met it. A test that raises the counter at each reading in turn did.
All waits are now judged by one reading.

Three guesses were wrong. A fallback or a rollback keeps the app's folders. `volume=` with no value finds the image's folders again. A rewrite never ends in zeros that its object lacks.

**[K96](bugs/K96-box-has-no-witnesses-in-an-upgrade.md).** With witnesses, a box that was lost within a second of an upgrade in place took 22 to 28 s to replace, in all three tries. Other lost boxes took 5 to 9 s.

## Changes to checks

| check | verdict |
|---|---|
| `SavesKept`, for operators' edits | It now checks periodic snapshots too. But it no longer refused a restore of a snapshot that the head does not list, and does so again. |
| `FaultsTest` | As strict. The way around the hour's snapshot has gone again. A wait for 15 MiB in place of 16, and a file of 4,000,000 bytes, change only the setup. |
| `FoldersTest` | As strict, but for `SEEK_DATA`, which now shows no holes on purpose. A new test copies a mapped sparse file in its place. The image's owners are shifted as a container's are, and the expected ones are unchanged. |

## A second record, after tombstones and marks

Another independent test, with its own apps and checker. Three container boxes serve hash chains in SQLite, in three journal modes, on a store with the reference profile. Each record also rewrites a file of 12 MiB,
and read-only connections, mapped or opened before the writer, must see it at once. At the end every box loses its disk.

| commit | settings | faults | writes | heads told | lost, behind, or refused as `state-lost` | findings for an app with `volume-lazy=**` |
|---|---|---|---|---|---|---|
| 73bfe667 | Default | 16 | 4,179 | 6,596 | 0 | 645 |
| 8da70071, before a rebase | Witnesses | 14 | 4,171 | 6,568 | 0 | 736 |

The second had two throttles of 12 requests a second, for two minutes each. In them 31 replies gave up on their saves with a 503, 21 of them of the app that writes 1 MB a record. A third run was cut short and not judged:
four boxes went silent within a minute, and an innocent app was held back, which is a known issue. The load was 60 to 330 on 32 cores, so no time here is a measurement. Collection was not counted.

| also on real boxes | outcome |
|---|---|
| The store takes back 1 save, or 25, and the box dies | `state-lost`. An import or a whole restore mends it, and the next failover raises no false alarm. |
| An app is deleted, restored alone or with the fleet, and deleted again | Only tombstones are left each time. A sweep spares the restored app and an orphan. |
| `cluster move` with deletions pending | The notes go along, and the app can be restored in the new bucket. |
| 17 ways to start an app, stopped in containers | All saved. One that uses `sigwait` got [a second SIGTERM](bugs/G410-kept-handler-gets-a-second-sigterm.md), which is fixed. |
| A guard is killed during a stop | Its 15 apps were gone in 0.09 s. |
| `apps set image=` and a restart, with a fetch of 25 s | No request failed, or took over 0.4 s. |
| A request id with a secret, in `create`, `set` and `deploy` | A repeat passes. Another value, or an id that can be guessed, is refused. |
| The tutorial, as typed | As it says |

Not tried on real boxes: paused sweeps, `volume-bucket`, the erasing of caches, and readers that take no lock.

**Limits.** The proofs for G109, G410, G627 and the slow upload hold. That of a forgotten save covered only part of its entry, and the rest is now [a known issue](bugs/heir-misses-a-known-save.md).
The mapped SQLite file is a trade for speed, as its page says, and no impossibility.

| check | verdict |
|---|---|
| `DefinitionsHold` | As strict. It accepts the mix of keys that the manual promises, and now refuses a rollback that changes the volume's. |
| `StormOfSavesTest` | The old cases are unchanged. The one with large files does not check that they are ever saved, and the one with a thousand writes judges only 900. |
| `TerminationTest` | As strict for root: both former gaps must now save. The deserting wrapper is skipped without root, so nothing shows that part of G410's limit. |
| `PreparedTakersTest` | Stricter. Two expected failures must now pass, with the same bound. |
| `DeletionTest`, the simulator's `Site`, `sweep.pml` | As strict, with a tombstone in place of a missing head. `PausedSweepTest` has taken over the late deletes. |
| `UnfinishedWritesTest` | Stricter. The old expected failure must pass, and a narrower one has its place. |
