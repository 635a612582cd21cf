# Nested processes with many open files stalled the guard

**Found by** an independent test of containers and their images.

**How it showed.** In `nested-processes-stall-the-guard`, 480 nested shells each had 10,000 open files. While that app stopped, a neighbour's wake took 19 and 23 s.

**Cause.** To find the pipes between processes, `Termination` listed all the descriptors of each ancestor, and read 1,024 of them. It did so on the one thread that starts and stops every run.

**Fix.** Nothing is listed. One stop looks at 8,192 descriptors in all, which are the lowest of each parent. Two other searches grew with the square and the cube of the depth, and now have a budget or a list of children. The wake took 0.3 s, in one run at a load of about 35.

**Rejected.** A thread for each stop. A drain stops hundreds of apps at once, and a stop that gets no thread could only kill.

**Cost.** A pipe is missed if its reader has it above descriptor 1,023, or above its share of the 8,192 in a run with more than eight parents. That reader may then be signalled before its writer has exited.

**Tests.** `OddProcessesTest.noMoreDescriptorsAreSearchedThanWereAllowed` shows the bound on one process. No test times a whole stop.
