# N16: a slow harmful app is never held back (narrowed)

**Found by** reading [the design](../harmful-apps.md#left-open).

**How it shows.** An app brings each box down six minutes after it starts there. After four deaths it is served on a fifth.

**Cause.** Deaths that are over five minutes apart make no chain. By reading, two harmful apps at once in a small fleet escape too, since each explains the other's deaths as chance; that has no test.

An app in a shared slot also escapes if the time that it takes varies widely. With times drawn from 5 to 90 s and two busy neighbours, it took all eight boxes in three seeds of five.
By reading, it outlives its turn, a neighbour is blamed, and the deaths of the ended chain then explain later ones as chance.

**Fix.** Trials go by timing, so a rule that needs none stands behind them (`Toll`). In format 5 a binding counts the owners that it has lost since a box last joined the fleet. No pause and no verdict ends that count, but a planned move from a box on which the suspects have run for longer does.
From the third death on, the owner names in the binding each app that ran at the last death and has started again. From the fourth, a death holds such an app back if it is the only one, and that death came over five minutes after the last.
Chance must not explain those deaths, by the same reckoning as for a chain. The app is retried after 15 minutes, and after a fourfold pause each time that the same count holds it back again.

In the simulator, an app that is alone in its slot and takes six minutes was still served after four deaths. Now it costs four boxes of eight, and one more for each retrial.

**Tried and undone.** At first the count also held back all the named apps of a slot, at the sixth death or when one box was left. An app beside two busy neighbours then took five or six boxes of eight, where it had taken all.
But that [held back whole slots of innocent apps](shrinking-fleet-holds-back-a-whole-slot.md).

**Cost.** An innocent app is held back for 15 minutes if four of its boxes in a row die, the last over five minutes after the third, while no other dies, none joins and no other app of its slot runs.
A binding is about 130 bytes larger for each death, up to six. From the third, each failover costs one more write.

**Not built.** A longer span for chains, or one that lasts while boxes are missing. A chain makes suspects after two deaths, so any two deaths of a small fleet would delay some apps. And an old death would widen the time in which others explain a new chain.

**What is open.** An app whose time is long or varies widely still escapes beside a busy neighbour in its slot. The retrials of a slow app wait for no box, so it can take a whole fleet that nobody tends, at growing pauses.
In a small fleet one other death is enough to explain the rest as chance, and so is a second harmful app. Ignoring that would hold back innocent apps in any fleet that loses most of its boxes one by one.
The count names only apps that were running at two deaths in a row, so one that sleeps for over five minutes between instant kills escapes, and its neighbour is blamed.
An app whose boxes come back between its slow kills is not held back either, but it keeps only one down at a time.

**Tests.** `KnownGapsTest.anAppThatTakesSixMinutesToBringEachBoxDownIsHeldBack` failed before. In `HarmfulAppTest`, `norOneThatTakesLongerEachTime` and `aSlowOneIsHeldBackThoughAnotherBoxDiesMeanwhile` are expected to fail.
