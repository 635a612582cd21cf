# Tests and checks that were changed for 0.7.1

Independent readers went through most changes to existing tests. This page has those that are less strict than before, and what was run afterwards. [The last reading](#the-checks-that-were-eased-up-to-070) also covers the checks that were eased up to 0.7.0.

## Tests that ask less than they did

| Test | What changed | Why |
|---|---|---|
| `UploadTest`'s stream | It says that it is an event stream, so other streams are no longer covered. | The box [now waits](bugs/slow-app-loses-its-own-buffer.md) for an app that may still store an upload. |
| `DeliveryTest`'s reader | It ends its reply. | The same. |
| `GatesTest.aVolumeIsSavedThoughItsNamespaceHasGone` | It sends `Unmount`. | The keeper holds the mount's root, so a mount no longer ends with its namespace. The guard always sends it. |
| `DownloadsTest`, with `FakeRegistry` | A HEAD is not counted as a download. | A repository must now show that it has a layer. |
| The fallback's test in `VolumeKeysTest` | It expects other folders. | A fallback has those with which it has served, and no provisional one. |
| The shutdown's test in `LostAppsTest` | It looks for the page after the box has started again. | The box keeps its copies on its disk, and no longer reads every page as it stops. |

## Checks of the simulator that allow more

A reader who had not made these changes found each old check wrong, and no fault of the system behind it. That reader tightened the first and the third. No bug was planted to show that the tighter checks fire.

- `BystandersUndisturbed` lets an app move once its volume has failed to open while the box's lease ran, since that is a failed start. It is still looser than the product for a box that rides out, a lease that came back during the wait, and a keeper that dies in an opening ahead. The allowance never expires.
- It takes no app whose own move is ordered for a bystander of another's. Seed 313 showed that.
- `DefinitionsHold` lets a set, and nothing else, mark its folders as provisional. It does not judge whether that set should have.

## Changes that came with the work on speed

An independent reader went through these too.

- The simulator's `Operator` repeats a restore with `--source-is-gone` whenever it is refused for want of a sign of the fleet. So a campaign could not see that such a refusal was needless. That is [mended](#a-second-reading-of-071s-changes).
- The drill's new check `orphans_come_back` does not judge a container fleet that has lost the memory for its apps.
- `CpuSharesTest` expects the new weights, and `OrphanStartsTest` has busier apps in its first places. The reader found both as strict.
- `HandshakesTest.aStoreThatHasBecomeSlowWithThemGetsOneAtATime` allowed two connections for one beat that went unanswered for 6 s, which was [a bug](bugs/one-slow-handshake-lapses-a-lease.md). It now allows one for each of two beats. Another reader found that as strict.
- `HarmfulAppTest` killed after 9 s in place of 22 for a while. That was undone, with [the change that needed it](bugs/innocent-app-waits-or-is-held-back.md).

## Tests whose set-up changed

- The keeper's `LimitsTest` has a heap of 4 MiB, where it had 6.
- `UpgradeIT` has a lease of 20 s, where it had 4. An upgrade must fit into the lease, and on a busy machine it did not. Three of its tests now wait a whole lease, so that they still see a box that stops beating.
- `CheckpointTest.anOperatorsRestoreIsNotTakenBack` takes its snapshot before a trial, since a snapshot now leaves out what may be taken back. It asserts the same.
- The script `later-link-makes-the-machine-a-router` waits for a setting that a box no longer makes. [A copy](bugs/later-link-makes-the-machine-a-router.md) with two other lines of set-up passes.

## What was run

- At 26ff5ee4, and for the last third partly at 4c6ddb56, 75 scripts from the independent tests of 0.7.0 passed. `old-backup-detaches-a-volume` passed a little later. That leaves the script above, and `visitors-starve-the-start`.
- `visitors-starve-the-start` is not fixed. It is the small case of [orphans that never come back under load](../docs/performance.md#containers), X10 and X11, which have no test that is expected to fail.
- At about the same commit, 300 fresh seeds of the size `files`, from 88100000, and 1,000 small ones, from 88200000, had no failure.
- Of 200 more seeds of `files`, 914067 failed, for [a bug](bugs/stale-command-replaces-a-lost-volume.md) that is now fixed.
- Three records of what clients saw, with 24,654 requests and 62 faults at 3a5908bd, broke no promise.
- Seed 571000473 of `files` fails `DeathKnownIn45`, and looks like K24.

## Tests that failed once

All but the last were in one full run, on a machine with a load of 150 to 220 on 32 cores.

| Test | Cause |
|---|---|
| `NatIT` | [A bug](bugs/dead-link-takes-working-connections.md), which is fixed. |
| `UpgradeIT` | Its lease, as above. |
| `SilentBoxIT` | A signal to stop takes effect later than `kill` returns. The test now waits for that. |
| `AzureIdentityIT` | A command gives the bucket 8 s for its first answer, and the starved process had not had the identity's refusal by then. Nothing was changed. |
| `VolumeCareIT` | A new bug, which is fixed. An import that cured a lost volume exited 1, because the box reported that volume's loss while the import stopped its app. An import now looks for lost writes only if it keeps an undo snapshot. |

## The checks that were eased up to 0.7.0

A reader who wrote none of these changes judged them. Verdicts come from reading, unless a run is named. What this reader changed is in turn for another to check.

| Check | Verdict | Why |
|---|---|---|
| `Recovers`, behind a hung job | **Restored** earlier | The excuse went with the bug. |
| `Recovers`' extra time for wakes | As strict as the promise | Owners must be there on time. Only an answer that is pending or `overloaded` may come later, and only from a box with over 1,200 apps to a core. |
| `StartsKillNothing` | **Restored** | An unmeasured early run excuses no kill. |
| `DefinitionsHold`, after a failed fetch | **Narrowed** earlier | The fallback is documented. It is excused on that box only, for 90 s. |
| `GrantsKept` | **Too loose; narrowed** | Any unfinished app could be deleted, if its name had ever been created with an image. Now it must have no hostname, and its slot must have refused a definition, unless damage hides that. A planted creation that removes its sound app passed the old check, and fails this one. |
| `UsageIT` | **Restored** | One app goes through both deaths. Two deaths hold no app back. |
| `LogsIT` | **Restored** earlier | It has no neighbour, and compares every line. |
| `UpgradeIT` | Mended earlier | All its tests have 20 s. `UpgradeFaultsIT` keeps its 4 s, which leaves an upgrade a pause of under 2 s. It was not changed. |
| `OneServer` | Stricter | A slot that was released through the beat no longer excuses a rider. |
| `DeathKnownIn45` | As strict as the promise | The 45 s begin when an agent reaches the cluster's bucket, or after 2 s if it has not. A key that the store hides is a broken assumption. |
| `TakersAreReady` | Agreed | The apps of an unreachable owner are dark already, so waiting would only prolong that. |
| `BystandersUndisturbed`, a stuck box's late claim | Agreed | The box must say that it is stuck, and its path must be truly faulty. |
| `FellowTravellersTest` | As strict as the manual | It demands exactly three boxes in two cases, and exactly four in the one for which the manual names a fourth. |
| The deleted planted bug 25 | Covered | Planted again, it fails `VolumeTest.aDeployThatBringsAFolderServesOnlyOnceItsVerdictIsStored`. |

`FilesKept`, `NoCrash`, `DefinitionsHold`'s two seeds, the skipped generation, `RollbackTest`, `LeftoversIT`, `HotAppTest` and `LibraryIT` were not read again. See [0.7.0's review](checks-reviewed-0.7.0.md), [its traced seeds](traced-seeds-0.7.0.md) and [0.6.1's review](checks-reviewed-0.6.1.md).
Nobody has gone back over the container scenarios, the outside cases' set-up, `TerminationTest`'s patience or `LateWritesIT`'s test of dropped data.

With the restored checks, 500 fresh small seeds from 865000000 and 300 of `files` from 865100000 passed, at about d7979ecb.

## A second reading of 0.7.1's changes

| Check | Verdict | Why |
|---|---|---|
| The operator's `--source-is-gone` | **Too loose; mended** | A run now fails if the restore doubts a bucket whose `cluster` object is the backup's. A planted refusal showed that. A needless refusal beside other signs, such as beats, still goes unseen. |
| `runFor(21)` in `LateSaveTest` | **Removed; the checker was wrong** | A restore restarts its app, and cuts that app's waiting request after the drain timeout, as `apps restart` does. `BystandersUndisturbed` now takes it for a restart of that app alone. A planted snapshot that stops its app still fails the check. |
| `BystandersUndisturbed`, a failed opening | **Narrowed** | It also excused a stop for a version that was only set, and went by the app's name. It now excuses a move of that id, still with no end in time. |
| The same, by the agent's lease | Agreed | That is the lease by which the product counts a failed start. |
| The same, an app whose own move is ordered | Agreed | Its neighbours are judged as before. |
| `DefinitionsHold`, a job's deploy and unread folders | Agreed | Each accepts one more right outcome of a command that was given. It still does not judge whether a set should have made its folders provisional. |
| `DefinitionsHold`, a rollback after a fallback | **Too loose; restored** | It was made to accept a rollback that drops `volume=`, for seeds 770101232 and 770102125. Those showed [a bug](bugs/seed-770101232-rollback-drops-the-volume-key.md), which is fixed. `VolumeKeysTest` had demanded that bug, and is now right. |
| `EditsHold` | New | Campaigns take snapshots, but restore none. Only scripted tests do. |
| `KeeperFault.HEAD_GOES_MISSING` | Agreed | It put an old head over newer saves, which is another fault than the one that it names. |
| `HeirsTest` | Stricter | More claimers die, under the same limits. |
| `JobsTest`, `JobTest`, `LastSaveTest`, `FullVolumeTest`, `VolumeEditsTest`, `ArchivedObjectTest`, `LateSaveTest`, `LateWritesIT`, `NetworkLeftoversIT` | Stricter | They demand what used to be expected to fail, or what a bug prevented. |
| `PreparedTakersTest`, `HarmfulImagesTest`, `BoundedHoldsTest`, the keeper's `FaultsTest` | As strict | Their set-up changed, and no assertion did. The test of a split watches for longer. |
| `TerminationTest`, `DeliveryTest` | Stricter | The old expected failures pass as rows. The sidecar's row needs an app that listens, so a sidecar beside one that does not is no longer tried. |
| `UploadTest` | **Looser,** as the product is | A slow stream that answers a small upload no longer learns that its visitor has left. |
| `HeldPacketsTest` | Agreed | A connection that is being opened is a real wait. Four new cases demand that such waits count. |
| `DiskCacheTest` | As strict | It has longer to end, but must now also report the miss and the stall. |
| The test of a write lease | **Not comparable** | The app used to get its lease, and now must be refused. The new test needs gcc, and does not read the stored byte back. |

## Two tests that needed a lucky seed

`StormOfSavesTest` now awaits every `apps set` before its traffic begins. Seeds 7 to 36 pass the case with large files, where about one in six failed in its set-up.

`FailoverCostTest.withWitnesses` broke its bounds at 4 of the seeds 1 to 54. It now holds the median of five seeds to closer bounds. So it sees a smaller change in the usual cost, and is less likely to see one that hits under half of the seeds.
`byDefault` passed all of the seeds 1 to 24, and is unchanged.

| | 54 seeds | old bound, for one seed | new bound, for the median |
|---|---|---|---|
| Requests when quiet | 622 to 649 | 670 | 655 |
| Death: dark; requests | 1.16 to 1.54; 691 to 732 | 1.6; 760 | 1.5; 735 |
| Site: dark; requests; throttled | 3.45 to 4.63; 1,253 to 1,462; 0 to 65 | 4.1; 1,370; 10 | 4.0; 1,340; 5 |

Seed 43 has all three of the site's worst figures, and was not traced.
