# G523: a slow wrapper gives a second SIGTERM

**Found by** an independent test of how apps are stopped (`supervisords-app-gets-two-sigterms`, with `ONLY=beside`).

**How it showed.** supervisord first stops a worker that takes 1.2 s. The guard signals the app after 1 s, and supervisord's signal kills it if it is still saving. It lost 4 of 15 last commits before G520's fix and 6 of 15 after, which does not move its signals.

**Cause.** `/proc` shows the same for a wrapper that will pass the signal on late as for one that never will. It is [G410](G410-kept-handler-gets-a-second-sigterm.md) with the signals in the other order.
supervisord acts once a second, which is just the default third, so it can also lose a close race with no other program.

**Tried.** [Waiting a whole timeout](G213-tini-doubles-the-sigterm.md#a-whole-timeout-for-each-wrapper-undone) lost the commits of commoner apps.
[Tracing by ptrace](../stopping.md#tracing-undone) ended it, but lost commits that are kept without it.

**Fix.** [Nothing is sent beneath a wrapper until the timeout](../stopping-as-docker-does.md). A wrapper that is slower than that is killed under Docker too.

**Test.** The table `SLOW_WRAPPERS` of `TerminationTest`. The earlier test's wrapper waited for the guard's own signal, so it was always slower than the timeout. These wait for over a third of it.
