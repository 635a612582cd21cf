# F183: an app that recycled itself was killed in mid-request

**Found by** an independent test of apps and drivers.

**How it showed.** A Node app called `server.close()` with a POST of 5 s in hand. One more visitor came, and the POST got 504 after 2.6 s.

**Cause.** An app that refused a connection had 2 s to listen again, whatever it was doing.

**Fix.** Those 2 s count from when it has answered its requests, which get up to `--start-timeout`. Streams are not waited for.

**Test.** `OnDemandAppTest.anAppThatHasStoppedListeningMayFinishItsRequests`.

**Cost.** New requests wait for that long, where they waited 2 s and a start.
