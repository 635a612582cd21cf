# Starting orphans while the lease runs out

## The problem

A trace of 160 orphans showed a median of 8.6 s from the fault to the answer, beside the app's own start of 0.3 to 7 s. The seal alone came up to 7.8 s after the fault, and the slowest
tenth then waited 4.8 s for the heir's one core. That core had been idle for the whole lease.

A prototype started each app as soon as its standby had the image, and held its first state call. It cut the median dark time from 10.0 to 7.3 s. But it had no isolation: its second copy could write to
a database while the first still ran.

## What holds an early run

| way out | what holds it | if agent or guard dies or stalls |
|---|---|---|
| Packets and lookups | The container has no next hop, so its kernel queues them. Behind that, the router drops all from its link. | They stay queued, and go with the link. |
| State calls | The agent has no tenure for its token, and leaves the call unanswered. | Nobody answers. |
| Output | The guard does not read on, so the pipe fills. | It is never logged. |
| Files | The keeper [holds its volume](early-runs-tested.md), and saves nothing. | The same |
| Visitors | It belongs to no `App`. | The same |

**Packets.** Dropping them was there already. But an app would then wait for its next try, which for a lookup may take 5 s. These were weighed by reasoning, and only the last was built:

| option | why not |
|---|---|
| Freeze the run at its first packet, and push its sockets at the thaw | No push repeats a datagram, and work that does not need the answer would stop too. |
| `NFQUEUE`, as volumes use | It needs a process that listens, and rules in every sandbox. |
| A `plug` queueing discipline | The kernel here lacks it. |
| An unresolved neighbour | Chosen. It costs one netlink message each way, and needs no rule, so a flush cannot open it. The kernel holds 208 KiB, and then drops the oldest. |

Those packets have already passed the filter that stops a run's sockets when the lease ends. So an order to open the link that reached the guard in a lapse would have let them out, though the run was
frozen. The guard ends the run instead. `early.pml` shows that interleaving without `A_LOOK_AT_THE_LEASE`.

**Giving up.** An app that exits is easy. The dangerous one times out, and goes on without its database or with an empty state. So a run is never adopted if it has hung up on a state call, or if a socket that was
waiting is gone. The guard lists those sockets every 200 ms, and once more as it opens the link. The agent waits for the guard's word before it sends a visitor, or a run that had just given up would take a request with it.
An app that retries in a loop is started afresh too, which costs only the gain. One that gives up and keeps its socket cannot be seen, and has `early-start=off`.

## Where it sits

[The plan](app-phases-and-jobs.md#the-state-machine) was one more phase of `App`. But an `App` is one app under one tenure, and an early run has none. A stand-in tenure would have had to refuse some twenty calls.
So `EarlyRuns` keeps them apart, and an app adopts one at the step at which it would have queued for a start. All that holds a start back, such as an untold claim, a rider, a suspect's turn or a volume's opening, then holds the adoption back with no code of its own.

The prototype gave the generation by header. Now the standby works out the generation that its claim will have, and a run with another is started afresh.

## Harmful apps

A standby that dies of an early run has not claimed the slot, so its death is in no [chain](harmful-apps.md) of that app's. It even counts as another box's death, which makes the chain look like chance.
Each death would then have cost two boxes, and been harder to blame.

The first idea was to start early only on a slot's first standby. That bounds one failover, but not the next. The rule now is that the app must have run on the dead box for a whole lease, which is longer than it can wait here.
So an app that harms sooner never starts early, and one that harms later is adopted first. The price is that an app which woke or moved in the last 7 s starts only after the claim. Under a lease of 4 s, a fresh seed then lost two standbys to an app that harms after 1 to 5 s. So the app must also have outlived a suspect's shortest turn, which is 6 s.
An app whose time to harm varies around that limit can still cost a standby now and then. The rule on the first standby stays, for harm that the waiting itself causes.

## What it gains

`bin/simulate load` has 900 containers on 30 boxes of one core. These are seconds of dark time, summed over hostnames, for one seed with only `EarlyRuns.BY_DEFAULT` changed. They are a model's figures, and half of its apps wait for their state only at the end of their start, while the rest need none.

| fault | off | on |
|---|---|---|
| One box, with 33 orphans | 239 | 171 |
| A pool, with about 300 | 4,127 | 3,480 |

A lost pool gains less, since each heir has more CPU to spend on starts than a lease has seconds.

## What went wrong

- A run that had given way for want of memory got its second try at once, and took the room again. No early run now starts while an app is owed room.
- What a lost run had written stayed in the loaded volume, and the opening would have saved it. The volume is now dropped with the run, and loaded again.
- Measuring a run's memory came to ask its tenure, which an early run lacks. The exception ended the start queue's timer, and no orphan started. NullAway would have refused it, but had not been run after a merge.
- A bug that adopts a run of any version was planted, and several hundred seeds did not find it: a changed binding replaces the notice first. `EarlyRunsTest` and the model hold that check.

## Checkers that changed

| checker | before | now |
|---|---|---|
| The audit's `one_copy_runs` | A run counted from its first instruction. | A container first sends a packet and a state call, and counts from the first answer to either. Its predecessor still counts until its last instruction. |
| `Copies`, for `ContainerFaultsIT` and `CutOffGuardIT` | The same | The test connects from inside each container, which counts from the last moment at which that was still waiting. One that never got out does not count. |
| The simulator's | They saw a run from its start. | They see it from its adoption, and take the kernel's seal for granted. `EarlyRunsHold` is new. |
| `StartsKillNothing` | It excused a start whose size the box could not know. | That includes an early one. |

## Not done

A planned move could hide its start in the same way. The owner would have to wait until the taker's run is ready, and an app with a volume would lose that run to its owner's last save.
