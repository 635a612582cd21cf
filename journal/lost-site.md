# Undoing 0.6.1's damage to a mass failover

## The problem

Three of 0.6.1's fixes made a failover dearer, and none had been timed alone. A lost site of 600 boxes was rebound as soon as before, so no test noticed,
but it was dark for [18 s in a drill](costs-0.6.1.md#other-faults-among-600-processes-at-b2d95e05), and 20 to 27 s in the simulator.

- [K50](bugs/K50-wrong-bit-on-an-edges-disk.md): an app with neither state nor a definition starts only once its box has found it in the catalog. Heirs read that after the claim, in the
  commits' lane, which the failover's own throttles cut to a request in two seconds.
- [G108](bugs/G108-store-with-a-p521-certificate-is-refused.md) moved the store's client to the JDK's TLS, which is slow without the optimising compiler.
- Each of up to 512 calls opened a connection on the thread that beats. A stall closed the idle ones, and sent a copy, which opened another. In an independent review, a starved lone survivor made 1,409 of 6,814 claims in 70 s.

## What each change gained

All are `scenarios/site.json`: 200 of 600 boxes lose power. Times are in seconds, and each row includes those above it.
The simulator ran seed 40, and sees neither CPU nor TLS. A drill is `bin/lamplighter drill scenarios/site.json --seed fresh --boxes-per-process 1`, on 32-core AMD EPYC VMs that ran nothing else.

| | simulated: dark p99 | requests a second before the loss | drill: dark p99 | all rebound | boxes' cores before the loss |
|---|---|---|---|---|---|
| 0.6.0 (b00c8daf) | | | 12.51, 13.85\*, 12.21 | 10.71, 12.41\*, 10.56 | 13, 13, 12 |
| 0.6.1 | 19.92, with a quarter of the samples missing | 1,340 | not run | | |
| 1. Standbys read the catalog, in the claims' lane | 8.65 | 1,332 | not run | | |
| 2. Handshakes are rationed | | | **over 30**, with six healthy boxes sealed, and 20 violations whose kinds were not kept | 111 | 23 |
| 3. BoringSSL, and one read for all of a box's slots | 8.30 | 571 | **over 30**; p50 15.3 | 23.67 | 14 |
| 4. An index of a small catalog, in place of that read | not run | | 15.46\*, 15.09, 13.19 | 12.62\*, 12.19, 11.39 | 15, 12, 15 |

\* The VM's cores waited over 400 s in all for its host's. One more run of row 3 waited 4,900 s, and was stopped before it gave a figure.

Row 4 shared a VM with 0.6.0's third run, row 3 with its second, and row 2 with its first. **The goal of 1.5 s over 0.6.0 was met in one run of three.** By medians the gap is 2.6 s.
Row 4 broke no promise and sealed no healthy box. It failed 1, 8 and 0 reads of bystanders, where 0.6.0 failed none.

The ration was not timed by itself, and neither was a starved lone survivor. With row 4, one drill of `lone-survivor` served every probed hostname again 20 to 25 s after the fault.
It was stopped before its report, so it has no percentiles and no verdict.

## In turn with 0.6.0

**The goal is missed: by medians, a lost site is dark 2.8 s longer than with 0.6.0.** The same drill alternated between b00c8daf and bc558406 on one VM, with fresh seeds.
Later changes to the catalog's reads and to overdue claims were not timed. Steps are p50 / p99, and counts cover the 6th to the 14th second after the fault, rounded down each second.

| | 0.6.0 | new | 0.6.0 | new | 0.6.0 | new |
|---|---|---|---|---|---|---|
| Seed | 190764603 | 526823584 | 98078587 | 597572334 | 772874354 | 206107738 |
| Waited for the host | 61 | 35 | 103 | 31 | 23 | 18 |
| **Dark p99** | 12.25 | **14.06** | 12.49 | **17.20** | 12.10 | **15.09** |
| All rebound | 11.01 | 11.71 | 10.57 | 14.80 | 10.06 | 13.57 |
| Fault to seal | 6.9 / 7.7 | 7.1 / 8.2 | 7.1 / 8.0 | 7.6 / 8.6 | 6.9 / 8.0 | 7.3 / 9.3 |
| Seal to roster | 0.4 / 0.9 | 1.0 / 2.0 | 0.6 / 1.3 | 0.9 / 2.0 | 0.5 / 0.9 | 0.8 / 1.9 |
| Roster to claim | 0.8 / 2.5 | 1.1 / 2.3 | 0.7 / 1.8 | 1.1 / 5.5 | 0.8 / 1.9 | 1.2 / 4.3 |
| Claim to first answer | 2.5 / 4.7 | 3.3 / 5.0 | 2.6 / 4.3 | 4.1 / 7.8 | 2.2 / 3.7 | 3.9 / 6.9 |
| Beats written | 2,120 | 3,240 | 2,080 | 3,050 | 2,120 | 3,050 |
| Gets | 3,000 | 5,600 | 3,300 | 6,200 | 2,900 | 4,000 |
| Writes that were not applied | 590 | 180 | 160 | 1,290 | 110 | 1,290 |
| Core-seconds of the agents' protocol threads in 13 s, from a tenth of them | 99 | 147 | 106 | 136 | 99 | 148 |
| Victims' failed reads | 755 | 891 | 501 | 321 | 1,052 | 886 |
| Bystanders' failed reads; writes | 0; 0 | 0; 0 | 0; 0 | **42; 1** | 0; 0 | 0; 0 |

No run broke a promise or sealed a healthy box. No second had as many as 100 throttled calls, so one pace for all heirs would gain nothing here.

**The gap looks like CPU.** The protocol threads take about 45% more, on a machine that is already full, and every step slows, even the one from seal to roster.
The simulator, which has no CPU, gives 8.61 s. K58's beats add about 1,000 requests, but gets add 1,100 to 2,900, so the guess that K58 is the whole rest was too simple.
Which gets those are, and what each kind costs, was not traced. Nor is it known how much of the gap remains when boxes have their own cores.

**The bystanders' reads are probably victims' reads.** In that run, the only failed reads seen from 12 s on were `503 no-owner`, and none was for a hostname that a survivor had served before the fault.
The report stops counting a slot as a victim 5 s after its next claim, and that step took 7.8 s at p99. The rule was left as it is.

Single deaths, one run each on such a VM, with no older release beside them:

| | commit, seed | verdict | result |
|---|---|---|---|
| `bin/headline` | bc558406, 956225363 | Passed | Dark 7.12 / 7.97, at most 8.73. 308 of 260,000 requests failed, none a bystander's. [0.6.1](costs-0.6.1.md) had a p99 of 7.96 to 8.20. |
| `bin/container-fleet smoke` | bc558406 | Passed | No bystander's request failed. |
| `bin/container-fleet deaths-short` | f98bf949, 765641451 | Passed | 494 of 500,000 failed, none a bystander's. No healthy box was sealed, and nothing was killed for memory. |

| containers, p50 / p99 | f98bf949 | [0.6.0, on a busier host](release-figures-0.6.0.md#the-container-fleet) |
|---|---|---|
| Claim until the app's program runs; the longest | 0.78 / 7.52; **24.3** | 0.48 / 7.64; 11.2 |
| Dark, to the first commit; the longest | 10.84 / 19.69; **35.7** | 9.80 / 17.00; 20.8 |
| Less the idle start; p99 by traffic | 8.49 / 15.56; **16.41** | 7.90 / 14.61; 10.88 |
| Less sharing too; p99 by traffic | 8.12 / 12.67; 12.68 | 7.63 / 13.33; 10.51 |
| Busiest box over the mean by memory: at first; at the end | 1.22; 1.33 | 1.16; 1.26 |

So the published p99 fell, but nearly every other figure rose, the median by 0.5 s. One run of each cannot say why. The report also saw descriptors grow in 10 of 19 boxes, by up to 696, and threads in 7, by up to 90.
Heirs gain apps, which may explain it. That was not checked.

## In turn with 0.6.1

The drill of 0f979220 ran `scenarios/site.json` on one idle 32-core VM, with fresh seeds and a process for each box. The rows are in the order of the runs.
**Every run whose load was kept saturated the machine,** so these compare costs in CPU. [Many machines](many-machines-0.7.0.md) give the times of a real fleet.

| build | seed | dark p50 | p99 | max | not back in 20 s, of 3,742 | all rebound | bystanders' failed requests | bucket's requests a second, steady; peak | saturated for |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.1 | 718209888 | 17.51 | | | 567 | 19.52 | 94 | 1,226; 2,212 | 15 s |
| 0f979220 | 749567846 | 12.16 | 13.37 | 13.50 | 0 | 11.45 | 0 | 495; 1,819 | 3 s |
| 0.6.1 | 40020106 | 15.25 | 19.10 | 19.45 | 0 | 17.62 | 0 | 1,231; 2,561 | 12 s |
| 0f979220 | 7890011 | 11.77 | 12.75 | 12.90 | 0 | 11.28 | 0 | 558; 2,275 | 3 s |
| 0.6.1 | 713038455 | 18.82 | | | 1,345 | 19.91 | 4 | 1,069; 2,107 | 17 s |
| 0f979220 | 307506355 | 11.56 | 12.58 | 12.72 | 0 | 11.81 | not kept | 516; 2,301 | not kept |
| 51d5a806 | 880386476 | 12.47 | 13.20 | 13.38 | 0 | 12.24 | not kept | 542; 3,232 | not kept |

No run broke a promise or sealed a healthy box. In the first three the drill itself fell 1.0 to 1.4 s behind. The steps were not kept.
The one run of 51d5a806 has a p99 within the range of 0f979220, so this shows no gain between those two.

An earlier run at a31524a4, with seed 842981747, gave 12.28, 13.49 and 13.64 s, and rebound all in 11.80 s. No bystander failed, and the machine was saturated for 5 s.

## Level with 0.6.0 again

b00c8daf and dcc51123 then took turns in the same way, each measured by its own drill. No run broke a promise, and every probe came back.

| seconds | 0.6.0 | dcc51123 | 0.6.0 | dcc51123 | 0.6.0 | dcc51123 |
|---|---|---|---|---|---|---|
| Seed | 314414756 | 514118517 | 692123381 | 452993345 | 20912193 | 437672757 |
| Dark p50 | 11.79 | 11.56 | 11.21 | 12.54 | 11.66 | 11.72 |
| Dark p99 | 12.62 | 12.58 | 12.05 | 13.62 | 12.49 | 12.72 |
| All rebound | 10.76 | 11.59 | 11.95 | 11.78 | 11.15 | 11.48 |
| Failed requests, of 60,000 | 774 | 1,028 | 223 | 630 | 538 | 525 |
| The drill fell behind by | 0.4 | 0.8 | 1.0 | 1.7 | 0.9 | 1.3 |

The medians of the p99 are 0.23 s apart, and the worst pair 1.57 s. On one saturated machine, 0.7.0 undoes 0.6.1's loss and gains nothing over 0.6.0.

## What went wrong on the way

**The simulator said that change 1 was enough.** But 600 boxes on one machine are short of CPU as soon as a site falls, and a request costs a young agent about 6 ms.
So what counts there is the number of requests, and the reads ahead doubled those that come before the seal. Calls slowed, and boxes probably took that for a brown-out:
at p99, a claim came 9.5 s after the roster. Moving work earlier did not help. Removing it did.

**What is left** is mostly after the claim: 3.2 to 4.3 s at p50, against 2.0 to 3.1 s. The likely cause is [K58](bugs/K58-undone-claim-is-made-twice.md)'s beat between a claim and its first start,
about 1,700 more requests at the worst moment. A standby could state its intent while the lease runs out. That was not built.

## The rules

The first two have since [given way to proofs](only-the-claim.md). Their code is in 51d5a806.

**A standby reads the catalog behind its claims** (`SlotCatalog`), and not at all on a strained bucket, where the claims need every turn for the 60 s. What it learns holds until an app's next fence, as before.

**A box that has read a catalog of up to eight pages keeps a hash of each app and slot** (`CatalogIndex`), 320 kB for 40,000 apps. Fences are versions of the catalog, so the index stands for an app until that is fenced above the index's version.
Only live rows count: a deletion's fence has the version of a row that is still there. Larger catalogs, and boxes that have woken no such app, rely on the standby's read. Their lost site was not drilled.

**Both first failed an incident of the tier `wide`.** Among 3,000 boxes in a brown-out, a standby took a turn in the claims' lane only to find the bucket strained, and a slot missed the 60 s. It now takes none.
In a move of 600 boxes, commits queued behind the index's pages, and a request took 13.9 s. It takes 1.8 s with those pages in the claims' lane or in housekeeping's. They are in the latter, since nobody waits for them.

**Handshakes get a third of the thread** (`Handshakes`), by the time that the last one took it.

| option | why not |
|---|---|
| At most 64 calls | In a brown-out that allows 116 calls a second, and breaks the 60 s. |
| Two handshakes in flight | A silent store holds both for seconds, and a distant one allows about ten a second. |
| Queueing calls in the client | The protocol takes the wait for the bucket's, and sends copies. So a lane stops while a few calls wait for a connection. |

A box's own beat never waits, and a busy node keeps a connection for it. A timer that fires over 100 ms late neither closes connections nor resends a paced call.

**BoringSSL is tried first** (`StoreTls`). Netty cannot make it accept P-521 or Ed25519 keys, so a store that refuses its handshake gets the JDK's TLS. That is a second path, which G108 had avoided at the cost above.

## Three old failures

| seed | cause | outcome |
|---|---|---|
| 9716152 at d713c93c | A slot was released to an heir whose bindings alone were throttled, in a brown-out. A throttle excuses a hanging claim, and the test of being stuck grows with both, to 55 s. | An heir now calls in standbys once any claim has had no verdict for 20 s. With only that added, the seed passes, and the slot is claimed after 31 s. |
| 96000040 at ad304d0d | K50's read, starved in the commits' lane after a restore: 545 starts gave up on the catalog during the last check, the named one among them. | With those reads in the claims' lane from the start of the check, none does, and the seed passes. |
| `load-and-check`, seed 71 | Its record was not kept. [The lead](leads-0.6.1.md) blames a checker that ignored writes to a move's target. | Not reproduced: one run of that seed on the new code kept all 25 rules, but moved no bucket. |

That rule first counted four copies of one claim. In a throttled brown-out of 300 boxes, six then went on probation by bad luck, after four to six copies each, and `ProbationTest` failed.
It now asks for eight among all of the box's overdue claims.

Opening every late slot to all boxes was weighed for the first. A warden cannot tell an unclaimed slot from one that its owner has yet to release, and every box would read both.
Standbys can take nothing from a member, so the models of claims are as they were.

A campaign of 3,084 fresh small seeds from 51100000 then missed no deadline. Seed 51102920 failed `DefinitionsHold`, over a job's digest. Another 600 from 51200000 passed at 437c66d2.

## Eased tests

| test | now |
|---|---|
| `GuardIT` | Its five faults come under the lease of 4 s too, and either safe outcome passes. |
| A long drain | `LongDrainIT` joins an edge and a box. The three tests in `QuietMomentTest` demanded a mechanism that has gone. |
| `BindingListingTest`, `LONG_REQUESTS` | One test has commits again. Visitors who hang up are a fault of their own. |
| `Recovers` | Unchanged. A lone box with eight cores needs 125 s to start 40,000 simulated apps, so 30 s cannot hold. Its three large seeds were not replayed. |
| `UnaskedWakesTest` | A standby now reads the catalog ahead, so the test of a slot with no unasked wakes counts only the reads from the claim on. |
| `BystandersUndisturbed` | It noted an unwritable slot only when the roster changed, and so missed a claim that landed later (seed 211). It now applies the same test then too. Both excuses need a path that is truly faulty, and `wasGivenUp` only narrows one. Without them, a box could not give up a slot that it cannot write. |
| `LibraryIT` | Unchanged. The halt has about 50 ms before the kernel's timer, which no loaded machine promises. `LastResortTest` demands status 70 of the real halt. |
| `HotAppTest` | Unchanged. Seven seeds of eight try the move. Why the eighth does not is unknown. |
