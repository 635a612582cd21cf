# What an agent costs

## The problem

Every box runs two JVMs, an agent and its guard. Together they may take 120 MB (PSS) and 1% of a core when quiet, and a
command should answer in about half a second. The same figures decide whether 600 boxes fit on one test machine.

All measurements here are from a 32-core AMD EPYC with Temurin 25.0.3, shared with other work (load average 35 to 85).
Trust the memory. Times are high, and fit only for comparing variants that ran together. The fleets had 6 to 20 boxes
with the demo app, 67 hostnames a box and three edges. PSS comes from `/proc/PID/smaps_rollup`.

## The start-up cache

The launcher runs `AotTrainingRun`, a whole fleet in one JVM, once for each build, and keeps the JVM's AOT cache of it. That
takes about 20 s and 49 MB.

| | agent, PSS | guard, PSS | `status` |
|---|---|---|---|
| No cache (6 boxes) | 69 MiB | 45 MiB | 1.17 s |
| Cache of linked classes, the JDK's default (10 boxes) | 64 MiB | 51 MiB | 0.65 s |
| Cache of unlinked classes (10 boxes) | 59 MiB | 43 MiB | 0.81 s |
| **The same, with the native heap trimmed every 20 s** (20 boxes) | **56 MiB** | **36 MiB** | |

A linked cache is loaded whole at start, so a guard dirties 20 MiB of it, most of that for classes it never uses.
Unlinked, it dirties 13 MiB. We took the memory and gave up 0.16 s a command. `--version` takes 0.5 s, of which the
launcher script is 16 ms.

Two minutes after start, the median agent used 0.63% of a core and its guard 0.10%. The busiest agent used 1.6%. An
agent has 20 threads, three of them event loops: protocol, traffic and admin. A quiet one kept one connection to the
bucket.

## The compiler

One box served one hostname through an edge, under `wrk -c32`:

| | requests for each of the box's CPU-seconds | PSS afterwards |
|---|---|---|
| **C1 only** | 10,200 | 62 MiB |
| C1 and C2 | 22,000 | 97 MiB |

With C2 an agent and its guard pass 120 MB, so it is off by default. `deploy/README.md` gives the flags for a busy box.

## The S3 client

The client is Netty, with only the SDK's credential providers, and [at first](short-of-cpu.md#the-rules) its signer. The SDK's own client retries, and a create
that is resent after a lost reply gets 412: the winner is told that it lost. The client's sockets share the protocol
thread, so a beat never waits behind a customer's request.

| under C1 | cost |
|---|---|
| Signing a put | 30 µs |
| Reading `CLOCK_BOOTTIME` through the foreign-function API | 53 ns |
| Parsing a listing of 1,000 keys by scanning | 1.5 ms |
| The JDK's StAX on that listing, only to tokenise it | 2.6 ms |

## Growth in a soak

In a one-hour soak an edge grew from 445 to 853 MB. That figure was not reproduced, and no leak was found. Through three outages and 16 faults of
boxes, an edge's PSS levelled off at 385 MiB. After a burst of held requests, a full collection left 9 MB of a 408 MB heap. Two things kept what a
burst had taken: malloc, from which a trim recovered 104 MiB, and G1, which shrinks only after a marking.

| for the edge | result |
|---|---|
| `G1PeriodicGCInterval` of 15 s | Never fires under traffic, since any young collection resets it. |
| A full collection on a timer | Works at once, in 40 ms for a small heap. The pause would grow with the number of clients. |
| A concurrent marking every 30 s | Each calls off the last one's mixed collections, so an idle edge never compacts. |
| **The same, at least three collections apart, with 4 MB regions and at most half the heap free** | Takes minutes, and pauses for about 15 ms. |

An idle edge makes too few collections for that, and kept 328 MiB for three minutes. So one that has not collected for 15 s makes a full collection.
At 45 s that never happened, because reading its metrics was enough to fill the young generation.

With one edge, 300 boxes and two outages of 10,000 to 12,000 held requests, PSS went from 270 to 500 MiB and stayed there. With the markings and malloc trimmed,
it went from 270 to 375 and back to 310, and the heap to its first 128 MiB. Compiled code and pooled connections also take some minutes to reach their level.

An agent's live heap stayed between 9.5 and 10.3 MB through eight minutes of outages and new edges. Its PSS rises while garbage first fills the
24 MB heap. With malloc trimmed, a store's private memory stayed between 222 and 257 MiB for six minutes.

**Wardens grew, and short runs did not show it.** At 3,000 boxes a warden went from 162 MB to 964 MB in 34 minutes, with 14 MB live. Its listings
outlive the 6 MB young generation, and the serial collector expands the old one up to the limit before it collects. A lower limit would starve a lone
survivor. `HeapKeeper` at first collected when the heap in use passed twice what was live, plus 16 MB. Three wardens then stayed between 104 and 116 MB during a
deploy, in which the old build gained 75 MB a minute.

