# F119: one app's leaked connections to the state API got a neighbour killed

**Found by** reading, and shown by an independent test of apps, with 4,096 open files.

**Cause.** The state API allowed 4,096 connections whatever the open-file limit.

**Fix.** It takes a tenth of that limit at most. The app that holds the most already pays for each newcomer.

**Test.** `AgentSurroundingsIT.leakedConnectionsToTheStateApiLeaveDescriptorsForOtherApps` fails on 0.4.0. The first case and its control pass.

**Cost.** Under a limit of 4,096, more than 409 kept connections displace each other.
