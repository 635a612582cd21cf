# G561: a lapse dropped what a stopped app had yet to send

**Found by** the test that found [G560](G560-stop-drops-flowing-data.md), with `MODE=sleep-outage STOP=60s RATE=20 stop-drops-data-that-is-still-flowing`. **Fixed, unless the lapse outlasts the socket.**

**How it showed.** An app slept while a slow collector was still reading its data. The bucket was then away for 9 s. The collector got 344 of 600 events, and a reset.

**Cause.** [The packet filter](G440-data-leaves-after-the-lease.md), which 0.6.0 lacks, marks the socket during the lapse. The guard reset every marked socket whose run was gone, though this one's lease could resume.

**Fix.** An empty cgroup, `may-resume`, exists until the incarnation is over, and each mark bears its id and the filter's. No guard resets a socket while that cgroup exists, or if that filter was lifted: a mark stays until TCP's next try, and the box may leave before that.
A list in the guard's memory would not do, since boxes that share a parent cgroup reset each other's sockets.

| outage, with the case rebuilt | before | after |
|---|---|---|
| 15 s | 191 events, and a reset | 600 |
| 40 s, 90 s and 200 s | not run | 600 |
| 280 s | not run | 191, and a reset |

**Cost.** A stopped app's session keeps its locks during a lapse, as a frozen app's does. Its data goes on at TCP's next try, since no process has a descriptor by which to [wake it](G512-outage-restarts-a-sending-app.md).

**What is left.** The kernel gives up a closed socket that can send nothing, as it does in a cut. Here its last try came after 250 s. Letting that data pass during the lapse would bring back G440: the box cannot tell whether a successor runs.
Since 0.7.0 the guard logs such a loss: a socket that closed first and has vanished, with no FIN-WAIT or TIME-WAIT left, was given up. [G585](G585-box-stop-drops-a-containers-data.md) is the same limit for a successor that is due.

**Test.** `LateDataTest.unlessItResumes`, `andThoughItsBoxLeavesAsItResumes` and `ifItCannotResume…`. `aStoppedAppsDataOutlastsALapseOfAnyLength` is expected to fail.
