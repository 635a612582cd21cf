# Filling a cold volume

**Problem.** An heir fetched one object for each read that missed, so a volume that was read at random came at 11 to 25 MB a second. There was one read-ahead for the whole mount,
so each read of PostgreSQL's table ended the one of its log.

`python3 -m bench.databases` repeats the figures here. The keeper and the app shared one core, as on an heir, and the store had two others, at its reference profile over TLS.
Other work loaded the machine's 32 cores to between 30 and 260, and one build's CPU varied by a tenth from run to run. A semicolon parts two runs.

**The floor.** From that store and on that core, curl fetches 390 to 410 MB a second, 16 objects at a time. The target is half of that. An object of 1 MiB costs the keeper 5.6 ms of CPU,
so one core cannot pass 180.

## What to fetch

| way | verdict |
|---|---|
| The whole volume, from its load | An earlier mock-up cut PostgreSQL's waits for gets from 21 s to 2. But each GiB takes 6 s of the core, in the lease, when the other orphans start. An app that reads ten pages would pay that too. Not built. |
| A longer list of hot objects in the head | Every save carries the list, and the kernel's cache hides from the owner which objects are used most. Not built. |
| Only the pages that a read needs, by a ranged get | Each page would cost its own 30 ms. Not built. |
| **Let misses earn the fill** | Kept. |

A miss costs the app 30 ms, and a guess costs the box 6. So the keeper counts the reads that wait, and lets that count fade in 4 s. The first 16 earn nothing, which covers an ordinary start
and four misses a second. Each further one earns one more object than the last, up to 32. They are drawn from the file that was missed, or for a small file from what was written next. So old segments of a log are not fetched for a table's sake.

The rule does not ask whether the volume is opened. An early run that misses therefore fills in the lease, and an orphan that starts from its hot objects fills only when its visitors miss.

| the fill gives way to | how |
|---|---|
| Neighbours' cached objects | A volume may take half of what is free. In a full cache it may take a quarter, from volumes that are not in use or that hold twice as much. |
| Beats and reads, on a full link | One get fewer is kept in flight for each that takes 150 ms longer than the quickest. |
| The store's budget | Any throttle pauses the fill for a second. |
| Other volumes' starts and misses | Two gets at most, for 300 ms after a load, or after a miss of a volume that has earned nothing. |
| Starts without a volume | Only by the keeper's cgroup, which has one app's weight. That was not measured. |

The first three were checked only in `PrefetchesTest` and `DiskCacheTest`.

## What each change gains

| change | measure | before | after |
|---|---|---|---|
| The fill | 1 GB at random, one reader | 20 MB/s | 69 MB/s |
| | The same, 8 readers | 113 MB/s | 120 MB/s |
| | A cold wake of 30 MiB, p50 | 281; 311 ms | 315; 287 ms |
| | The same of 512 MiB; its requests | 399; 402 ms, with 35 and 36 | 392; 394 ms, with 38 and 35 |
| Making way for other volumes | A cold wake beside a fill, p50. Beside such a reader it took 280 ms before there was a fill. | 471 ms | 313 ms |
| Huge pages for the keeper | 1 GB at random, one reader | 98 MB/s | 142; 142 MB/s, and 117 to 129 later |
| Plain system calls for the cache | Its reading, over the sending of the reply, in one profile | 1.11 | 0.87, which is 3 µs of 30. Whole runs cannot tell it from noise. |
| All, against 0.7.0 in turn | 1 GB at random, one reader | 25 MB/s | 136; 134 MB/s |
| | The same, 8 readers | 120 MB/s | 147; 139 MB/s |
| | Redis loads 900 MB, cold | 8.9 s | 7.0 s |

In the first two rows the reader was still on other cores than the keeper, and waking it took a fifth of the keeper's CPU. The benchmark now pins it.

With a read-ahead for each file, PostgreSQL's recovery waits for its log 62 to 79 times. An earlier count had 400. A reader that has finished one file begins the next with the whole 16 MiB.

**The cost** is memory. Fetched objects are garbage at once, and are collected each second, so a keeper that fills peaks at 320 to 360 MB, against 140 to 200.

## What lost

| trial | the keeper's CPU for 1.1 GB | verdict |
|---|---|---|
| Socket reads and HTTP chunks of 256 KiB | 6.0; 5.9 s against 6.7; 7.4, but then 6.8; 6.9 against 7.0; 6.7 | Within the noise. Dropped. |
| With those, larger chunks in the pool of buffers | 5.9; 6.7 s | No gain. |
| A young generation of 16 MB, before huge pages | 6.0 s against 8.1 | A quiet keeper would take 12 MB more, and it has 4 to spare. |
| One that may grow to 32 MB, in a heap that is kept 80% free | 5.4; 5.2 s against 6.1; 6.1, and 100 MB less at the peak | It would need the flags changed at run time for a burst, and still miss the target. Not built. |

## Wrong guesses

- That a fill which shrinks when its gets come late would also protect a neighbour's start. With that rule alone, a wake beside a fill took 190 ms longer.
- That a share of the cache was enough. Among many small volumes, a fill pushed out its own objects for ever. The first test of the share found that.
- That a recovery needs only its log, and that PostgreSQL's own prefetch causes the other gets. It makes 1,280 gets, and 1,240 with `recovery_prefetch=off`. Of those, 620 are the log, whose 370 MB share their objects with the
  table. The cleaner makes 420, for pages that the recovery is about to overwrite, and 125 are hot objects.

## What stands in the way

One reader gets a third of what the store allows, and not half. The core is full: the keeper takes 6.2 s of the 7.4. Before huge pages, 38% of that was TLS and HTTP, 21% collections, 13% the volume's thread, 13% the cache's writes
and 13% the compiler, and no single function took over 4%. With three cores, which the store shared, 8 readers got 195 MB a second, and one got 112.
Getting further means that an object never enters the heap, which changes the bucket's interface.

PostgreSQL's recovery is bound by [its calls](volume-writes.md). Its fetches take about 7 s of the core, of which the log alone would need 2.

## With real containers

`busy-postgres-never-comes-back` cuts the power of a box whose PostgreSQL has a table of 300 MB and 370 MB of log. With default settings, and every update found afterwards, it answered again after these times.
They include the changes to [the path of writes](volume-writes.md). Before either, it took 133 s.

| the heir has | back after | load |
|---|---|---|
| One core | 51 s | 64 |
| Three, which the store and the edge share | 69; 79 s | 42; 61 |

The early run began to replay 4 s before its adoption. More cores are slower here, probably because each call must then wake another core: 100,000 warm reads take 3.5 s on one, and 7 to 9 s on three.
Without containers, on one core, the recovery takes 38 to 41 s, and 6.8 s on a local disk.
