# G410: an app that keeps its handler gets a second SIGTERM (fixed for root; the rest is a limit)

**Found by** [the table of start scripts](../stopping.md). It is what remains of G92, G213 and G392. 0.6.0 sent the second signal at once.

**Fixed as far as Docker goes,** by [leaving the whole timeout to the wrapper](../stopping-as-docker-does.md), and also for a script that passes the signal on and exits.

**How it showed.** A wrapper passes the signal on. The app keeps its handler, which exits at a repeat. If it outlives the wrapper, or saves for over a third of the timeout, the guard signals it too, and its last commit is lost.

**Cause.** `/proc` shows the same for that app as for one whose wrapper passed nothing on, and which needs the guard's signal.

**Tried.** [Waiting a whole timeout](G213-tini-doubles-the-sigterm.md#a-whole-timeout-for-each-wrapper-undone) lost the commits of commoner apps.

[Tracing by ptrace](../stopping.md#tracing-undone) ended it, but lost commits that are kept without it. On a box, an app that saves for 1.5 s beneath npm or tini loses 6 of 6.

**Fix.** The kernel counts each run of a handler, on the tracepoint `signal_deliver` (`SignalCounter`). A process whose turn comes gets no signal if its count is above nought. Every wait stays as it was, and the app waits for nobody.
All four scripts of `PROGRAMS_THAT_PASS_IT_ON_AND_LEAVE` lost their commit before, and save now.

**Costs.** Only handlers beneath a process that heeds the signal are counted, up to 512 threads of a run. A thread took 0.09 ms of CPU, in a prototype on a busy machine.
To close the last counter took 0.16 s, so the guard keeps one open, and holds them all in a table of descriptors apart from its pipes.

**With no handler.** An independent test in real containers found that an app which takes the signal through `sigwait` still got a second. For such a process the kernel now counts what its
ancestors send it (`signal_generate`). That names its receiver by the machine's id, so a box in a PID namespace of its own spares it only if a child shows that it passed the signal on.

## `dumb-init npm start`

dumb-init signals its child's whole group, and does so again when that child exits. So the app got a second signal from npm if it was npm's child, and from dumb-init if a shell lay between. `tini -g` has the first fault too.

These programs are known by name, and do nothing else at a stop. So the guard leaves them out, and sends the one signal itself (`GroupInit`). Above a shell with no trap it kills the init first, since the shell's death would set off the repeat.
Docker kills the whole container at that moment, so the usual order then applies. With no such shell the whole group is signalled, since a master may count on that for its workers. An init with any other option, such as `--rewrite`, is left to do its work.

| option | why not |
|---|---|
| Signal only the process on the app's port, and its wrappers after its exit | It loses what Docker saves: a trap that changes the signal, or works before or after the app's exit. A supervisor would start the app again. |
| Leave the shell alive until the app has exited | It would go on to its next command. |

None of these two was built. `INITS_THAT_SIGNAL_A_GROUP` has nine scripts. The fix needs no privilege, and costs a stop one more look at `/proc`.

## What has no fix

**Two signals from a wrapper that the box does not know.** An app that exits at a repeat needs the second dropped, or never sent. Take a wrapper that does the same on purpose,
above an app that waits for its clients at the first and saves at the second. That saves under Docker, and needs the second delivered. The two are alike until the second has been delivered.
Nor can the box signal the app in place of such a wrapper, which might have sent another signal, or none.

**A box for which the kernel counts nothing,** as one that is not root. It logs that at its first such stop. Take a wrapper that exits at SIGTERM, above a busy app that keeps its handler.

| the wrapper | the app | it needs |
|---|---|---|
| Has passed the signal on | Saves slowly, and exits at a repeat | No signal |
| Has not | Exits unsaved soon after its parent or its sidecar | A signal at once |

`/proc` shows the same for both. Without privilege Linux tells of another's signals only by stopping the receiver for a tracer, or the sender for a seccomp listener.
The first [loses other apps' commits](../stopping.md#tracing-undone), and the second [makes calls fail](signal-interrupts-setpgid.md) that cannot under Docker.

**Tests.** In `TerminationTest`, that table, `SLOW_WRAPPERS` and `SCRIPTS_THAT_PASS_IT_ON_AND_LEAVE`. `anAppWhoseOwnWrapperSignalsTwiceGetsOneSignal` is expected to fail.
