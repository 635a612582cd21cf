# Checks reviewed for 0.7.0

A reader who wrote none of them judged the changes to tests, checkers, models and scenarios from 68d81c07 to 6b64de27. The move to "one copy can act",
`SavesKept`, `FoldersTest` and `FaultsTest` were left to others. Verdicts come from reading, unless a run is named. What this reader changed is in turn for another to check.

## Changed checks

| check | verdict | why |
|---|---|---|
| `DefinitionsHold` | **Too loose; narrowed** | A fallback after a failed fetch is documented. But any box's failure, even a standing heir's, excused it on every box. It now counts only on the box that failed. It still has no end in time. |
| `FetchesTest` | **Lost a test; restored** | Nothing showed any more that a download may trickle for longer than its patience. `TransferTest` does. |
| `StartsKillNothing` | Looser; kept | An unmeasured early run excuses a kill, as any unmeasured start does (K71). The simulator kills the largest run, so it cannot check that an early one goes first. Seeds 1 to 400 also pass without this allowance. |
| `BlameHasCause` | Agreed | The manual promises a retrial after 15 minutes, and the binding must record it. `HarmfulAppTest` holds the longer pauses. |
| `BucketHistory` | Stricter | Damage to a volume excuses nothing else. |
| `FilesKept`, `UnmeasuredAppTest` | New | The second gives its box a usual limit, as a container box has. The rest of K71 is still expected to fail. |
| A reply that fails as unsaved is no cut | Agreed | The app has finished, and an unsaved reply must not leave. |
| An app whose volume has ended may move | Agreed | Its run has failed, as in a crash. |
| `FalseMissTest` | Unchanged | |
| `GatesTest` | Stricter | Packets wait for every write now, so the counter of syncs is gone. |
| `FailingAppsTest` | As strict | Its deleted case is `PreparedTakersTest.anAppThatFailsOnItsBoxWaitsForNoTaker`. |
| `LeftoversIT` | As strict | The drain's limit begins after its mark is stored, so one second cannot cut that off. |
| `DefinitionsIT` | As strict | It takes either of two true messages, and asks for two more facts. |
| `test_client.py` | Agreed | It tries again when the cut caught the earlier reply. A beat must still land while replies are held. |
| `ArchitectureTest` | Agreed | Five modules may use `volume` or `keeper`. No cycle is allowed, and `protocol` still uses nothing. |
| `WholeApiTest` | Looser, and documented | `volumes export` and `import` have no call, like `backup`. So a panel cannot offer them through the API. |
| `ContainerIsolationIT` | Agreed | Docker's capabilities and `sudo` are documented. It now tries eight ways past a gate. |
| Planted bugs | Agreed | One went with the code that it broke. One that no seed reached is held by `VolumeTest`. |
| `transfer.pml`, `models/check` | As strict | Every earlier case still runs. |
| Scenarios | Not comparable | The store is slower and the images are real, but boxes have 3.5 GiB in place of 3. The two roomy sites and the small run of deaths are gone. |

## Races in the new process tests

- `VolumeMountsIT` asked whether the guard had frozen just after a run's end. The guard says so only once the killed run has gone, so the test now waits.
- `VolumeCareIT` took the last snapshot for the one that undoes a restore. If the hour turns in between, an hourly one is last. It now passes over those.

Both, `EarlyRunIT` and `PreparedHeirsIT` then passed once on two cores of a busy machine. The other new ones were only read.

## Planned moves and failovers, on real containers

Each image had its own name in a file, which every request read. No request got another app's. The machine's load was 30 to 190, on 32 cores.

