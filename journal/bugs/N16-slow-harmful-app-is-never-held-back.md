# N16: a slow harmful app is never held back (open)

**Found by** reading [the design](../harmful-apps.md#left-open).

**How it shows.** An app brings each box down six minutes after it starts there. After four deaths it is served on a fifth.

**Cause.** Deaths that are over five minutes apart make no chain. By reading, two harmful apps at once in a small fleet escape too, since each explains the other's deaths as chance; that has no test.

An app in a shared slot also escapes if the time that it takes varies widely. With times drawn from 5 to 90 s and two busy neighbours, it took all eight boxes in three seeds of five.
By reading, it outlives its turn, a neighbour is blamed, and the deaths of the ended chain then explain later ones as chance.

**Not tried.** A longer span. Every slot outlives some owners, so it would hold back more [innocent apps](K70-innocent-app-is-held-back.md), and a slower app would still escape.

**Test.** `KnownGapsTest.anAppThatTakesSixMinutesToBringEachBoxDownIsHeldBack` and `HarmfulAppTest.norOneThatTakesLongerEachTime`, expected to fail.
