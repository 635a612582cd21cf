# F212: restarting two edges in turn froze a driver's apps

**Found by** an independent test of the fix for [K12](K12-late-freeze-without-privileges.md), which brought it.

**How it showed.** With `witness=on`, 5 of 10 WebSockets through the edge that stayed got 1006.

**Cause.** A box gave a witness up after 35% of its short lease, 1.6 s in whole requests. A driver's freeze was due after 1.5 s, since the default short lease did not grow with it. With several rounds of apps that had always been so.

**Fix.** The short lease is the setting and the time to freeze, up to 10 s, and the 35% are of the part before the freeze. Other boxes are as they were.

**Test.** The simulator's `SlowFreezeTest.aBoxThatLosesItsOnlyWitnessHasBeatenWithoutItBeforeAFreezeIsDue`.

**Cost.** A driver's box states a default short lease of 6.15 s for 3.5 s, and fails over that much later.