| trial | result |
|---|---|
| Twelve deploys on a disk of 170 MiB, which evicted all the while | No failure in 194 requests |
| A drain with three deploys, at 256 KiB a second, cut every 512 KiB | None in 536 |
| SIGTERM with an empty taker, and the registry down or hung | None in 507 and 1,110. The apps went to their standing heir. |
| Balancing and `apps move` under rationing | Called off; none in 2,657 |
| SIGTERM with no box that has the image, and a lead of 20 s | It said what it waited for, and exited after 22 s. |
| One box of 0.6.1 and one of 0.7.0 | Drains both ways failed none of 406. Failovers both ways worked with the registry down. |
| A failover after `apps set`, with the registry hung | **Dark for 61 s.** Heirs now keep the image that was set, and it took 7 s. |
| A drain after `apps set`, with the registry hung | **It waited a minute, moved, and was dark for another.** A slow failure no longer counts as prepared. |
| An app of a shared slot wakes during a slow drain | **Its visitors waited 30 s.** A wait of over 5 s now takes in such apps, and none waited over 0.6 s. |
| One image of a shared slot cannot be fetched, and the box dies (simulated) | **The whole slot had lost its heir, and stayed dark.** An heir that was ready now stays until another is. |
| `apps restart` after `apps set`, with a slow registry | [Open](bugs/set-image-is-fetched-after-the-stop.md) |
| SIGTERM with a taker that is slower than the lead (simulated) | [Open](bugs/shutdown-waits-for-a-slow-taker.md) |

## Changes since 51d5a806, but for volumes'

Another reader, who wrote none of them, judged these up to a6e5ef09.

| check | verdict | why |
|---|---|---|
| The judge takes a claim that counts twice | Looser in form; kept | Only over another box's unreleased binding, and the generation must then rise by two. So no fall or reuse passes that failed before. It does not demand the skip, which `FirstHeirTest` does. |
| `Deadlines` grew by up to 1.9 s | No check is eased | It is the product's estimate, and now the more careful. The checkers have their own 45 and 60 s, and the brown-out's sums are the same. It has no term for heirs that die. |
| `OwnershipCounterexamplesTest`, `ReleaseThroughTheBeatTest` | As strict | Each still demands one exact generation. The second now counts the claims too. |
| `PowerCutTest` | **Eased; restored** | The full fleet no longer had to bring nine tenths of its slots home. It does at the test's seed, though one other seed gave 65%. |
| `StormsTest` | As strict; **one case added** | The cases of 30 boxes are unchanged. The new fleet of 48 lacked one of them, and passes it. |
| `WrongRouteTest` | **Too loose; mended** | Its routes had a false version too, which spoilt every proof. All seven cases passed with the slot left out of the proof, and with the fence ignored. A new case fails for each. |
| `RollbackTest` | Narrower, and made up for | Two cases moved to a lease of 13 s with no edge, where a claim still waits for a beat. On the usual lease `norIfItWasServedWithNoBeat` and `FirstHeirTest` demand one holder. |
| `SiteServedAgainTest`, `UnaskedWakesTest` | Stricter | No heir may read the catalog at all. The case that went was of the index, which is gone. |
| `Recovers` | Looser in time; kept | An app that fails while a job of an earlier version runs is judged once that has ended, within its `job-timeout`. Everything is then checked again. |
| `DefinitionsHold` | As strict | A rollback must keep the volume's keys, which it needed not before, and take the rest from an earlier version. |
| `ForgottenCommitTest` | As strict | A message changed. |
| `KnownGapsTest`, `PreparedTakersTest`, `TerminationTest`, `ConditionalDefinitionsTest` | Stricter | Cases that were expected to fail must now pass. |
| `EarlyNoticeTest`, `HarmfulAppTest`, `JobsTest`, `StandingHeirsTest`, `LeftoversIT` | Stricter | They only gained cases or assertions. |
| The simulator's cores and new faults | As strict | An agent counts as not running while it starts, but only in tests that give it cores. |

A third reader judged these, by reading them, up to 32125609.

| check | verdict | why |
|---|---|---|
| `DeathKnownIn45` passes over a spell of under 2 s at a former address | **A little looser than the promise;** then tightened | The 45 s run from reaching the cluster's bucket, which seed 294's agents had not. But the checker infers that from the spell's length. On a quick store an agent follows a move sooner, and is excused unless it has stored a beat. The exact rule is its first answer from that bucket. A spell now counts once any request has arrived there; that last step had no second reader. |
| `WrongRouteTest` | Stricter | It gained two cases, and the others send the same routes. |
| `StormsTest` | Stricter | It gained cases. The one that is expected to fail shows its bug in any of 20 timings, and so demands that all 20 pass before the bug counts as gone. |
| `PowerCutTest` | Stricter | Both sizes must bring nine tenths of the slots home. |
| `LateDataTest` | As strict | It reads only after the guard has said that a successor may act, which is when the promise begins. |

