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
| Older slots; the app deleted, and its name given to another hostname | The deleted row's floor, which a deletion sets to the last generation that held the state. |
| An older catalog; the app deleted, and its successor has committed | The slot's list of purges has a version at or above the row's. |

An app with state in two slots used to get one of them in silence. The other is now reported.

**The first fix (ba81821) was broken within the hour**, by an independent test of recovery, in three ways. For the third row it asked whether the slot had *ever* purged that name. So a name
that had been deleted once before still leaked; and a slot that `recover` had replaced, with no list of purges, cast doubt on a healthy app. No rule over what was stored could be exact, so
deletions now store the fact. Also, removing a name raises the floor of the wildcard over it, which looked like the second row. That raise shares its version with the tombstone, and is exempt.
A backup in which 0.4.0 made the deletion still has no evidence for the third row.

**The second fix was broken too**, by an independent test of it. A new customer who added the old hostname and `www.` beside it overwrote the only deleted row, and `www.` had a floor of 0,
which vouched for the old state. And a move that a deletion cancelled left a deleted row with another slot's floor, which cast doubt on the name's next app. Now every row of an app
starts at or above the floors of its name's deleted rows, and of its own lowest. A copy that spans both a deletion and a whole collection had no evidence until [F176](F176-second-restore-hides-a-deletion.md).

**And a move got past it.** A copy from between the two commits of a move kept the move into an app that `recover` had left without hostnames, and an edge finished it. An independent reading found that. Such moves are cancelled.
The exemption for wildcards was [broken as well](F129-raised-wildcard-vouches-for-any-state.md), and is gone.

**So did an order.** In the simulator's seed 260142053, a `hosts add` that ran through the restore left its order on the old binding, and the order's floor counted as reached. Only the generation counts. So an app whose
sole hostname was added back, and whose slot has had no owner since, is named in the report and needs `--app`.

**Options.** Purging the state in `recover` is simpler, and destroys a living customer's data in the fourth row. A birth number in both row and binding would be
exact, but a row's stored form is positional, so that needs a new format, and would not help a backup that exists already.

**Tests.** `MixedBackupTest`: four fail on 0.4.0, three more on the first fix, and three on the second. One checks that a sound copy keeps every app. All four cases and their controls pass.

**Cost.** An app whose only hostname was removed and added back during the copy looks the same as the second row. It is dark until the operator adds it with `--app`. The fix of F176 ended that.
An import with an `app` column names the app, so the report must be read before it.
