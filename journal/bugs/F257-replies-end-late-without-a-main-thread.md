# F257: an app whose main thread had ended got its replies ended late

**Found by** an independent test of the fix of F186.

**How it showed.** Every reply of no stated length ended after 2 to 4 s, against 0.04 s.

**Cause.** Before such a reply ends, the guard says whether the app closed the connection or died. It took a process whose main thread was exiting for one that might be dying, and waited 2 s for each question.

**Fix.** It answers at once if any thread has not begun to exit. A death closes sockets only when all have.

**Test.** `CommandRunnerTest.anAppWhoseMainThreadHasEndedIsUnharmedWithoutAWait`, seen to fail without the fix. In the tester's script, replies now take 0.01 to 0.05 s.

**Cost.** For such an app, a look at its threads for each question.
