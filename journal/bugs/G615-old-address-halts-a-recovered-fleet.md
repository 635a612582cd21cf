# G615: an edge with the old address halts a fleet that was moved and then recovered

**Found by** the simulator: seed 9503134 at 55576fdb. It was not tried on real processes.

**How it shows.** A move ends at 40 s. The new bucket is emptied at 83 s, and `recover` ends at 137 s. An edge restarts with the old address while cut off, and takes its roster from `--data`.
At 239.2 s it reports the roster missing, 57 ms after a warden wrote it. At 241.3 s it stores a halt in that roster. `DeathKnownIn45` fails as a result.

**Cause**, by reading. A recovery in an emptied bucket works at the top, not under the move's root. `MovingBucket.routeOf` reads under that root until `end` calls `findAgain`.
`Crossing.getFromSource` learns that the move is over, but asks the same root again, and returns its 404. An edge that has no roster yet only waits. One that has a roster takes it for damage.

**Fix.** The route ends as soon as any check finds the move over, before the call is repeated.
That changed what a repeated move says of an emptied target, so the mover now reads no roster from such a target. Refusing at once lost: it left the source unfrozen, and a box with the old address never found the fleet.
A campaign of 5,000 seeds from 9800000 passed with the fix.

**Test.** `KnownGapsTest.anEdgeWithTheOldAddressHaltsNoFleetThatWasRecoveredAfterAMove`.
Before the fix, boxes died in 10 of 12 draws after a cut of 28 s, and in none after one of 5 s.
