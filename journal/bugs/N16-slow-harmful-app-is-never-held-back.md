# N16: a slow harmful app is never held back (narrowed)

**Found by** reading [the design](../harmful-apps.md#left-open).

**How it shows.** An app brings each box down six minutes after it starts there. After four deaths it is served on a fifth.

**Cause.** Deaths that are over five minutes apart make no chain. By reading, two harmful apps at once in a small fleet escape too, since each explains the other's deaths as chance; that has no test.

An app in a shared slot also escapes if the time that it takes varies widely. With times drawn from 5 to 90 s and two busy neighbours, it took all eight boxes in three seeds of five.
By reading, it outlives its turn, a neighbour is blamed, and the deaths of the ended chain then explain later ones as chance.

**Fix.** Trials go by timing, so a rule that needs none stands behind them (`Toll`). In format 5 a binding counts the owners that it has lost since a box last joined the fleet. No pause and no verdict ends that count, but a planned move from a box on which the suspects have run for longer does.
From the third death on, the owner names in the binding each app that ran at the last death and has started again. The fourth death holds such an app back if it is the only one and that death came over five minutes after the last, or if one box is left. The sixth holds back all of them, up to eight.
Chance must not explain those deaths, by the same reckoning as for a chain.

| simulated, boxes lost of eight | before | now |
|---|---|---|
| Alone in its slot, it takes six minutes | It was still served after four | 4, and one more in its retrial |
| The same beside two busy neighbours, 5 seeds | Not run | 6 |
| It takes half as long again each time, beside two | 8, at one seed | 6, at 5 seeds |
| It takes 5 to 90 s at random, beside two | 8, at 2 seeds | 5 or 6, at 5 seeds |

**Cost.** After six deaths the neighbours are held back too, for 15 minutes and until a box joins, or until `apps restart`. An innocent app is held back for 15 minutes if four of its boxes in a row die, the last over five minutes after the third, while no other dies and none joins.
A binding is about 130 bytes larger for each death, up to six. From the third, each failover costs one more write.

**Not built.** A longer span for chains, or one that lasts while boxes are missing. A chain makes suspects after two deaths, so any two deaths of a small fleet would delay some apps. And an old death would widen the time in which others explain a new chain.

**What is open.** In a small fleet one other death is enough to explain the rest as chance, and so is a second harmful app. Ignoring that would hold back innocent apps in any fleet that loses most of its boxes one by one.
The count names only apps that were running at two deaths in a row, so one that sleeps for over five minutes between instant kills escapes, and its neighbour is blamed.
An app whose boxes come back between its slow kills is not held back either, but it keeps only one down at a time.

**Tests.** `KnownGapsTest.anAppThatTakesSixMinutesToBringEachBoxDownIsHeldBack` and `HarmfulAppTest.norOneThatTakesLongerEachTime` failed before. `aSlowOneIsHeldBackThoughAnotherBoxDiesMeanwhile` there is expected to fail.
