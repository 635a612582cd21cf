# F265: a driver's app that had closed its port lost its requests to another program

**Found by** an independent test of the guard and drivers. [K3](K3-stranger-takes-an-apps-port.md) had admitted it, as something that the box could not fix.

**How it showed.** Under the example driver, an app's server crashed and its worker lived on. Another program took the port, and got 10 of 10 POSTs, with their cookies.

**Cause.** The box noticed the new socket, and asked the guard to confirm it. The guard asked only whether `list` still named the app.

**Fix.** The guard remembers which sockets listened on `$PORT` when `start` ended, which is none for a forwarded port (`VouchedPort`). Others pass beside one of those, as with `SO_REUSEPORT`, or if a process that holds
one has the run's state token in its environment. Anything else counts as not listening: after 2 s the app is killed, and its requests go to the next run. The box need not know whose socket it is, only that it has no proof.

| option | why not |
|---|---|
| Refuse every new socket | An app that reopens its listener at each start would never serve. |
| Accept a socket of the same user | Apps and strangers may share one. |
| Have `list` leave such an app out | Only that confirms a stop, so its worker would run on beside the next copy. |

**Tests.** `DriversPortTest`: four of its six cases fail without the fix, and the other two check that an app may share and reopen its port. In the tester's script, all 10 POSTs are answered and none reaches the other program.

**Cost.** An app that reopens its listener is restarted if the guard cannot read its environment, or if it has cleared or overwritten that. Each confirmation reads the kernel's listening sockets, and a new socket costs
a search of `/proc` on a thread of its own. Neither was timed.

**What stays the driver's word,** for K3's reason: who listens as `start` ends, and who listens at any address but `$PORT` on IPv4 loopback.
An app that closes such an address and lives on still loses its requests to whoever takes it. That is open: `open-bugs/F265-app-closes-a-port-that-its-driver-chose.cjs` is expected to fail. The same rule could cover other ports of loopback, which was not tried, but no address in another network namespace.
