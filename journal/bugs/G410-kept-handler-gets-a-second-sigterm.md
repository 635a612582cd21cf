# G410: an app that keeps its handler gets a second SIGTERM (narrowed)

**Found by** [the table of start scripts](../stopping.md). It is what remains of G92, G213 and G392. 0.6.0 sent the second signal at once.

**Fixed as far as Docker goes,** by [leaving the whole timeout to the wrapper](../stopping-as-docker-does.md), and also for a script that passes the signal on and exits. What is left is a program that does so.

**How it showed.** A wrapper passes the signal on. The app keeps its handler, which exits at a repeat. If it outlives the wrapper, or saves for over a third of the timeout, the guard signals it too, and its last commit is lost.

**Cause.** `/proc` shows the same for that app as for one whose wrapper passed nothing on, and which needs the guard's signal.

**Tried.** [Waiting a whole timeout](G213-tini-doubles-the-sigterm.md#a-whole-timeout-for-each-wrapper-undone) lost the commits of commoner apps.

[Tracing by ptrace](../stopping.md#tracing-undone) ended it, but lost commits that are kept without it. On a box, an app that saves for 1.5 s beneath npm or tini loses 6 of 6.

**Left to try.** The `signal_deliver` tracepoint.

**Test.** `TerminationTest.anAppThatKeepsItsHandlerAndOutlivesAProgramThatPassedItOnGetsOneSignal`, expected to fail. The tables `SLOW_WRAPPERS` and `SCRIPTS_THAT_PASS_IT_ON_AND_LEAVE` have the rest.
