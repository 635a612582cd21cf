# F161: a deleted app's user still passed on when the bucket forgot the deletion

**Found by** an independent test of the fix of [F125](F125-files-of-a-deleted-app-pass-to-its-successor.md).

| how it showed | cause | fix |
|---|---|---|
| Delete, collect, any `recover`, add again | Another slot was excused after a recovery, for the sake of imports. | Another slot is always another app. |
| An app that last ran under 0.4.0 is deleted and collected; or a restore or an emptied bucket loses the deletion | A machine learnt of a deletion only at the next app's start, from a binding that no longer had it. | The box whose claim purges an app records that at once (`AppIds.retire`). |
| After an emptied bucket and an import, a living app that had had a namesake got the namesake's user, and lost its files | Records were kept for each cluster, and `recover` had made a new one. | A cluster with no record of a name goes by the machine's last. |

The tester also saw, by reading, that a full disk would keep a known app from waking. Renewing its record may fail (`aKnownAppStartsThoughItsRecordCannotBeRenewed`).

**Partly fixed.** All five scripts pass. They use one machine.

**What is open.** Only the machine that carries out a deletion records it. Another that once ran the app, and has not run its successor, gives both one user if the bucket has lost the deletion, or if it has no record and the name is in another slot.
After an emptied bucket nothing could tell it: a living app and a successor look alike, and a new user for both would lock every app out of its files. For the rest, a number for each life in the catalog's rows would do, which needs a new format.
`open-bugs/F161-machine-misses-a-forgotten-deletion.cjs` shows it, and is expected to fail.

**Tests.** `AppUsersIT.soItDoesAfterACollectionOnAMachineThatHasNoRecordOfTheFirst`, and in `AppIdsTest` `aMachineThatSawADeletionRemembersItWhateverTheBucketForgets`, `anAppInAnotherSlotIsAnotherAfterARecoveryToo` and `eachAppOfANameHasItsOwnIdAndKeepsIt`.

**Cost.** Two links for each deleted name. An app that a restore brings back from its deletion, or that is imported into another slot of the same cluster, gets a new user.

**Without the fix,** as an independent review ran it. With the claim's call of `retire` removed, the `AppUsersIT` test gets the deleted app's user. Each test named here fails in `AppIdsTest` when its own rule is undone, and so does the one for a record that cannot be renewed.
