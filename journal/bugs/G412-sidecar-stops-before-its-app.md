# G412: a sidecar is stopped before its app is asked (narrowed)

**Found by** attempts to break [the rule for SIGTERM](../stopping.md). It came with the wait of G92, so 0.6.0 does not have it. The fixes of G213 and G392 bring it to a wrapped init and to a daemon.

**How it shows.** Beneath a wrapper that passes nothing on, an app waits for its signal: a third of the timeout then, and [all of it now](../stopping-as-docker-does.md). If it exits meanwhile for want of its sidecar, it saves nothing.
A wrapped script that ends in `sleep infinity & wait` likewise ended without running its trap.

**Cause.** The sidecar has nobody to wait for, and is signalled at once.

**Fix.** A daemon or background job with no handler and no child is signalled only when no process that heeds the signal still waits.

**Cost.** A wrapped script whose trap waits for such a job does so for a third of the timeout, and is then signalled again.

**Still open** for a sidecar with a handler or a child, if it is not beneath that wrapper. It looks just like an app. To hold it back would stop the app of `app & postgres` after its database.

**No order of signals serves every script.** Take S beside W, and X beneath W, all with handlers.

| the app | it needs | so |
|---|---|---|
| X, and W passes nothing on | S, until it is asked | X is signalled no later than S |
| S | W, until it is asked | S is signalled no later than W |
| W | X, while it saves | X is signalled later than W |

The three contradict each other, and the trees look alike before the first signal, to a tracer too. 0.6.0 gave up the third, and this rule gives up the first.
[Signalling all at once under a tracer](../stopping.md#tracing-undone) saved the first and lost the third, which is now a line of `scriptsAndMasters`.

**Tests.** The table `PARENTS_THAT_PASS_NOTHING_ON` of `TerminationTest`. `aSidecarWithAHandlerLastsUntilItsAppIsAsked` is expected to fail.
