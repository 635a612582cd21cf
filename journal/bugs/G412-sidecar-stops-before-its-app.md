# G412: a sidecar is stopped before its app is asked (fixed for a server; the rest is a limit)

**Found by** attempts to break [the rule for SIGTERM](../stopping.md). It came with the wait of G92, so 0.6.0 does not have it. The fixes of G213 and G392 bring it to a wrapped init and to a daemon.

**How it shows.** Beneath a wrapper that passes nothing on, an app waits for its signal: a third of the timeout then, and [all of it now](../stopping-as-docker-does.md). If it exits meanwhile for want of its sidecar, it saves nothing.
A wrapped script that ends in `sleep infinity & wait` likewise ended without running its trap.

**Cause.** The sidecar has nobody to wait for, and is signalled at once.

**Fix.** A daemon or background job with no handler and no child is signalled only when no process that heeds the signal still waits.

**Cost.** A wrapped script whose trap waits for such a job does so for a third of the timeout, and is then signalled again.

## The port names the app

A sidecar with a handler or a child looked just like an app, so it was still signalled at once. That also took the database from an app that had been asked, and was saving.

Now the oldest process that listens on the app's port and heeds the signal is taken for the server. Whatever is neither above nor beneath it waits until it has exited, or has had a whole timeout since its signal.
Docker signals none of those, so nothing that saves there is changed. If the server is only a front, such as nginx, the real app is asked after it, and has a whole timeout too.

**A wrong guess:** that the foreground job of a script with a trap could be held back too. All the older scripts were run again with an app that listens, and two lost their commit.
The job ended once the app was asked, so the trap ran and sent a second signal. That job is now left to the earlier rule, and all of them save.

**Cost.** A stop takes the server's time and then the sidecars'. Beside a server that never exits, that is two timeouts. A run of several processes costs one question about the listeners, and a bounded look at descriptors.

## What has no fix

**A sidecar above the app,** as in `app & exec postgres`, looks like a wrapper that will pass the signal on, or send another. That one must be signalled first, as Docker does.
**A sidecar in the foreground of a script with a trap** must end before the trap runs, and the trap may be the only way to stop the app. **A sidecar that writes to the app's input** looks like an app that writes to its logger, which may listen too.

**With no port,** as for a job or a worker, no order of signals serves every script. Take S beside W, and X beneath W, all with handlers.

| the app | it needs | so |
|---|---|---|
| X, and W passes nothing on | S, until it is asked | X is signalled no later than S |
| S | W, until it is asked | S is signalled no later than W |
| W | X, while it saves | X is signalled later than W |

The three contradict each other, and the trees look alike before the first signal, to a tracer too. 0.6.0 gave up the third, and this rule gives up the first.
[Signalling all at once under a tracer](../stopping.md#tracing-undone) saved the first and lost the third, which is now a line of `scriptsAndMasters`.

**Tests.** The tables `PARENTS_THAT_PASS_NOTHING_ON`, `SERVERS_WITH_A_SIDECAR` and `SERVERS_THAT_HOLD_NOBODY_UP` of `TerminationTest`, and the app `sidecar` of `ContainerLifeIT`.
`aSidecarThatIsItsAppsParentLastsUntilTheAppHasSaved` is expected to fail.
