# One pace for a lost site, and standbys that have read ahead

All figures are simulated, with one seed unless a range is given. Dark time is the p99, in seconds. *Witnessed* is `witness=on witness-lease=1s ride-out=on`.
*A fifth* scales the boxes, slots and throttle of `scenarios/site.json` down that much. *Wide* is a tenth of 3,000 boxes, with three edges.

## The problem

With witnesses, a site's seals, reads and claims all fall due within a second ([K73](bugs/K73-witnessed-lost-site-overruns-the-throttle.md)). A tally of requests by their callers showed five causes,
besides the catalog's reads and the beat after a claim, which [another page](only-the-claim.md) removes.

- An heir hears only of the seals that give it slots, so each took the fleet's work for less than it was, and then sped up to catch up.
- The leading warden read the beat of every heir, again and again, with no pace at all.
- A backup read every dead box's beat too, and repeated the seals that the leader was late with: 375 puts for 200 seals.
- An edge that read an epoch before its receipt had come answered 400 boxes with nothing, and all of them read the roster.
- Standbys had half a second for 2,730 reads.

## The result

The later column includes that other page's changes. Its run of deaths failed the judge's rule on generations, with a judge from before heirs could skip one, and was not repeated.

| 600 boxes | before (51d5a806) | after | target |
|---|---|---|---|
| Site: dark; throttled requests | 8.14; 502 | 7.91; 0 | 8.5 |
| Witnessed site | 16.4; 5,318 | 2.18; 0 | 3.0 |
| Forty deaths in 40 s: dark; the longest | 8.12; 9.1 | 7.70; **12.8** | 7.7 |
| Requests a second then, with 10 commits and about 20 boxes gone | 572 | 556 | 560 |
| Requests a second when quiet | 483 | not changed | **480** |
| One box is left: all rebound | 13.7 | 14.0 | 16 |

The longest is a slot whose standby died too, and whose next heir now waits for that seal. A quiet fleet makes 402 beats, 47 polls of the roster and 10 listings, and its edges 19 calls.
The 499 of [a fleet with images](prepared-heirs.md) was not traced. The simulator has no bandwidth, so it cannot tell what 4 KiB for each app costs a lone survivor.
With witnesses a lone survivor takes 28 s, since edges tell only the wardens of their withdrawals.

## What each change gains by itself

A fifth, witnessed, with the other page's changes mocked. Requests are those of 4.5 s.

| | dark | requests | throttled |
|---|---|---|---|
| None | 3.62 | 2,172 | 418 |
| Backups defer to a leader at work, and the leader is paced (`Deference`, `ReadsAhead`) | 3.54 | 2,152 | 420 |
| No loads are read while heirs are busy (`LoadReader`) | 3.29 | 1,702 | 126 |
| An edge holds a query for its receipt (`RosterRelay`) | 3.46 | 1,938 | 278 |
| Heirs share by the roster's standbys, in a first form (`FailoverShare`) | 3.37 | 1,883 | 226 |
| All four | 3.18 | 1,745 | 142 |

The wardens' change gains nothing at that size. It was not measured by itself at the wide size, where the wardens' calls are a quarter of the work.
Telling heirs with each seal which slots are wanted, busiest first, cut the total wait of held requests by 12%, and left the last slot as it was.

## Copies of bindings, or fewer slots

Pacing alone cannot reach 3.0 s: two requests for each slot take the throttle 2.2 s, from the half second at which standbys are named. Each row has the four changes above.

| witnessed | a fifth: dark | hostnames that balancing then moved, in 12 s | wide: dark |
|---|---|---|---|
| Neither | 3.23 to 3.40 | 0 | 5.26 |
| Half as many slots (8e68ff02) | 2.11 | 0 | not run |
| Copies, and an orphan always goes to their keeper | 2.36 to 2.41 | 284 to 311, for 2,650 orphans | 3.50 |
| Copies, and their keeper only wins ties | 2.76 to 2.84 | 0 | 5.48 |
| **The same, and orphans whose keeper lost are placed last** | **2.64** | **0** | **4.79** |

By default the wide site took 10.2 s. Both wide figures predate the room that heirs now leave for edges and wardens, which weighs ten times too much at a tenth.

**Fewer slots are quicker, and need no code.** They lost because 3,000 boxes would hold one or two each, so the fullest has 1.46 times the mean, where it has 1.10.
Apps would share slots from half as many, and a cluster that exists would gain nothing.

**Always using the keeper** is quicker too. But owners deal their slots without knowing of each other, and each later move restarts apps.

Copies are kept only with witnesses, since the usual lease leaves time to read. An owner tells its heir of a binding once that has been still for 10 s, so a busy one is never copied.
The heir reads it from the bucket, so no edge is trusted, and a claim over a stale copy is refused like any other. The models of claims already allow a read of any age.

## Wrong guesses

- **That a failover is two requests a slot.** Heirs also read the dead boxes' beats. The pace ended before those, and their burst was throttled.
- **That edges and wardens ask for too little to count.** They make about 80 requests a second in a failover, which is a quarter of a small budget.
- **That any epoch shows a leader at work.** Wardens that each died after one write then put a single seal off by a second each. A backup now defers longer only while many boxes are silent.
- **That a sleeping slot could keep its heir as it woke.** Two containers then had one heir.

## A brown-out among 3,000 boxes

That incident of the tier `wide` passed before, and failed after. The pace does not apply on a slow bucket, but the draw was another. In both runs the heirs end in a burst, of which the bucket refuses half.

| | outcome |
|---|---|
| As it was | One box read of a death later than 45 s. |
| No box speeds up until all have polled for the last seals | One slot missed the 60 s, behind 2,669 reads of dead boxes' beats. |
| Those reads wait 20 s from when a box last saw a crowd | The same. A box looks only after its own claims, when the crowd is reckoned to have gone. |
| **They wait 15 s from when the fleet is reckoned to be done** | Passed, with the last claims in the 51st to 54th second. |

Other changes came between the first two rows. It is one seed, and the burst remains: 5,057 requests were throttled. Apps that no visitor asks for now wake up to 15 s later in such a failover.

Another draw also made an edge unready on the word of one box that had been lucky with its reads. Among more than ten boxes, it now takes two.

## Two faults

**Standbys flapped** because a warden whose own writes hang finds nobody overdue, and so called off what another had named. It now needs a beat that has come since (`OthersSuspects`).
A box that restarts before its seal did not flap in the simulator, before or after.

**A witnessed box that is lost in an upgrade** is [K96](bugs/K96-box-has-no-witnesses-in-an-upgrade.md), which is traced and open.

## The bounds

`FailoverCostTest` loses one box and then the leading warden's site, at a tenth of the size. Its dark time is that of the very last slot, and its requests are those of 12 s.

| | five seeds | bound | before (51d5a806) |
|---|---|---|---|
| Death: dark; requests | 6.4 to 7.7; 1,051 to 1,066 | 8.0; 1,100 | within; **1,104** |
| Site: dark; requests; throttled | 8.6 to 9.1; 1,402 to 1,429; 0 | 9.3; 1,500; 0 | within; **1,810; 160** |
| Witnessed death | 1.2 to 1.5; 710 to 718 | 1.6; 760 | **1.66**; within |
| Witnessed site | 3.7 to 4.0; 1,283 to 1,324; 0 to 3 | 4.1; 1,370; 10 | **12.9; 1,881; 328** |

The witnessed bounds have since become [closer ones for the median of five seeds](checks-reviewed-0.7.1.md#two-tests-that-needed-a-lucky-seed).
