# F240: `DELETE /v1/apps` ignored `?wait`

**Found by** reading, and shown by a test of the edge's API.

**How it showed.** It answered 200 while the edge still had the app's hostnames in its catalog, and took any text for `wait`.

**Cause.** Only the two calls on hostnames parsed the parameter.

**Fix.** Both deletions answer through one method: 200 once this edge has followed the change, and 202 if the time runs out first.

**Test.** `EdgeApiTest.theDeletionOfAnAppWaitsForThisEdgeIfItIsAskedTo`, seen to fail without the fix.

**Cost.** None.
