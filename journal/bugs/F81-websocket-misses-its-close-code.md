# F81: a WebSocket client missed its 1012

**Found by** an independent test of HTTP.

**How it showed.** A client that was megabytes behind, and pinged, saw a broken connection when the edge drained.

**Cause.** The edge closed 2 s after handing the frame to the kernel. The next ping drew a reset, which destroyed what was unread.

**Fix.** A closing connection lingers from when its peer has acknowledged everything, and a WebSocket's for 30 s or until its client closes. The app's side had the same mistake, and gave a chatty app 1006 for 1001; it lingers for 5 s.

**Test.** `GoingAwayTest.aClientThatIsBehindAndStillSendsGetsItsCloseFrame` and `anAppThatStillSendsIsNotResetBeforeItReadsItsCloseFrame`.

**Cost.** A client that never closes keeps a draining edge for its whole `--drain-timeout`.
