# Who gets SIGTERM, and when

This is the rule up to 0.6.1. It now applies only [where Docker would kill](stopping-as-docker-does.md).

An app must get one SIGTERM, while its log reader and its sidecars still live. Three bugs broke that: [G213](bugs/G213-tini-doubles-the-sigterm.md), [G390](bugs/G390-piped-app-loses-its-last-commit.md)
and [G392](bugs/G392-daemon-gets-two-sigterms.md). A first rule mended one start script and broke two others. So this time the scripts came first: 62 of them, in `TerminationTest`.
Under the rule before, 17 lost their last commit. None does now.

## The rule

Every signal keeps the time that it had, but for three kinds of process, each known by something that `/proc` shows: a reader waits for its writer, a daemon for its script, and an init for its wrapper.

A fourth kind came of trying to break that ([G412](bugs/G412-sidecar-stops-before-its-app.md)): a background job that would simply die waits until the rest have been asked. c86f4c34 held only those beside a daemon,
and for as long as the script lived. That hung a trap that ends in `wait`, and killed the sidecar of an app under a wrapped tini too soon.

A test with real programs then found three faults in when a wait begins: [beneath a parent that itself waited](bugs/G520-supervisords-app-gets-two-sigterms.md),
[behind a foreground job](bugs/G521-late-trap-gives-a-second-sigterm.md), and [beneath a reader](bugs/G522-reading-script-dies-before-its-app.md).

| option | why not |
|---|---|
| A whole timeout for each wrapper (08bd44ef, 857d9439) | A sidecar went 3 s before an app under `npm start`. |
| A parent's exit never ends its child's wait | Not built. It would narrow [G410](bugs/G410-kept-handler-gets-a-second-sigterm.md). But every Node program shows a handler, so the child of a launcher that simply dies would write to a dead pipe for a second. Hence only a shell with a daemon has that. |
| All processes with no handler go last | Not built. A trap runs only once the script's `sleep` has died, and a log formatter in Node has a handler. |
| The guard holds every pipe open | The last lines are lost. So it holds only [one whose reader cannot wait](bugs/G522-reading-script-dies-before-its-app.md). |
| Freeze the children, so that a signal passed on shows as pending | Not built. A master that stops its workers by a message would wait for frozen ones. It also needs cgroups. |
| Trace deliveries by ptrace | [Built, and undone](#tracing-undone). |
| Count them at the `signal_deliver` tracepoint | Not built. It stops no thread, so it might end G410 on a box that is root, though not G523. The test machine had no tracefs mounted, and its kernel's settings were not to be changed. |

## Tracing, undone

cee0c404 seized each process that has a handler and a parent, and moved no signal. If another's SIGTERM came first, the guard sent none. If the guard's came first, the next was dropped.
So a master that signals twice was heard twice, and a signal from the process itself or a descendant always passed.

The figures are last commits lost. Those on a box are of a Node app under the default timeout, on a loaded machine.

| case | untraced | traced |
|---|---|---|
| The 89 scripts of `TerminationTest` | 0 | 0 |
| G410 on a box: three scripts, npm, tini, and a wrapped tini | 36 of 36 | 0 of 36 |
| G523 on a box: three scripts, and a wrapped tini | 24 of 24 | 0 of 24 |
| Those six scripts in runc | 36 of 36 | 0 of 36 |
| `dumb-init sh -c 'app & exec sleep 600'` | 2 of 6 | 0 of 6 |
| The guard is paused for 4 s or 25 s, just before a wrapper passes the signal on | 0 of 2 | **2 of 2** |
| A script saves after its worker, whose trap ends in `trap - TERM; (kill $$)` | 0 of 1 | **1 of 1** |

It was to be kept only if it lost nothing that the rule keeps, so the last two rows undid it.

- **A traced thread waits for its tracer** at every signal and every new thread. The agent kills a guard that is silent for 3 s, and the app dies unasked. A pause of 2 s lost nothing, with stalls taken off the stop's clock.
  A tracer in another process would only move the fault there.
- **A sender may be gone** when its signal is delivered. That is the likely reason why the subshell's signal was taken for a wrapper's, and dropped. Tracing forks too might mend it.

It also saw nothing of `sigwait` or `signalfd`, and had to stay off without cgroups, where a tracer could hold up the SIGSTOP that freezes an app. It was not tried on a box that is not root.

**It was restored once (c67c5fef),** since the old loss takes only plain use, and the new one seemed to take a stalled guard. That build mended the last row, by dropping a repeat only from a process that was there when the stop began.
An independent test then found two losses in plain use within ten minutes, so it was undone again:

| case | untraced | traced | likely cause |
|---|---|---|---|
| A threaded Python app beneath `timeout` | 0 of 38 | **32 of 38** | Under a tracer, SIGCONT and ignored signals wake other threads, and one of those takes the SIGTERM. Python's waiting main thread never hears of it. |
| Node with `process.once`, beneath dumb-init and a script that forwards | 4 of 46 | **38 of 70** | Two signals that came together, and so counted as one, now come apart. |

**Signalling every traced process at once** would have removed most of the rule. It ended G412's case, but lost `MASTER forwards dumb-init APP`, a master that signals twice, and an app that needs its child as it saves.

**dumb-init's second signal is its own.** With no box, strace shows it signal its group twice for one SIGTERM, if its child exits. No choice of times by the guard prevents that.

## Costs

A daemon whose script has a trap and signals nobody is asked a third of the timeout later, and so are that script's other children. With a timeout of over 75 s that outlasts an edge's hold.
It already did beneath any parent that handles the signal and neither passes it on nor exits.

A lead said that tini above a shell without `exec` waits likewise. That went with 857d9439: the table stops that script under a timeout of an hour.
