# The speed of volumes

**Problem.** The table of targets for volumes had never been measured whole, or beside Litestream. In the container fleet a core filled only about 4 MB of SQLite
a second, the keeper took 89 MB, and its uploads were in no budget.

But for [the last section](#on-an-idle-machine), real times here come from 32 cores that other work loaded to between 60 and 230. SQLite alone took about 18 ms of CPU for each MB there. So compare only figures in one row,
which ran side by side or in turn. `python3 -m bench.volumes` repeats the final ones.
One run on an idle VM, at 302d67cf, was cut off after 370 s while it still filled the volume of 4 GiB, and its figures were not kept.

## Filling

Three volumes were filled at once, as the container fleet does it. The guess was one slow method. The profile had none: 39% was the volume's thread, of which a third was the kernel
waking the app after each 4 KiB; 21% was collections; 20% was MD5, SHA-256 and TLS; and 12% was the compiler.

| change | the keeper's CPU for 192 MB, from its start | verdict |
|---|---|---|
| The optimising compiler for all code | 37 s against 28, and 14 MB more | Lost. Compiling took 10 s more, and saved little so early. |
| Collect once a second, and leave more garbage while the heap grows fast | 27.2 s against 29.7; the collector's part 3.5 against 4.7 | Kept. It was measured with 64 MB left, and ships with 32. |
| Huge pages and pooled buffers, together | 24.3 s against 27.2; a sixth of the page faults; 9 MB more | Only a small pool was kept. |
| Large arrays straight into the old generation, with huge pages | Two thirds more, for the 144 MB that it finished | Lost. |
| Reuse the buffer of fresh bytes, and join adjoining ranges before they are indexed | Not measured alone | Kept. |

**A keeper that was short of CPU made its own work.** An upload that is unanswered after 0.5 s is sent again, and if the first copy has landed, the object is read back. With 24 in flight all were late together, so
48 MB took 149 requests in place of 99. A volume now has only one call at a time in flight twice. The next run, at a load of 107 against 127, took 96.

What remains is mostly one round trip for each write of the app. With no journal, a database fills for 22 to 24 ms of the keeper's CPU for each MiB. In steps of 4 MiB it takes 60 to 70 with a rollback
journal, and 110 to 120 with a WAL, which writes each page twice in three calls. Only a write-back cache would remove the trips, and then the keeper would not know of a write when its call returns.

## Uploads and the budget

The storm of small writes passed in the simulator, but its keepers made no objects. They now make one for every 24 writes, and it still passes. **Large files did not.** With 80 apps that upload without
pause to a bucket of 300 requests a second, a death was still unknown after 45 s, which breaks a promise. Each call backed off by itself, but the next began afresh.

| way | verdict |
|---|---|
| A turn from the agent for each upload | A round trip through two pipes for each MiB. Not built. |
| Fewer transfers at once after a throttle | One at a time on each of 600 boxes is still four times the bucket. Not built. |
| **Each volume borrows as commits do** (`GivingWay`) | A rebind takes 7.94 s, against 8.08 s without the uploads. |

A volume keeps one request a second whatever happens. So more volumes that write large files than the bucket takes requests would still swamp it.

## A cold wake

The index is read whole. Cleaning bounds its extents at about 262,000 up to 8 GiB, and 130,000 rewritten pages come near that, so the benchmark's 1 GiB is close to the worst index of any size.

Of the keeper's CPU in such a wake, 21% went into copying 32 extents for each range of a later layer, and 29% into collections. Most of the rest fetched hot objects that the app did not want, while its reads waited.
Ranges are now merged in batches, the client has a pool of native buffers, and prefetches fall to one at a time while a read waits that they did not foresee.
Together, and not measured apart, these took the first save from 1,152 to 678 ms, and the CPU from 770 to 360 ms. With 100,000 files they gained nothing: 735 and 776 ms, of which building and promoting the tree is most.

An index in parts was not built. Every call on the tree would need a way to wait.

An heir that has loaded 1 GiB ahead then opens it and saves a first write with 5 requests and 80 ms of CPU. The loading takes 140 requests and about 1 s of CPU, nearly all for 128 hot objects. For a database
that is read at random most of those are wasted, but a program whose start reads many small files needs them.

## Memory

Of 89 MB with 15 volumes, 32 were heap, of which 17 were live, and 17 were compiled code. The quick compiler was adding profiles for an optimising one that never takes those methods.

| | its own MB |
|---|---|
| Before | 88.6 |
| No profiles | 84.6 |
| The quick compiler alone, which makes digests [far slower](volume-protocol.md#what-it-costs) | 80.0 |
| **No profiles, a heap that is kept a tenth free, and no dead space left by a collection** | 74.6 |

## Reads

Nothing was changed. A call that the kernel answers from its cache is within a fraction of a microsecond of a disk's. One that opens a file waits for the keeper, since the kernel asks about every `open` or
none, and [a writer's must be known](volume-gates.md).

## On an idle machine

One idle 32-core VM ran each part by itself, at dcc51123 or shortly before. Pairs are p50/p99, and a semicolon parts two runs.

| part | result |
|---|---|
| A lone write | 56/220; 60/268 ms |
| 1,000 writes a second | 71/285; 72/311 ms. The busy machine had given 434/2,179. |
| A cold wake: 10 MiB, 1 GiB, 100,000 files | 205/300, 449/680 and 475/727 ms, with 17, 35 and 31 requests, and 94, 232 and 306 ms of CPU |
| A warm wake | 5, 8 and 5 ms |
| Filling | 14 to 15 MiB a second. Making 100,000 files took 42 s, against 6 s on a disk. |
| Stored over live bytes | 1.90; 1.91 |
| Open, query and close with a WAL, over a disk's | 10.1, or 5 ms more; 5.8, or 1.8 ms more |
| The same with a rollback journal | 2.0; 1.9, or 0.13 ms more |
| Open, read and close a small file | 10.7; 8.8, or 0.08 ms more |
| Read a file that is open for writing | 100, or 0.10 ms more, in one run |

The wrong guess was that a quiet machine would improve every row. Saves and wakes did improve, but a round trip to the keeper went from about 20 µs to 80 or 100. The likely cause is that each trip wakes two idle cores of a VM, which a busy machine never has. That was not traced.
A keeper that polled for a moment after each call would avoid it, and was not built: it would burn the one core that a box's apps share. Boxes with more cores [now poll](volume-writes.md#cheaper-trips).
