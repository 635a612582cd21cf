# F8: a restore gave a deleted app's state to a new customer

**Found by** an independent test of recovery, on real processes.

**How it showed.** A backup was copied key by key while the fleet ran, and an app was deleted after `apps/*` and before `catalog/*`. After the restore and
`recover`, whoever added that hostname started with the deleted app's count of 7.

**Cause.** `recover` made a tombstone for an app with state and *no* rows. This app had rows, all marked deleted, which say "the name is free and its state
is gone". Nothing compared the two halves of the copy.

**Fix.** `SurvivingState` compares them for every app. State needs a row that vouches for it; otherwise the app keeps the state, loses its hostnames, and is
named in the report. Thinking through the orders in which a copy can meet a deletion gave three twins, all of which the old code failed:

| the copy has | what gives it away |
|---|---|
| Older slots; the app deleted | Every row is deleted. |
| Older slots; the app deleted, and the same hostname added again | The deleted row is overwritten, but the new row's floor is at or above the slot's generation. |
| Older slots; the app deleted, and its name given to another hostname | A deleted row, though the slot's list of purges lacks the app and is not full. |
| An older catalog; the app deleted, and its successor has committed | The slot's list of purges has a version at or above the row's. |

An app with state in two slots used to get one of them in silence. The other is now reported.

**Options.** Purging the state in `recover` is simpler, and destroys a living customer's data in the fourth row. A birth number in both row and binding would be
exact, but a row's stored form is positional, so that needs a new format, and would not help a backup that exists already.

**Tests.** `MixedBackupTest`: four of five fail on 0.4.0; the fifth checks that a sound copy keeps every app. The first case and its control pass.

**Cost.** An app whose only hostname was removed and added back during the copy looks the same as the second row. It is dark until the operator adds it with `--app`.
An import with an `app` column names the app, so the report must be read before it.
