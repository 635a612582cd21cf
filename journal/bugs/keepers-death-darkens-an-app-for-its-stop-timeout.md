# A keeper's death darkens an app for its stop timeout

**Found by** an independent test of the clients, with the script `keepers-death-darkens-an-app-for-its-stop-timeout`. **Fixed.**

**How it showed.** An app with `stop-timeout=2m` was sending to a healthy database when the keeper was killed. It was dark for 120 s, for the sake of 15 bytes, and its old sessions kept their locks meanwhile.

**Cause.** The dead keeper's rule drops every packet for good, and `EndedRuns` still made the next run wait for that data.

**Fix.** `DeadGate` asks the kernel whether the run's namespace has the rule and no queue. Such a run is cut at once, and its peers are reset. That holds too if the keeper dies after the run has ended, or gives the volume up.

**Cost.** One more question to the kernel at each look at an ended run that is still sending.

**Test.** `VolumePacketsIT.nothingThatWaitedPassesOnceTheKeeperIsDeadAndItsPeerIsReset`.
