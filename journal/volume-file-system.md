# A volume's file system

**Problem.** An unmodified container needs a folder that behaves like a disk, of which a consistent picture can be put in the bucket after any
call, in one round trip. A prototype had shown that FUSE without a write-back cache can do that. It had pages of 4 KiB, one lock for each volume, and no
owners, quotas or cleaning.

Times here are from `python3 -m bench.volume_files`, with the store's reference profile over TLS. Other work shared the machine's 32 cores, with a load
of 11 to 20 unless stated, so read them as upper bounds. No agent or container took part.

## The decisions

| question | chosen | instead of | why |
|---|---|---|---|
| The unit of data | Extents that begin and end at any byte | Pages of 4 KiB | A write never reads first, so a cold box appends and truncates with no get. 100,000 files of 500 bytes store 53 MiB, where pages would take 390. The price is 16 bytes of memory for an extent against 8 for a page, and a bound on their number. |
| What a head carries | The net change since the last layer of the index | A log of calls | A journal that was made and deleted, or a page that was written twice, costs nothing. |
| Threads | One for each volume, which also runs its saves and cleaning | Locks, and a shared pool | A head falls between two calls by construction. A slow disk or a large index holds up one volume. |
| A full queue | Stop reading the device | Park the writes | The calls wait in the kernel, and take none of the keeper's memory. |
| Forced unmount | Close the device | `umount -f` | It needs no way into a namespace that may be half gone. It costs a `poll` before each read. |
| Cleaning | Point files at the new pack once it has landed | Write the live bytes again as fresh ones | No reply waits for the cleaner's upload. |
| The quota | Bytes that are allocated | Files' sizes | A sparse file may be larger than the quota. The kernel cannot refuse a store into a mapped hole, so written-back pages may go up to twice the quota. |
| Filling a folder from the image | A placeholder flag, and a copy that is [staged until it is whole](bugs/first-image-over-the-quota-spoils-the-mended-one.md) | No saves meanwhile | A save that was asked for earlier can be cut at any step. |

## Against the targets

| | target | measured | floor |
|---|---|---|---|
| A query on an open SQLite database, either journal | 1.10 × local | 1.00 to 1.01 | No call reaches the keeper. |
| Open, query and close, rollback journal | 1.10 × | 0.99 | The same |
| `stat`; listing 100 names | 1.10 × | 1.07; 0.64 | The same |
| A missing name; open, read and close 4 KB | 1.10 × | **1.13; 1.17**, which is 0.1 and 0.5 µs more | The same: it is the kernel's FUSE code, and one more mount to cross. |
| Open, query and close, WAL | 1.10 × | **3.2**: 711 µs against 224 | 23 round trips |
| Mounted again on the same box and a file read, 100,000 files, p50/p99 | 20 ms | 3/8 ms | A mount |
| 100,000 files on a cold box, p50: database open; first write saved | 0.45 s | 0.40; **0.47 s** | About 0.2 s: the head, 6 MB of index, a put |
| Memory with 1 volume; with 15 | 80 MB | 60; 80 to 89 MB of its own. **126; 146 to 156 MB resident**, with the JVM's shared files (load 40 to 95) | An idle JVM here has 58 MB of its own. |
| Each further volume, with a database | 0.5 MB | 0.44 to 0.47 MB | Up to two copies of what a head carries |
| 100,000 files: memory; making them | | About 45 MB; 10 s, against 2.2 s | Three or four round trips each |
| Stored over live bytes, 50 MB rewritten at random without pause (`bench.volumes`) | Under 2 | Up to 1.87. It was 2.29 while cleaning began only on a timer of 5 s. | |
| One large file: written; read cold; read from the cache | | 71; 120; 1,066 MB/s | |

**A database in WAL mode that nobody keeps open** makes and deletes its `-wal` and `-shm` at every use. That is 23 requests, eight of them SQLite's
one-byte writes that extend the `-shm`. They hold no reply and cause no save, but add 0.5 ms. Spinning for 50 µs after each request (88461c5a) took 626 to 719 µs
down to 577 to 622, for 370 to 520 µs of the keeper's CPU in place of 270, and gained nothing on one core. It was removed. Only a write-back cache would
remove the trips, and with it the keeper would not know of a write when its call returns.

**The index is read whole,** so a cold wake does depend on it. With every page of a database rewritten at random, 1 GiB has an index of 2 MB, read in 50 ms.
10 GiB has one of 21 MB, which takes 0.4 s to read once it has arrived, 42 MB of memory, and 0.6 s of its own thread to flatten. The way to do better is
an index whose parts are fetched when first needed.

## The JVM

The first keeper had the guard's flags. With 100 small volumes it held 769 MB, of which about a tenth was live: the serial collector grows its old
generation rather than collect it, and every object in transit is promoted. The agent's `HeapKeeper`, looking four times a second, brought that to 190 MB.

| compiler | CPU for a lone save | 512 MiB written | its own memory, fresh |
|---|---|---|---|
| The quick one alone | 13 ms | 48 s, all of it CPU | 58 MB |
| Both | 7.5 ms | 8 to 15 s | 79 MB |
| **The optimising one for ciphers and digests alone** | 5.7 ms | 8 to 14 s | 66 MB |
| The same with their thresholds at a twentieth | 5.4 ms | 8 to 15 s | 66 MB |

