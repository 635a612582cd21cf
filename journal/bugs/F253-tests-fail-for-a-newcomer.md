# F253: nine tests failed for an ordinary user with no locale

**Found by** a run of `bin/test` as a new user, on two cores of a shared machine. All nine were faults of the tests.

| tests | showed as | cause | fix |
|---|---|---|---|
| Six of `DriverIT`, and `OldBucketIT` | "it is not a whole listing", a missing file, keys in `/proc/PID/environ`, a reply without an app's name | Ports were probed when their block was claimed, minutes before their use, and another program had taken them since. Four stores logged "Address already in use". In the other three, the test had its answer before its own edge had logged a line. | A port is probed when it is handed out. |
| `ReleaseIT.itOperatesACluster` | `b?cher.example` | The test's own JVM had no locale, and garbled the argument before the launcher saw it. | A shell makes the bytes, and the command now always runs with no locale. |
| `IsolationIT.daemonThatShedsItsMarkIsKilledAndNamed` | The guard killed nothing | The apps of an ordinary user run under the seccomp filter, so the daemon kept its mark. | It runs only as root. For other users, a new test checks that the mark stays and that the daemon dies with agent and guard. |

**Wrong guesses.** That the store cut listings short, that an agent without root left its keys visible, and that the launcher mishandled the locale. The keys were read while the box was still starting; agent and guard blank them before any app starts.

**Test.** `PortBlocksIT` fails without the first fix. The four classes pass as that user on two cores.

**Cost.** None. A program can still take a port in the seconds between the probe and the node's start.
