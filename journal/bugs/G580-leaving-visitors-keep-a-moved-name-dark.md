# G580: visitors who left kept a moved name dark

**Found by** an independent test of the core (`leaving-visitors-keep-a-moved-name-dark` and `removing-an-unused-name-kills-a-healthy-app`). It came with the fixes for 0.6.1, so 0.6.0 does not have it.

**How it showed.** 200 visitors a second left an app's long polls. No name could leave that app, even one that nobody had asked for, and it gave 503 for all 104 s watched.
With one unread WebSocket message on another name, the removal killed the app as hung.

**Cause.** To bound its memory, `UnfinishedRequests` merged its oldest entries into one that counted for every name. The next merge renewed that before it had had the drain timeout.

**Fix.** They are merged by route. The gate admits no more requests on a route that is leaving, so nothing renews its entry.
A merged entry still watched all of the run's connections, and a second test had the app killed with two leavers on the removed name (`two-leavers-make-a-removal-kill-the-app`).
So requests that the run has read are merged apart, and watch none. The others are merged only if there are over 1,000 of them.

**Cost.** An app whose visitors each ask for another name keeps up to 32,000 entries for a drain timeout, where it kept them for 3 s.
Beyond that many the oldest still count for every name. That takes 10,000 visitors a second who leave one app, or 3,200 with a name each.

**Test.** `LeavingVisitorsTest`, all of which fails without the fix. Both scripts pass.