## Changes since 32125609

A fourth reader, who wrote none of them, judged these up to ade111e3, by reading. Tests that only gained cases, or followed a changed signature, are left out.

| check | verdict | why |
|---|---|---|
| `DeathKnownIn45`, its last step | Stricter | It only adds a way for the 45 s to begin. |
| `BystandersUndisturbed` and suspension | Looser, as the feature needs | A definition's order may stop an app only if that very app is suspended in the bucket. No neighbour is excused. |
| `Whereabouts` and volumes' keys | Looser in one place, stricter in another; kept | A volume's key may be marked as outdated in the source once the target has taken a write to it, as any other key may. A false 404 in the source stops excusing it then too. |
| `FilesKept` forgets a deleted app | Agreed | Only when its row has gone from the catalog, after being marked as deleting. |
| `HarmfulAppTest`, the case of 90 s | Stricter | Three boxes in place of four. |
| `FellowTravellersTest` | New; **it missed two ways to lose every box** | It has no neighbour and no planned move. See [the fix](harmful-apps.md#two-ways-in-which-a-traveller-escaped). |
| `DealingTest` | Not comparable | Its two cases went with their rule. The new ones demand exact heirs. |
| `GuardLinkTest`, `RollCallTest`, `StandingHeirsTest`, `BalancerTest`, `PlacementByCostTest`, `WireTest` | Stricter | They are new, or gained cases. |
| `StormOfSavesTest`, large files | **Checked no save; tightened** | In the storm, each of the 80 apps must have a write confirmed, and each volume must store an object every two seconds. The slowest stored 26 in 30 s, and the quickest about 200. |
| `ApiIT` | Looser by one call | `execInApp` counts as made, since a generated client opens no WebSocket. `ExecIT` makes it. The orphaned volume is now set up before an edge runs. |
| `WholeApiTest` | Stricter | Volumes' export and import must have their calls. |
| `UsageIT` | New, and narrowed twice | It awaits a held request in place of its 503, and takes another app after its second death. |
| `AppOutputTest` | Moved, but for one case | `RateLimitTest` has three of its four. A chatty app is no longer slowed, so the case that it loses no line became one that counts what is dropped. |
| `LogFollowerTest`, a run whose end was lost | Narrower; agreed | Its box now forgets the lines too, as it does when the guard that keeps them dies. The gap is still demanded. |
| `docs/promises.md` | **Three phrases restored** | The four promises and every deadline stand. It had lost the wildcard's generation, the reason in a refusal, and the save that may land before an opening. It also no longer excepted held-back apps. The one new assumption, on a copied `--data`, came with boxes' return after a power cut. |

### The same reader on the changes to failover since dcc51123

| change | finding |
|---|---|
| Who becomes a suspect | [A harmful app could take every box](harmful-apps.md#two-ways-in-which-a-traveller-escaped). Two causes are fixed, and an older one is a known issue. |
| The wait for a guard that is held up | No run outlasts its lease: the guard's timer and the gate are untouched, and a slot is still released only once its run is gone. A guard that spins is given up after a minute, or when its timer kills it. |
| An edge's old complaint | It only puts a verdict off to the end of the round, 0.4 s later. |
| Standing heirs, dealing and refills | They change whom placement prefers and how fast it moves. Every move is still a release and a claim, and goes through `Placement`. |
| Receipts encoded once | The cache goes by identity, and its two types never change. |

No Spin model had to change. The models leave placement and the guard's pings to the simulator, and none of these changes touches a lease, a seal or a claim.
The 30 longest repeats in that span's new code are fields, options, constructors and tests' set-up. No name that it added or stopped using is dead. The sweep behind the table of lost boxes was not kept.
