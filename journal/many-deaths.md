# A fleet that loses a box every 15 s

## The problem

[Over 40 deaths the container fleet decayed](many-machines-0.7.0.md#the-container-fleet). The logs of that run, and of one at dcc51123 on VMs that lost under 1% to steal, say how.

| | with steal | without |
|---|---|---|
| Orphans; over their target | 1,393; 38% | 1,387; 19% |
| Their heir lacked the image | 496 | 217 |
| Of those, a box that had it was passed over, with 85% of its memory or more in use | 420 | 140 |
| Over their target, where the heir's starts took 1 to 2 s of CPU in all; 5 to 6 s | 14%; 66% | 4%; 53% |

With steal, a dead box's successor had its first app 32 s after the death at the median, and its 25th after 146 s. Three in ten first served a probation, since the drill had killed that name before.
So the rest fill up, refuse to be heirs, and leave the orphans to a few boxes, some of them cold.

## The experiment

The simulator had shown none of this, since its fetches took no CPU. Commit 20031698 gave it shared layers, the fleet's mix of apps, and a switch for each idea: 30 boxes, 900 apps and 40 deaths.
With apps of 37 to 97 MiB it decayed as the real fleet did: 65% of the heirs had the image, and the p99 rose to 39 s. The table has apps that are 4 MiB smaller, and the same victims in each row. Each cell gives seeds 7, 2 and 3.

| | over their target, % | dark p99, s | moves a minute |
|---|---|---|---|
| Before | 7.4; 11.4; 12.9 | 14.9; 16.2; 15.5 | 59; 63; 60 |
| No pile | 8.3; 11.1; 9.5 | 15.3; 15.3; 14.8 | 55; 62; 53 |
| and evening out | 8.0; 9.4; 6.6 | 15.1; 17.0; 13.4 | 51; 59; 56 |
| No pile, and refilling | 6.4; 10.5; 7.7 | 12.9; 14.2; 12.9 | 82; 95; 87 |
| **All three, and less for a box that is filling** | **4.5; 8.0; 7.1** | **11.6; 13.3; 13.7** | 78; 89; 81 |

- **No pile.** An owner deals all its slots to the few heirs that do not refuse them, and placement obeyed. It now passes a standing heir over once its starts would end 4 s after both another box's and the fleet's even share.
  The second condition keeps a lost site, in which every heir has a queue, from needing the registry.
  It matters only once most boxes are full. With the larger apps and seed 7, a first version cut the longest dark time from 47 to 32 s, though more orphans missed their target: 27% against 20%, with other victims.
- **Evening out.** An owner moved a slot to a better heir only while every slot's heir was ready. With an app of 1,000 MiB that all refuse, that was never.
- **Refilling.** Each orphan earns the balancer a restart. It moves the apps that start soonest, up to three a step. And it plans no move from a box that is starting orphans: such a move was never made, but held its taker's place for as long as that lasted.
- **Less for a box that is filling.** Its core is busy with those moves, and it may lack the bases. So it counts as having been dealt 1.5 s already. This replaces the rule that new slots go to heirs that are ready for others.

Visitors lose no more to the extra moves, since those are shorter: requests for apps that were not orphans waited 4,000 to 4,700 s in all, in every row.

## On 34 VMs

Each is one run of 40 deaths, with the same seed. The boxes lost 2% or less to steal, and no bystander's request failed.

| | dcc51123 | a292c0b8, with all of these rules |
|---|---|---|
| Dark p50; p90; **p99** | 7.53; 11.45; **16.60** | 7.47; 10.02; **16.86** |
| Over their target | 18.8% | 10.6% |
| The same, for each ten deaths | 9, 8, 31, 28% | 7, 10, 11, 15% |
| Their heir lacked the image | 217 of 1,387 | 133 of 1,322 |
| Moves a minute | 57 | 82 |
| Over their target, on an heir that had itself died 30 to 90 s before | 27 of 105 | **54 of 87** |

**So most of the decay is gone, and the p99 is no better.** The faster refill made a filling box a worse heir, which the simulator had understated.

## What lost

These are with seed 7, where the kept rules gave 4.5%. Seeds differ by more than any of them does.

| option | over their target | |
|---|---|---|
| Move whatever is least used, not what starts soonest | 7.0% | It made 66 moves a minute, and visitors waited 5,400 s. |
| A box that is filling is an heir only as a last resort | 6.6% | |
| Moves go on while their taker starts orphans, and its fetches give way | 5.1% | |
| Heirs refuse at 95% of their memory, and lose the slot after 2 s | 5.1% | Seeds 2 and 3 gave 6.6 and 5.8%, so it may gain a little. |
| An heir that has refused one slot is avoided for the owner's others, and loses it after 2 s | 6.4% | Seeds 2 and 3 gave 8.8 and 6.6%. With refusals at 95% too: 8.1, 11.5 and 9.0%. Real owners did go from one full heir to the next, but sparing those leaves fewer cores. |
| Let deaths refill an empty box, by dealing it more | Not built | A core hides about three starts in a lease, and two deaths in three are in other pools. That is 8 apps a minute. |
| Start the longest first, not the busiest for each second of CPU | Not built | A model of one core, on the real orphans of the run without steal, gave 12 to 18% against 11%. |
| Fetch a cold heir's images one after another | Not built | It would shorten the mean wait, and not the longest. About 3% of the orphans still meet a box in its first minute. |

**The wrong guess was that the budget of restarts was the limit.** With the first version of the faster refill, moves rose only from 59 to 69 a minute. A trace showed empty boxes waiting on one giver, step after step.

## A starved box

| | cause | now |
|---|---|---|
| Agents exited, since their guards had "stopped answering" | Three seconds of silence counted as death, even while the guard waited for a core or a lock of the kernel's. All its apps then started elsewhere. | While one of its threads is runnable or in uninterruptible sleep, silence counts a twentieth. Its timer still kills the apps as the lease ends, and the guard is then replaced. |
| A pause of 2 s made a box hand all its apps over | It read an edge's complaint just before that edge answered its latest ping. | While edges speak, it judges only at the end of a round of pings. A box that refuses new connections so learns of it up to 0.4 s later. |

That the guards in the full fleet were starved is an inference from [their stacks](kernel-locks.md). `GuardLinkTest` shows the rule, and no full fleet on one VM has run since.

## What stands in the way

- **Heirs that are being filled** have 7% of the orphans, and nearly two fifths of the misses. A moved app's start weighs 20 beside an orphan's 25, and planned fetches go on meanwhile. Some also lack a base: Java's took 11 to 19 s there.
  The next step is for all planned work on a box to stop while it has orphans. That was tried only in the simulator, and only for fetches.
- **One core for each heir.** About 33 orphans need 40 s of CPU from at most 20 boxes, and the window is under 8 s. In the run without steal, the agent, keeper and guard took 24% of an heir's core meanwhile, and the starts 36%.
  In that model, 8% more of the core cut the misses from 11 to 9%. A profile of five agents showed no single cost worth removing.
- **[Young runs](bugs/young-run-does-not-start-early.md) do not start early.** About 5% of the simulated orphans had no early run, and half of those missed their target.
- **An heir that dies.** With a death every 15 s, some orphans lose their heir before they are back, and wait out a second lease. Four of 1,387 did.
- **The peak.** Nothing here gives a full core more room, so [those figures](kernel-locks.md#at-the-peak) stand.
