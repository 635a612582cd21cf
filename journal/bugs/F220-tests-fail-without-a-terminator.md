# F220: `bin/test` failed on a machine without Caddy, nginx or HAProxy

**Found by** running the README's test command on a fresh clone, on two cores. It came in with the test of [F152](F152-terminators-repeat-requests.md).

**How it showed.** Nine errors in `BrokenExchangesIT`, and no other failure.

**Cause.** A test whose program is missing is skipped in its set-up, and this one's tear-down then closed a terminator that had never started. CI installs every program, and so could not see it.

**Fix.** JUnit closes the fields, and passes over those that are null.

**Test.** That class, run without `.tools`: nine are skipped. Nothing in CI runs it that way.

**Cost.** None.
