# F188: a thaw in flight could make the next freeze late

**Found by** reading, in an independent test of the drivers' fixes.

**Cause.** A freeze waits for its app's thaw, and each may take a second. The lease had room for both only with several rounds of apps. A beat that was acknowledged late could begin a thaw just before the next freeze.

**Fix.** No thaw begins within a second of when a freeze is due. A short lease never has that second, so the guard asks for one more while an app waits for its thaw.
With `lease=2s`, and with `witness-lease=1s`, every request was answered within 0.4 s of an outage's end.

**Test.** `GuardedDriverTest.noThawBeginsThatTheNextFreezeWouldHaveToWaitFor`.

**Seen to fail** in an independent review. With the rule taken out, the driver was told to thaw 0.95 s before the freeze was due. With the extra second not asked for, the test fails waiting for that request.

**Cost.** With a short lease, a thaw can wait for another beat.
