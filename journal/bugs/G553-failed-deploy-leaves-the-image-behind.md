# G553: a failed deploy leaves its app on a box without its image

**Found by** an independent test of deploys. It is older than the fix of G478.

**How it shows.** The registry has pruned the build that serves. A deploy that also changes `pools` fails, and leaves the app on another box. For 3 s visitors got 503 `app-failed`, until the app moved back by itself.

**Cause.** By reading, `DefinitionChange.steerBack` restores the slot's class, but not the slot or its box.

**Fix.** A version that may run on the app's box is tried there, and the app changes its slot only once that has succeeded. If it had to move, the command sends it back to the box that it left.

**Cost.** It needs format 4. If the command has gone, the app returns to any box that it may use.

**Test.** `DeployTest.aFailedDeployToMorePoolsLeavesTheAppOnTheBoxThatHasItsImage`, and `DeployToAnotherPoolTest.ifItDoesNotStartThereTheAppReturnsToTheBoxThatHasItsImage`.
