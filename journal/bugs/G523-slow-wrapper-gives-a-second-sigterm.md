# G523: a slow wrapper gives a second SIGTERM (open)

**Found by** an independent test of how apps are stopped (`supervisords-app-gets-two-sigterms`, with `ONLY=beside`).

**How it shows.** supervisord first stops a worker that takes 1.2 s. The guard signals the app after 1 s, and supervisord's signal kills it if it is still saving. It lost 4 of 15 last commits before G520's fix and 6 of 15 after, which does not move its signals.

**Cause.** `/proc` shows the same for a wrapper that will pass the signal on late as for one that never will. It is [G410](G410-kept-handler-gets-a-second-sigterm.md) with the signals in the other order.
supervisord acts once a second, which is just the default third, so it can also lose a close race with no other program.

**Tried.** [Waiting a whole timeout](G213-tini-doubles-the-sigterm.md#a-whole-timeout-for-each-wrapper-undone) lost the commits of commoner apps.
[Tracing by ptrace](../stopping.md#tracing-undone) ended it, but lost commits that are kept without it.

**Left to try.** Pause the wrapper while the app saves. But the wrapper may itself be saving, or be reading the app's output.

**Test.** `TerminationTest.anAppGetsOneSignalBeneathAWrapperThatIsSlowToPassItOn`, expected to fail.
