# F125: a deleted app's local files passed to the next app of its name

**Found by** reading, and shown on real processes while F18 was fixed.

**Cause.** A user id belonged to an app's *name*. `apps delete` purges the state in the bucket, and no box that once ran the app hears of it.

**Fix.** The binding already lists its slot's purges, each with the catalog version of the deletion, and no run of the deleted app was routed by so high a version. So a machine
records, with the id, the slot and what its binding said at the app's last start (`AppLife.Mark`). The next start keeps the id only if the binding proves that the name was not deleted since.

| the machine's record, against the binding | the user |
|---|---|
| The name's last deletion is another | New |
| The app is in another slot, as after `hosts collect` | New |
| The list has lost entries that are newer than the record | New: it cannot be known. The list keeps 256 instead of 32, and says what it has lost (`PurgeHistory`). |
| No record, and no deletion or one by an older release | That of the name, so no living app changes user at the upgrade |
| No record, and a deletion by this release | New, since 0.4.0 may have run the deleted app here |

A prepare step reads the binding for this. The format is unchanged: older releases drop the one new field, which is then derived from the list with their bound.

**Options.** The rows' birth floor does not tell lives apart: a living app's lowest floor also rises when its only hostname is replaced, and a prepare step has no row. A birth number
with the state needs a write before each first start, which an outage would block. The first judgement, that the list of purges could not do without changing living apps' users, overlooked the machine's own record.

**Tests.** `AppUsersIT.theNextAppOfADeletedAppsNameGetsAnotherUserAndItsNeighbourKeepsItsOwn`, `AppLifeTest` and `AppIdsTest`. In the script that showed it, the new app gets `EACCES`.

**Cost.** A binding grows by up to 224 more names, and a prepare step costs one read; neither was timed. An app that keeps a private folder under its bare name cannot start where a deleted namesake's is left.

An independent test broke this fix wherever the bucket forgets the deletion: see [F161](F161-user-passes-on-when-the-bucket-forgets.md).

**Without the fix,** as an independent review ran it. Each of the four tests in `AppLifeTest` fails when its rule is undone: the slot, the last deletion, the forgotten ones, and both lengths of the list. Three in `AppIdsTest` fail when the user goes by the name alone. One rule had no test, that of an app which a restore brings back after its successor has run; `AppIdsTest.anAppThatARestoreBringsBackDoesNotGetTheIdOfItsSuccessor` fails without it.
