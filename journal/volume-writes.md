# The path of writes, for real databases

**Problem.** PostgreSQL recovered in 100 to 145 s on a volume, and in 4 s on a disk. It made 815,000 trips to the keeper for 8 KiB each, and uploaded 2.5 GB for a table of 300 MB.
Its 400,000 updates took 114 s, and Redis took 32 s to save 900 MB. The floors were computed as 7, 20 and 9 s, and the targets were 14, 40 and 18 s.

**Result.** Redis meets its target. PostgreSQL misses both, and [the last section](#what-stands-in-the-way) says why. The two designs that remove trips each lose or tear a write, so files that are open for writing still have direct I/O.
A third design kept overwrites in memory. It [lost an app's last record in a stop](bugs/kept-overwrites-outlast-a-stop.md), and was undone. Only the cheaper trips remain.

Figures are from `python3 -m bench.databases`, with the store's reference profile, and with the store and the cache in memory. The box had one or four of 32 virtual cores, which other work loaded to between 35 and 205.
So trust bytes and CPU over wall time, and compare only within a table. Each figure is one run, and every answer was checked.

## The rival designs

29527177 has the trials behind system properties, and f58187db removes them. These recoveries ran on one core, three at a time, before cold volumes were filled faster. They kept up to 400 MB, with no unasked save.

| | recovery | the keeper's CPU | uploaded | load |
|---|---|---|---|---|
| Direct I/O, as before | 100 s | 63 s | 2,554 MB | 115 |
| 1. Cached, and written through | 91 s | 45 s | 2,493 MB | 112 |
| 2. The kernel's write-back | 88 s | 49 s | 2,481 MB | 203 |
| Direct I/O, with overwrites kept in memory | 68 s | 26 s | 364 MB | 204 |
| 1, with overwrites kept in memory | 61 s | 20 s | 367 MB | 113 |

The wrong guess was that trips cost most. On one core the uploads do. Write-back does not cut those while a mount may have only [32 MiB of dirty pages](bugs/mapped-writer-starves-replies.md).

Both trials had one rule at the gates: output waits for an `fsync` of each file that has a cached writer, as it does for [mapped stores](mapped-stores.md). That call takes the inode's lock, so it also waits for a write that the kernel has copied and not yet sent.
Real keepers then gave these answers.

| | direct I/O | 1. cached | 2. write-back |
|---|---|---|---|
| A `pread` of 4 KB from a file that is open for writing. A disk takes 0.7 to 0.9 µs. | 12.7 µs | 0.7 µs | 0.9 µs |
| With the quota full, a file is made longer with `ftruncate`, and `refused` is written into the hole | `ENOSPC` | `ENOSPC` | **The write succeeds.** |
| What the app then reads there; what its heir reads, after a reply | Zeros; zeros | **`refused`; zeros** | `refused`; `refused` |
| An app counts with `pwrite` in file `a` and then in `b`. Its heir finds | 29,597 and 29,596 | 30,155 and 30,155 | **341,215 and 339,231** |
| The app holds a write lease on the file, and replies | Saved | **The volume ends.** | **The volume ends.** |
| A reply that follows no write waits for the keeper | No | Yes | Yes |

**Why 1 cannot be mended.** The kernel copies a write into its page before it asks, and Linux 7.3 leaves it there after a refusal. To drop the page afterwards is too late for a reader that has seen it.
So the keeper must keep whatever lies within the file's size, and then a write into a hole either passes the quota, or fails and still takes effect. To cache only files without holes does not help, since an open file cannot be made direct when it gets one.
A cached open also hides whether the file is mapped, so every reply of such an app would need the `fsync`.

**Why 2 cannot.** The kernel sends pages by file and offset, not in the order of the writes, so a head shows what a power cut would leave. Freezing the run for each save would mend that. But `write` returns before the keeper is asked, so nothing can give it `ENOSPC`.

**FUSE over io_uring was not tried.** It needs the module's `enable_uring`, which is a setting of the whole machine, and is off.

## Overwrites stay in memory

23f2b45c has this design, and 76752347 removes it.

While an app overwrites writes that nobody has waited for, their packs stay in the keeper's memory, and later writes change them in place. No root names such a pack, and every cut first makes objects of them all. So saves, gates and the quota are as before.

| question | chosen | instead of | why |
|---|---|---|---|
| Which packs stay | Those that were filled while a quarter as many bytes were overwritten in packs that nobody had waited for | All, or all overwrites | A dump, or one pass over a table, gains nothing by waiting, and its reply would wait for the upload. |
| What starts that count again | A save that somebody asked for | Every save | A slow recovery uploaded 2,378 MB, probably because it was saved unasked before it had overwritten enough. |
| The unasked save | Put off to 30 s while such packs wait and the app writes, unless lazy files have changed | Every 5 s | Each save sends the whole table: 1,975 MB against 367. |
| At the bound | The newest go | The oldest | PostgreSQL rewrites a page only after a round through its buffers, by when the oldest had just gone: 1,266 MB against 2,023. |
| The bound | 5 s of the volume's measured uploads, its part of the keeper's memory, and 512 MiB | 3 s | 893 MB against 1,266, in a later build that also fetched faster. With 3 s, 16 puts at once in place of 8 gained nothing on one core. |
| Where they wait | Memory | [The box's disk](unsent-data.md) | Not built. A stalled disk would again [strand the app](bugs/stalled-disk-strands-an-app.md), and a damaged one would lose its writes. |

**Small boxes gain little.** A volume's part is a sixty-fourth of the box's memory, less 24 MiB. With the heap of a box of 4 GiB the recovery uploaded 2,196 MB, against 2,412 before.

**It costs** memory and one wait. The keeper's peak rose from about 300 MB to between 550 and 1,064, on a machine of 125 GiB. A reply to an app that had overwritten 200 MB without pause waited 2.7 s, and the app's calls wait meanwhile.
A box that dies loses up to 30 s of writes that nobody has been told of, where it lost 5.

## Cheaper trips

On one core a trip takes 13 µs. With idle cores it took 75 to 86, since each trip wakes two of them. These ran in turn on four cores, at a load of about 50.

| | a trip of 8 KiB; the keeper's CPU for it | Redis saves 200 MB of values of 1,000 bytes; the keeper's CPU |
|---|---|---|
| Before | 75 to 79 µs; 34 to 38 µs | 6.0 to 7.0 s; 3.6 to 4.9 s |
| **A block size of 8 KiB,** which is the most that glibc's buffers take | | 4.4 to 4.8 s; 2.8 to 4.0 s |
| **The loop polls for 150 µs after a call** | 31 to 39 µs; 31 to 41 µs | 4.0 to 4.4 s; 4.5 to 5.6 s |

Polling was [turned down before](volume-speeds.md#on-an-idle-machine), since it would burn a box's one core. Now a box of one core never polls, the loop yields to anybody who wants its core, and it backs off from an app whose calls are far apart.
A trial that always polled took PostgreSQL's recovery from 77 s to 58, for 4 s more of CPU. Redis's values of 100 KB are written whole, and gained from neither change.

## Before and after

Both sides are f7ac69c4, with and without the changes above. *After* includes the kept overwrites, to which the recovery owes most of its gain. [The manual](../docs/performance.md#volumes) has the figures without them.

| | before | after | target |
|---|---|---|---|
| Recovery, one core, side by side | 68 s; 55 s of CPU; 2,507 MB | 46 s; 32 s; 908 MB | 14 s |
| The same, with three stores on one core | 81 s; 51 s; 2,412 MB | 71 s; 39 s; 1,537 MB | |
| Recovery, four cores, at loads of 94 and 50 | 120 s; 82 s; 2,547 MB | 67 s; 54 s; 899 MB | 14 s |
| Updates, one core, with three stores on one core | 126 s; 52 s; 3,336 MB | 128 s; 51 s; 3,327 MB | 40 s |
| Updates, four cores, at loads of 192 and 60 | 126 s; 72 s; 3,322 MB | 118 s; 83 s; 3,289 MB | 40 s |
| Redis, 900 MB in values of 1,000 bytes, four cores, twice in turn | 30.7 and 26.3 s | 14.9 and 14.7 s | 18 s |
| Redis, in values of 100 KB | 11.0 s | 12.3 s | |
| A lone SQLite write, 400 in turn: p50/p99; its calls alone | 61/227 ms; 1.18 ms | 66/205 ms; 1.10 ms | No slower |

An earlier run of nearly the same code took 143 s for the updates and 86 s for the recovery, while the load rose to 205.

## What stands in the way

- **Uploads of what is overwritten next.** They take over half of the keeper's CPU in a recovery. To put them off needs a bound for the whole box, from a rate that is known to be fresh.
- **Trips.** At 35 µs each, the recovery's 815,000 take 28 s, and the updates' 620,000 take 22. Only the kernel's cache removes them. A third of the recovery's are PostgreSQL's prefetches into a cache that direct I/O never reads, and the keeper cannot tell them from a mapping's reads.
- **Cleaning** still runs meanwhile, and fetches and rewrites packs whose last pages the recovery is about to overwrite. To pause it would let stored bytes pass twice the live ones, and was not tried.
- **Each commit must send its pages.** Rule 25 makes a commit wait for all that PostgreSQL has written, about 16 MB, and little of that is overwritten within one commit. So the updates upload 3.3 GB. The floor of 20 s counted none of this, and the mock-up that took 28 s left those pages in the kernel.
- **Their 200 saves take 27 s,** at 122 ms each, since a head waits for its objects. A head that went first could name an object that never lands, and an heir could not tell that from a lost one.
- **A read from a file that is open for writing** stays a trip, and so misses the target of 1.10 times a disk's. SQLite's and mapped reads meet it.
