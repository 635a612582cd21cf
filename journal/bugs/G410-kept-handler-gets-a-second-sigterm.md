# G410: an app that keeps its handler gets a second SIGTERM (narrowed)

**Found by** [the table of start scripts](../stopping.md). It is what remains of G92, G213 and G392. 0.6.0 sent the second signal at once.

**How it shows.** A wrapper passes the signal on. The app keeps its handler, which exits at a repeat. If it outlives the wrapper, or saves for over a third of the timeout, the guard signals it too, and its last commit is lost.

**Cause.** `/proc` shows the same for that app as for one whose wrapper passed nothing on, and which needs the guard's signal.

**Tried.** [Waiting a whole timeout](G213-tini-doubles-the-sigterm.md#a-whole-timeout-for-each-wrapper-undone) lost the commits of commoner apps.

**Fix.** The guard [traces the process](../stopping.md#tracing) as it stops, and so knows what it has been sent.

**Cost.** Each signal and new thread of a traced process waits for the guard. If the guard stalls for over 3 s just then, the app is killed before it hears its wrapper's signal.

**Still open** without cgroups, where ptrace is refused, and for an app that takes the signal by `sigwait` or `signalfd`. The `signal_deliver` tracepoint, which would hold nothing up, is untried.

**Tests.** `TerminationTest.repeats`. Without cgroups: `TerminationTest.anAppThatKeepsItsHandlerAndOutlivesItsScriptGetsOneSignal`, expected to fail.
