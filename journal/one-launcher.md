# One launcher for real fleets, and one report

## The problem

Four programs started nodes and faulted them: the drill, the audit, the upgrade check and the script for several machines. Each had its own
addresses, environment, signals and clean-up, and two had relays. They had drifted apart, which reading them side by side showed:

| | the drill | the audit |
|---|---|---|
| After a pause | Woke every process, even apps that the guard had stopped | Left those stopped, and woke apps before their agent |
| Two cuts on one path | Counted them | The first to end opened the path |
| Relays | One for each box, to all edges | One for each edge and box, and one to the store, in either direction |
| When the tool itself is killed | A reaper ends the nodes | They ran on |

The simulator and the drill also each had a dark time. The simulator's ended at the first answer from any box, timed a box that is cut off from the cut
and not from its last answer, and took p99 at another rank. So a gap between a model and a measurement could be one of definitions.

## Options for the launcher

These were weighed; only the last was built.

| option | why not |
|---|---|
| Make the audit's phases scenarios, and judge the drill's record | The phases kill commands at their first write, aim at whichever box answers a name, and restore disks. The scenario format would need some twenty more actions, and the audit's clients would no longer be independent. |
| Launch from Python, and have the drill call that | `lamplighter drill` ships in the archive, and would then need Python. |
| An HTTP port on the launcher | It starts programs, so it would need a token, and something else to end the nodes when a script dies. |
| **The drill's launcher, behind a pipe** | A closed pipe is the clean-up. The audit keeps its clients, apps, operators and judge. |

Where the two differed, the harsher or more exact behaviour was kept.

## One report

`bin/simulate scenario` now writes the record that a drill writes, and the drill's `Report` reads it. The simulator keeps only what sends the probes.
Models thereby gained the steps of a failover, victims and bystanders, and the outage figures. Ten of the drill's eleven checkers now judge each
model beside the simulator's own; the other needs the apps' counts. The price is the record: 70 MB for 150 s at 600 boxes, and 260 MB at 3,000.

## Lines

It did not get shorter. Counted with comments and imports:

| | 0.3.0 | before | after |
|---|---|---|---|
| The drill, without tests | 8,896 | 9,788 | 10,276 |
| Of that, the launcher | 1,117 | 1,219 | 1,692 |
| Its Python client | | | 183 |
| The audit's recording | 1,675 | 1,901 | 1,598 |
| The upgrade check, and the script for several machines | | 671 | 559 |
| The simulator's scenarios | 673 | 587 | 574 |
| All | 11,244 | 12,947 | 13,190 |

The audit has since gained a phase and four checks, which are not counted here.

The guess beforehand was about 100 lines fewer. The 415 lines that left the scripts came back as 473 of Java and 183 of client: the pipe has two ends, and a
launcher that no longer knows of scenarios needs a class that does. What was gained is that a fault means one thing everywhere. A large cut in the rest
of the drill would mean dropping a feature, such as peak load, or attach mode without a store's log.

## What went wrong

- The script for several machines hung when all were tried on one, at different loopback addresses. The hub answered from an address that members had not asked.
- A first test of lost replies expected beats to go on landing. Only one does: the box never learns its tag, so the store refuses the rest.
- Reports gave the bucket a peak of 183,355 requests a second. The guess was the meter's first reading. But its lists peaked at 70, far too few for a total since the start.
  The loop that repeats a meter worked out its next time before the reading, so a slow reading was followed by another at once, and a few requests were divided by a millisecond.
- Several `bin/simulate` that started together built over one another. They now take a lock.
