# The outside audit of 0.7.0

An independent tester extended [the earlier recorder and checker](outside-record-0.7.0.md), which share no code with the product. Neither was copied into the project.
**It found no broken promise.** The last three runs are of 0a2c4d26, the frozen code. 9b886861 came later and changes only `cluster move`, which is not in the record.

## The fleet

A store, three boxes and two or three edges run with clocks up to ten minutes off. Two boxes only dial out, each from behind Linux's NAT, which lets nothing in and forgets idle flows after 18 s.
As faults, it silently drops a quarter, half or all of the open flows, or changes its address.

Twelve apps each keep a list. In containers, five keep it on a volume, in SQLite or plain files, and never call `fsync`. Each container sends a packet every 50 ms.
Clients append, read and upload. Operators deploy, roll back, move, delete, suspend and resume. Nodes are killed, paused, cut off, drained, upgraded, and restarted on old or empty disks.
The bucket is slow, throttled or away. At the end every box loses its power and its disk.

| promise | check |
|---|---|
| Generations only rise | In replies, and in the store's own log |
| One copy acts | No run acts before its predecessor has ended, and no packet arrives after a successor's. |
| Saved stays saved, in state and on volumes | One history, with all that was confirmed or read, and nothing that was refused |
| 45 s, 60 s, and no seal within a lease | By the store's log and the boxes' views, where the bucket and an heir were sound |
| No wrong app, false 404 or repeated request | By what the apps noted |
| Deploys and rollbacks | The confirmed version serves, on its own image. A bad one is never confirmed. |
| Suspensions | No request arrives and no run starts until `resume`. None is refused as suspended after it. |
| Planned changes | No request fails, and no acknowledged upload is cut. |
| Riding out | Awake apps without volumes serve reads in an outage. |

There are 27 rules, of which those for rollbacks and suspensions are new. After each run the checker must find 23 to 25 planted lies.

**One rule changed for early starts.** A container's run used to count from its start. It now counts from its first packet, state answer or visitor. One that never had any does not count.

## The runs

Witnessed means `witness=on witness-lease=1s ride-out=on`. The machine's load was 25 to 210 on 32 cores, so times only bound the deadlines.

| commit | seed | settings | faults | requests | appends, and those on volumes | result |
|---|---|---|---|---|---|---|
| 1a8ff131 | 7101 | Default, processes | Upgrade from 0.6.1, then format 4 | 10,835 | 4,621 | Passed: no request failed, and 116 uploads arrived whole |
| 1a8ff131 | 7105 | `witness=on ride-out=4h` | The same, with containers | 8,962 | 3,860 | Passed: the same, with 103 uploads |
| 1a8ff131 | 7102 | Default | 30, of any kind | 13,956 | 3,350; 1,487 | One alarm, the recorder's fault |
| 1a8ff131 | 7103 | Witnessed | 29, of any kind | 15,858 | 3,615; 1,720 | Passed |
| 1a8ff131 | 7104 | Default | 10 deaths | 9,790 | 3,647; 1,570 | Passed: dropped in 17.0 s, served in 16.6 s |
| 1a8ff131 | 7106 | Witnessed, processes | 14 of the NAT | 8,392 | 3,251 | No rule broken, but one lie missed. 37 requests failed, the slowest after 26.7 s of the manual's 30. |
| 1a8ff131 | 7107 | Default | 14 planned | 9,178 | 3,507; 1,559 | Passed, so no request failed |
| 0a2c4d26 | 7108 | Default | 32, of any kind | 12,224 | 3,584; 1,648 | Passed: the slowest claim took 31.9 s |
| 0a2c4d26 | 7109 | Witnessed | 30, of any kind | 12,593 | 3,644; 1,738 | Passed |
| 0a2c4d26 | 7110 | Witnessed | 2 outages | 8,810 | 3,064; 1,433 | Passed, with 163 reads served in them |

The upgrades have no volumes, suspensions or NAT, which need format 4. The boxes logged 31 early starts in the five runs with deaths.

## The recorder's own faults

- In 7102 it looked whether an edge had died 0.7 s after killing it. That took 1.0 s, so it reported an exit for no reason. It now waits for the exit.
- In 7106 the apps behind a NAT could not reach its database, so the order of their writes was not judged. In containers it was.
- In 7107 one app did not start for 30 s after the last power cut. That run left no notes, so the recorder most likely took a reused process id for one that it had already released.
- In 7103 a burst of held requests ran its app out of threads, which gave 502s.

## Leads not followed

- A box whose incarnation has just ended can log `no sandbox could be made … the box's log has the reason` six times, with no reason. These seem to be spares that were killed as they were made.
- A box can warn that an app `names no image`. It was only ever the app that kept being deleted.
- Two starting containers died with status 137 as a starved box's 1 s lease lapsed, probably since they did not freeze in time. That counted as the apps' failure, and 23 requests got `app-failed`.

Not in the record: WebSockets, jobs, snapshots, `cluster move`, a damaged bucket, and large fleets.
