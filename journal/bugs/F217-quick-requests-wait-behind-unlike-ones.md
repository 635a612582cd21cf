# F217: in a move, an app's quick requests waited behind unlike ones

**Found by** an independent check of the promises, with no fault.

**How it showed.** During `apps restart`, with one long request open and pages of 0.7 s on ten paths, 34 of 97 quick requests waited over 2 s. None failed.

**Cause.** An app whose long requests never repeat a path would leave no quiet moment. So once eight paths had been slow, `QuietMoment` held all of the app's requests.

**Fix.** It then holds only those on a path of which it knows nothing. One that has answered quickly during the wait goes on being served.

**Test.** `QuietMomentTest.longRequestsOnManyPathsHoldUpNoPathThatIsKnownToBeQuick`.

**Cost.** None known. A path that is first asked for after those eight still waits.

**What is open.** That wait, since the manual says that only requests like the long ones wait. `QuietMomentTest.norAQuickPathThatIsFirstAskedForAfterThem` is expected to fail.
