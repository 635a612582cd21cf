# F100: one wake too many crashed the box

**Found by** an independent test of apps under an agent that is not root.

**How it showed.** Under `ulimit -u 150`, the 27th wake ended the guard with "unable to create native thread", and every app with it.

**Cause.** The JDK throws an `Error` when it has no thread to wait for a process, and the guard caught only `IOException`.

**Fix.** That is a failed start. It is rarely reached, because a start first forks once under the [apps' lower limit](F98-process-limit-stops-the-drivers-freeze.md), and fails there with a line that names the limit.

**Test.** `ProcessLimitIT.wakesBeyondTheLimitFailAndTheBoxLives`. In the case 12 apps run, 33 get 503 `app-failed`, and the box lives.

**Cost.** Fewer apps fit under a low limit.
