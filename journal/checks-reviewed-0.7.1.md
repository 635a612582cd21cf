# Tests and checks that were changed for 0.7.1

Independent readers went through most changes to existing tests. This page has those that are less strict than before, and what was run afterwards.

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

One lead is open. `BystandersUndisturbed` reports a waiting request that `volumes restore` cuts off, of the restored app itself, and nobody has found out whether the check or the box is wrong. `LateSaveTest.soDoesARestore` lets that request end first.

## Changes that came with the work on speed

An independent reader went through these too.

- The simulator's `Operator` repeats a restore with `--source-is-gone` whenever it is refused for want of a sign of the fleet. So a campaign cannot see that such a refusal was needless.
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
