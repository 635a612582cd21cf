# Choosing heirs by their traffic

## The problem

On 12 machines at 80% of the peak, [the busiest box inherited the second busiest app](bugs/busiest-box-inherits-a-busy-app.md), and [an heir was called slow for its orphans](bugs/heir-is-called-slow.md). When a pool was lost, an empty box got 44 of 135 orphans.

Owners dealt slots to standing heirs by the CPU of their starts, and knew nothing of an heir's load. The warden did know, and either obeyed them or chose a box that lacked the image.

## The design

| question | chosen | not chosen, and why |
|---|---|---|
| How does an owner learn its heirs' loads? | Each heir's answer carries its CPU, again whenever that changes by a tenth. An owner with a busy slot asks up to 24 more boxes each minute. | Reading their beats would cost the bucket a request for each pair of boxes. |
| How do owner and warden agree? | Both ask one `CpuPlan`: by how many tenths would the slot overload the box, and when would its starts end? | A rule in the warden alone passes the standing heir over, and wastes its image. |
| What keeps orphans off a full core? | Starts count only on what serving leaves of 85% of the cores, and on a twentieth at least. It was a fifth. | Barring every box over 85% would pile a whole death on the one box that is under. |
| Memory or CPU first? | CPU, for a slot that would overload the box. Memory for the rest. | Quiet apps can give way in memory, but an overloaded core fails everybody's visitors. |
| When does a slot change its standing heir? | When its overload falls, or its start would end 15% and half a second sooner. | Without the 15%, a load that wanders would send images to and fro. |

The options in the last column were not built.

## What each change gains

All of this is simulated, by `PeakFleet`. Twelve boxes of one core have 360 containers, which fill 60% of the memory and start in 0.3 to 7 s, half of it CPU. The busiest has a fifth of the traffic, and needs 0.8 of a core.
The boxes of the second busiest app, the busiest and the third die in turn, and then one at random. Each comes back empty. Each row is 32 deaths, on eight seeds that were not used while the rules were chosen.

The **limit** is 7.5 s for the lease and the claim. If it is longer, it is a second of notice plus the longest start, or plus all the starts on what serving leaves of all survivors' cores.

| | last orphan over the limit: median; most; deaths over 2 | heir lacked the image | heirs given more than a core of serving | bystanders' requests over 2 s | moves |
|---|---|---|---|---|---|
| Before | 1.49; 2.25; 4 | 5.2% | 5 | 10,129 | 1,693 |
| Heirs by traffic alone | 1.40; 2.59; 3 | 1.5% | 1 | 7,087 | 1,818 |
| [Relieving a saturated box](bugs/saturated-box-is-never-relieved.md) alone | 1.40; 2.12; 3 | 4.9% | 1 | 938 | 2,212 |
| **Both** | **1.29; 2.20; 3** | **1.5%** | **0** | **434** | 2,281 |

No bystander's request failed in any row, since a simulated box has no limit on open requests. So the slow ones stand in for them. Dark time at p99 was 14.4 to 15.0 s in every row. The moves include those before the first death.

A pool is lost at 40% of the peak, and its apps fill 83% of the survivors' memory. Each cell is eight seeds.

| | last orphan over the limit: median; most | heir lacked the image | with an empty survivor: the same | |
|---|---|---|---|---|
| Before | 1.58; 1.68 | 9.8% | 1.57; 1.97 | 19.1% |
| After | 1.54; 1.88 | 9.1% | 1.57; 1.82 | 16.7% |

**So a lost pool gained nothing.** Where the apps fit, [the rule against piles](many-deaths.md) already bounded an heir's starts: the empty box got 15 to 28 of 103 to 132 orphans in the runs that were looked at. Where they do not fit, it has the only memory, and any other choice only makes apps give way first.

## Wrong guesses

- **The choice of heirs would be most of it.** The larger gain came from two bugs that kept a saturated box from ever being relieved. The first trials of the new dealing had a longer tail than the old, and a trace of the busiest box showed why.
- **Heirs idle between starts in a lost pool.** Four orphans at a time on a core gave 1.80 times the limit, against 1.82. The cores were over 95% busy, much of it with the trial's own probes, which are now one for each orphan.
- **A box has for starts all that its apps leave.** On 30 machines, a box whose agent and apps took 79% of its core gave a start 1.6%. The keeper, the guard, the kernel and steal had the rest. Counting on 85% made no difference in the simulator.

## On 30 machines

One run had the new dealing and the first of the two fixes of relief, but neither the second nor the 85%. It had many other changes too. At 3,295 requests a second, dark time at p99 was 35.6 s against 36.3 s in 0.7.0, and bystanders lost 15,840 requests against 19,697.
Four fifths of those were the busiest app's. **That misses the target.** Its box still got orphans, of which four were back only after 24 to 41 s. No run on real machines has had the last two changes.

## What stands in the way

- **A relieved box has the free memory.** Once the others are full, orphans go there though its core is. In that fleet's lost pool, the apps needed more memory than was left, and the busiest app's box got 23 of 328. In the simulator it gets the apps of 1,000 MiB, which then take 18 to 20 s.
- **Placement sees only what apps use.** One of the slowest real heirs lost 24% of its core to steal. Heirs could report their idle time instead.
- **Heirs are in other pools.** One death in twelve boxes has eight heirs, and the limit counts eleven.
- **Memory and starts are packed one after the other.** In a lost pool the fullest heir has 1.2 times its share of the starts, since an heir with a large app runs out of memory after a few quick ones. Giving it the slow, small ones would cost more fetches, and was not built.