At 600 boxes that mark takes half an hour or more to reach, since a warden promotes 0.5 to 2 MB a minute. With their guards, three went from about 99 MiB to
110, 110 and 125 in 28 minutes, with 11 to 13 MB live. The mark is now one and a half times what was live, plus 4 MB, and five minutes at the latest. A
collection pauses a box for 27 to 45 ms. Under twenty rounds of 6 MB of promoted headers (`BoxHeapIT`), the heap reaches 141 MiB without the keeper. With it,
the heap levelled off near 51 MiB.

In the same soak the median box went from 92.5 to 96.7 MiB, about half of that compiled code, and ever more slowly. Guards stayed at 36 MiB. A box's descriptors
rise by up to 40 while it has a hot hostname, and fall again.

### The store

It gained 2 MB a minute with a flat live heap. Sorting `/proc/PID/smaps` by mapping showed two causes.

- **RocksDB's block cache.** Beats are rewritten all the time, and the blocks of files that a compaction has deleted stay cached until they are pushed out.
  In a soak of 600 boxes the 32 MB cache held 24 MB after 10 minutes and was full after 20. The published soak restarted its store twice, each time with an
  empty cache.
- **Promoted garbage**, 0.47 MiB a minute for all of 38 minutes. G1 has no reason to mark a heap that empty, so the garbage keeps reaching untouched pages.

Three stores were restarted on 40,000 records, under 800 requests a second of beats, gets and listings. PSS in MiB:

| | after 1 minute | 4 | 7 | 11 | 23 |
|---|---|---|---|---|---|
| As it was | 227 | 235 | 241 | 257 | |
| Heap touched at start, 4 MB regions, two malloc arenas | 259 | 265 | 271 | 287 | |
| **The same, with an 8 MB cache** | **257** | **261** | **260** | **264** | **269** |

The last stayed between 260 and 270 from its fourth minute on. That load promotes almost nothing, so it does not show what touching the heap is for. Two
arenas halved malloc's memory, from 80 to 41 MiB. Speed was not measured again.

### The edge

An edge's malloc memory rose in steps, by 23 MiB in the worst of three, over 62 arenas. Through a 15 s outage at 670 requests a second, it went from 57 to
78 MiB with an arena for each thread, and from 42 to 48 with two. The launcher now gives it two.

`HeapTrimmer` is still needed, but only after small bursts. A large one leaves more than 45% of the heap as garbage, and G1 then marks by itself. Heap in MiB,
after a burst and then 1,000 requests a second:

| held requests | with the trimmer | without |
|---|---|---|
| 4,000 | 128 within a minute | 128 within a minute |
| 1,200 | 128 within 30 s | 160 after two minutes, with no marking since the burst |
| 600 | 128 throughout | 164, the same |

The two smaller runs with the trimmer reached that rate only in their second minute.

## From an AOT cache to a CDS archive

A lost site at 600 processes became slower in 0.6.0, and the guess was that heirs spent the time loading new code. An unlinked AOT cache turned out to keep no lambda, so each is made at its first use.
A static CDS archive keeps them, and the rehearsal now has an eviction and a drain. One run each, of three heirs of one death, at load 25:

| | classes made or read at run time | of those, in the failover | CPU from the death on, ms | private memory, MB |
|---|---|---|---|---|
| 0.5.0 | 1,340 to 1,390 | 111 to 142 | 830 to 1,120 | 59 to 61 |
| 0.6.0, AOT | 1,600 to 1,780 | 173 to 210 | 760 to 1,100 | 64 to 66 |
| 0.6.0, CDS | 520 to 550 | 61 to 92 | 660 to 930 | 65 |

So it saves about an eighth, and the guess was wrong: heirs had needed no more CPU than 0.5.0's. The rehearsal takes a few seconds longer.

## What failed

- **The cache was silently unused.** `MaxRAMPercentage=50` on a 128 GB machine turned compressed pointers off, and the
  JVM dropped a cache made with them on. The launcher now insists on them, and `ReleaseIT` starts each role with
  `-XX:AOTMode=on`, which makes a dropped cache an error.
- **The launcher rebuilt after every Maven build.** It dated a build by its jar, and a reproducible build leaves an
  unchanged jar alone. Maven now writes a file for that purpose.
- **On MinIO, the call after a refusal was lost.** MinIO closes the connection after a 412 without `Connection: close`.
  The contract suite found it. The client now gives up a connection after a 412.
- **No gain:** leaving method profiles out of the cache, and raising the compiler's thresholds.