| collector, at a load of 40 to 90 | its own memory with 15; 300 volumes | longest pause | CPU to write, read and read again 512 MiB |
|---|---|---|---|
| **Serial, 4 MB young** | 80; 210 MB | 95 to 217 ms | 20 s |
| Serial, 12 to 16 MB young | 86; 223 MB | 84 to 149 ms | 18 s |
| G1, regions of 1 MB | 100; 461 MB | 17 to 40 ms | 22 s |
| G1, regions of 4 MB | 565 MB for one stream | 30 ms | 19 s |

Serial won for its memory. **Its full collections stop every volume,** a few times a second while one of them streams, so that is one way in which a volume
can still slow its neighbours' writes and cold reads. Buffers outside the heap for objects in transit would remove most of them.

## What the tests found

- **A deleted file's space was not free at once.** The kernel may deliver a write before the `FORGET` of a file that was deleted just before. At its quota,
  an app that had made room got `ENOSPC`. A call that lacks space now lets the queue go first, and is tried once more.
- **An early run could see an empty tree.** If the order to open came during the first read of the head, the loader took the volume for a new one. The opening
  then ended the run as outdated, so nothing was saved. Every test had waited for the opening before it mounted; a benchmark did not.
- **`O_TMPFILE` was answered with one link,** on the guess that the kernel takes one away as it does for other file systems. For FUSE it does not. The
  comparison with a local disk found that within 400 calls.
- With the check of a closed mount taken out, the test of late replies reads another volume's bytes, as the prototype once did.

Neither Debian nor conda-forge was found to have pjdfstest or xfstests, so the public suite is stress-ng, with 27 of its tests of file systems. Its `fpunch`
runs until a timeout whatever its count, and two workers of `chmod` can wait for each other's file for ever, so the first is left out and each has one worker.

By hand: twelve seeds of the random calls matched a local disk. `git gc` and `git fsck` passed, and so did fio's checks with `pwrite`, `mmap` and direct
asynchronous I/O. PostgreSQL under pgbench lost its volume and its cache three times, and each time recovered every confirmed transaction, with no bad checksum.

## An independent test

A tester read the code, and drove real keepers and the store through a relay that delayed, refused and lost requests. Four finds were fixed, each with a test.

- **A box that died while cleaning left a sound volume that no heir could use.** The cleaner's object is named, and was called hot, before it has landed. Each heir
  fetched it ahead, missed it, and ended with `state-lost` before it had saved a head without it. A standby did the same when the owner collected a deleted file's hot
  objects under an unchanged root. Leaving the cleaner's object out of the hot list would have cured only the first. Now only what the root uses is fetched.
  Whatever copies a head or a snapshot must keep that rule too.
- **An early run that emptied a pack ended its volume at the opening.** The pack was dropped twice: as unused, and then by the run. The run's changes are now handed over first.
- **`cp` silently copied zeros** for what a running program had stored in a sparse file through `mmap`. The kernel passes `SEEK_DATA` on without writing such pages back, so the
  keeper called them holes. It no longer answers that call, and shows a block for every file that is not empty, for `tar -S`. The price is that `cp` fills a sparse file's holes.
  Two other ways lost on paper. If holes that were ever read counted as data, read-ahead would lead `cp` through all of them. Having the kernel write back first needs
  a second thread on the device, and drops the file's cache at each seek.
- **After `ENOSPC`, an app read bytes that the volume never had.** It had rewritten a file in place with a longer text. The kernel copies a write into its cache before it asks,
  and Linux 7.3 left it there after the refusal. Such a write is now cut short at its first hole, as on a disk.

These were fixed later, the first two by [direct I/O](volume-gates.md) and the third by [joining extents](volumes-in-the-runner.md):

- **A read can overtake an overwrite that has yet to return.** The kernel copies a write into a cached page, unlocks it, and only then asks the keeper. With the keeper paused, a second thread
  read the new byte and found the counters clean, and an heir had the old byte. Appends, renames and readers that take a lock, as SQLite's do, are safe. Direct I/O for files that are open for
  writing would close it, for a round trip at every open and at each of their reads. A gate that also waits for the connection's pending requests would only narrow it.
- **A refused write can still be read back** if it went into a hole within the file, or was refused for the index's memory. If a mapping has dirtied the page, those bytes are saved with it.
  Direct I/O would close this too. Telling the kernel to drop the pages waits for locks that only the volume's own thread can free.
- **Small updates in place use up the index's memory, and cleaning does not join their extents.** On a volume of 16 MiB and 1,000 files, 27,693 random updates of 8 bytes in a file of 4 MiB
  led to `ENOSPC` for every write, with 75% free. At 1 GiB and 100,000 files that would take about two million. Nothing is lost. The cleaner should rewrite the most
  fragmented range, and writes should wait for it.

**What held.** In 44,000 random calls, mostly near the quota, through 37 kills, pauses, takeovers and abandoned volumes, with outages, lost replies and a vanishing cache, each heir showed the tree after
exactly one call, and never an earlier one than was confirmed. Without the gate, that check fails. Six volumes on a cache of 3 MiB read only their own bytes while they mixed `write` and `mmap`
and were mounted again and again. Twenty-two unusual calls each moved the counters and reached an heir. SQLite lost nothing at its quota in either journal mode. A head or
an object that was missing, flipped, short or empty was never read as data. Snapshots were not tested, since the keeper takes no order for them.
