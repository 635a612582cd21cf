# F45: a killed app's reply looked whole

**Found by** an independent test of apps.

**How it showed.** The box killed an app in mid-reply, and the visitor got a third of a report as a complete 200.

**Cause.** The reply stated no length, so the socket's close was its end. Only some kills failed the requests first.

**Fix.** Every kill by the agent does. That left the guard's own kills, as a second independent test showed: their closes reach the agent before the news does. So a reply that ends by closing
gets its last chunk only once the guard has said that it is not killing the run, and that its first process is not exiting. Otherwise the run's end decides: whole if it exited with 0 and left nothing to kill.

**Other options.** Holding the last chunk for some milliseconds would only narrow the race.

**Test.** `ReplyEndingsIT.itIsCutOffWhoeverKillsTheAppAndWholeIfTheAppThenExits`.

**Cost.** One round trip to the guard before such a reply ends, shared by a run's requests; not measured. An app that exits right after a whole reply and leaves a helper running may have that reply marked as cut.
The crash of a worker, or of a driver's app, still looks like the end: nothing tells the box of it in time.

**Why the rest stays.** A worker that finishes and one that is killed send the same bytes and the same FIN, and so does a thread that throws half way. Only a worker's parent learns its exit status, and a forking server's
workers exit after every reply. Watching every process of a run would cut whole replies for a sibling's crash, and still miss the thread. Refusing replies of no length would refuse Python's own server. An app closes the gap by stating a length or sending chunks.

**What is open** is shown by `open-bugs/F45-crashed-workers-reply-looks-whole.cjs`, which is expected to fail.
