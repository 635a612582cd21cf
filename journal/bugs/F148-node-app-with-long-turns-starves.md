# F148: a Node app whose turns took 700 ms starved

**Found by** an independent test of clients. The fix of F11 brought it.

**How it showed.** At 20 requests a second, 511 of 893 got 504. On 0.4.0 about 60 did.

**Cause.** A connection's second of idleness was counted from when its probe was sent, and the probe took a whole turn. And requests that found no kept connection queued in the kernel, where one is accepted in each turn.

**Fix.** The probe may take as long as the server's promise leaves room for. While an app lags, at most eight new connections queue behind a trial, and other requests wait in the box for a kept one.

**Test.** `ProbeTest.requestsOfAnAppThatLagsWaitForKeptConnectionsAndNotInItsListenQueue`; the longer wait for the probe has no test of its own. In the script 92 of 894 get 504, within its limit of a fifth.

**Cost.** Each request takes such an app two turns, so the median is 7.4 s where 0.4.0's was 0.44 s.
