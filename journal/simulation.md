# Simulation: what it found

The models checked the lease, the roster and a binding apart, and no deadline. The simulator runs the shipped classes
together, with the deadlines.

## Choices

- **Pauses inside a task.** A pause between a check and its write needs a task stopped half way. Threads would cost
  determinism and speed. Instead the paused task runs the rest of the world beneath it on the stack, so one can be stopped at
  a time.
- **A few kinds of fault per seed,** in clusters, aimed at the warden, the last claimant or the last victim.
- **Each roster is decoded once per run,** through `Context.decoder`. Decoding was 45% of the CPU at 600 boxes.
- **Planted bugs steer the faults.** Four of the first 21 escaped their checker for 1,000 seeds. With `CombinedFault`, which joins
  faults, with delays in one direction only, and with two of them given to the checker that speaks first, each was caught
  within 70 seeds.

## Bugs in the protocol

The first 1,000 seeds had 22 missed deadlines, and no break of safety.

| what happened | cause | fix |
|---|---|---|
| No seal for minutes after the store's clock stepped back. | The stamp lay in the future. | `BeatAge` moves the stamp back with the clock. |
| Dead wardens went unnoticed while an operator added hostnames. | Any write of the roster counted as a pulse. | Only wardens' writes count. |
| With a 20 s lease, a death took over 45 s when the wardens died just before the seal. | Each new warden began its watch afresh. | `Logbook` hands the watch on; `Lookout` starts one before a takeover. |
| A volunteer stood down after an outage, or after a restart, and waited out its own pulse. | It took its own write for another warden's. | `RosterFollower.isKeptHere`. |
| A member outlived its death by over 45 s in a crash loop. | Its successors remembered only four predecessors. | They remember all since the last one admitted, up to 32. |
| A box 6 s from the bucket beat for ever, never served, and kept its slots. | The roster read that ends a lapse always came too late. | It reports itself unwell, and restarts if it holds slots. |
| An heir that could beat but not read never claimed. | It did not know that it was the heir. | It reports itself unwell. |
| A lease that was raised delayed the seal of a beat that stated the old one. | The body was read only after the new lease. | It is read after 8 s of silence. |
| A live box was sealed after an outage, under a tight throttle. | The warden's own beats got through by luck. | Any throttling that it sees discounts the grace. |
| A lone survivor in a brown-out missed the 15 s after an outage. | Slow time counted for as little as throttled time. | It counts for 0.45, not 0.3. |

### The last failures in 100,000 seeds

Fourteen failures in 100,000 seeds were too few to work on. A throwaway copy of `Trial` with 3 to 8 boxes, 16 to 30 faults and more 20 s
leases ran 280 seeds a second on ten cores, and failed 11 of 20,000. Running each scripted incident under many seeds showed which
tests passed by luck.

| what happened | cause | fix |
|---|---|---|
| **A live box was sealed while it served.** | Its clock had stood still in an earlier incarnation, so its beats dated themselves a minute early. Two steps of the store's clock cancelled out, and the warden believed it steady. | `RevisionClock` forgets everything when two reads show a jump. |
| A dead box returned to the roster. | Its first beat landed 190 s late, after 256 other deaths. | A beat that was sent over a lease ago admits nobody. |
| An orphan waited 63 s in overlapping deploys of 600 boxes. | Each reassignment of a slot lengthened the schedule of claims. | `MovePacer` plans for at most one move of every slot. |
| The fleet halted on a sound bucket. | An overtaken beat landed after its key was collected, on a store whose `If-Match` creates. Its box saw its number go back. | `SupersededBeats` remembers which numbers never landed. |
| A live box was sealed after an outage, under a tight throttle: 19 of 300 runs of one incident. | A warden earned its grace in the 2 s before `BucketHealth` calls it throttling. | Any throttling in the last 5 s counts, and none before: 0 of 300. |
| `recover` never ended. | Each stray beat cost another 22 s. If an old disk undid its halt, it barred new members for ever. | Two passes are enough, and it fails once its halt or a bar is undone. |
| An edge refused everything after a second `recover`. | With the store's clock behind, the new catalog was one version on, and looked like a rival history. | `recover` skips a version. |
| No seal while a warden pulsed. | It could write the roster, but not list, read or beat. | A stalled warden does not pulse. |
| No seal while wardens died in turn, or a crash looper led. | Each pulse put off the election by 8 s. | `Lookout` steps in on seeing a death left undone. |
| A survivor watched one beat for a lease again and again. | The watch died with the shift or the incarnation. After a step back of the store's clock, the logbook's entries did not count. | `Recollection` belongs to the agent, and both carry the age by the store's clock. |
| A survivor that woke after a step back waited 8 s. | The roster's stamp lay in the future, and so looked fresh. | It counts as old. |
| A survivor waited for its name, and sealed nobody. | Its dead twin or predecessor held the name, and a warden needed a beat to earn its grace. | It writes a `Probe` instead. |
| A box slept through the end of a throttle. | Joiners poll every 10 s under one. | One that is joining again polls every 4 s. |
| An heir never claimed. | It could beat, and had never heard of its admission. | Wardens mark it unwell after 12 s. |
| A joiner that had died long before was admitted. | Its successor's beat had the same signal as the old body that a warden held. | The body must be young, and read since the signal changed. |
| Evicting a dead box started its lease again, and `status` lost the cause. | The eviction is a new version of the beat, and the successor replaced the seal before a warden read it. | The eviction names the version that it barred. A joiner's beat carries the cause. |

Two wrong turns. Letting all 30 boxes of a small fleet step in doubled the false seals under a tight throttle, from 20 to 40 in 400 runs, so the
number is now bounded by the requests at stake. And holding a new agent to the 15 s failed 29 of 12,000 biased seeds, so it keeps its 45 s.

Three failures were put down to errors of `CommitsKept`, and two were: it took the end of a move for a second deletion, and expected a deleted
app's state in the name's new slot. The third was real. A dead owner had committed under an order to purge, and the checker was taught to excuse
that (8f71269). An independent review added the app again in between, and lost a confirmed commit. The excuse is gone, and such a commit is refused (063730a).

The reference seeds that ran for over 15 minutes were lone survivors, and no livelock: `OneServer` scanned all 16,384 slots after each step.
It now skips the steps that only served a read.

## What the design cannot promise

- A warden that cannot date a beat must watch it for a whole lease, or a step of the store's clock would be unsafe. For it, "15 s after
  the bucket's return" holds only for leases up to 8 s. A new agent with no live warden may need a lease of its own.
- Serial deaths add up. With a 20 s lease, three heirs in a row that die or stall can pass 60 s. So can wardens the 45 s: at 600 boxes, all but a few dozen died in a deploy, the volunteer was cut off 15 s into its watch, and the
  last box learnt of the seals a poll too late. The checkers still fail such seeds.
- After data loss, `recover` has only the store's clock. If that has stepped back since the last recovery, the floor is too low.

## Runs

- Seeds 20,001 to 25,000 took 241 s on three cores. One missed the deadline after an outage, for a lone survivor with 20 s
  leases. Every counter but `BUCKET_REJECTED` was reached.
- Seeds 100,001 to 200,002 at 3304b94 had 15 failures. Two were new, and broke rule 5: on a store whose `If-Match` creates, a joiner
  that slept through its seal and collection was admitted again. It held nothing, so nothing was served twice. d82b59d makes it start anew.
- Seeds 100,001 to 200,000 at d82b59d had 14: ten missed the 45 s or the after-outage deadline, one the 60 s, and in three `recover` was still
  running. Their causes are in the table above.
- Seeds 1 to 45,000 at 8f71269 had no failure, and reached every counter.
- Reference seeds 41 to 140 at 9f22df4 had three failures. Two are in the table above, and the third is the miss of the 45 s just described.
- Seeds 7,300,001 to 7,400,020 and 104 reference seeds at 7bde72d had no failure, and reached all 129 counters.
- At ba3b8eb, seed 8380482 of 100,000 failed `CommitsKept`. The disk was emptied, and a box slept through `recover` with its clock stopped. On a store
  whose `If-Match` creates, it wrote its binding again and confirmed a commit. The app was later added anew, in another slot.
  [Sleeping through a recovery](sleeping-through-recovery.md) has the fix.
- At ba3b8eb, reference seeds 8500063 and 8500079 of 102 missed the 45 s deadline in a brown-out after an outage. The roster was on time, by 10 s, and one
  box's polls were late. [Overload](overload.md#the-last-box-in-a-brown-out) has what narrowed the gap, and what is left of it.
- At 544416e, seed 9326896 of 100,000 missed the 45 s deadline: a lone survivor restarted, was cut off for 27 s, and had to watch a 20 s lease. 105 reference seeds passed.
  An agent that never had a roster cannot date a beat, so the checker asked too much. Its first replacement was rejected in review, because it passed a planted
  2.5 s delay at start. The allowance now needs under 0.75 s in touch, or 3 s after a cut.
- At 1d9d58f, seed 13016523 of 60,000 failed `CommitsKept`: see [the stamp was not enough](sleeping-through-recovery.md#the-stamp-was-not-enough).
- Seeds 17,000,001 to 17,100,000 at 004500b, and 18,000,001 to 18,100,000 at 0c702a7, had no failure. They reached every counter but `TOO_MANY_EDGES`, which has a test of its own.
- Reference seeds, in hundreds:

  | commit | first seed | failed | cause |
  |---|---|---|---|
  | c415e5e | 15200001 | 15200029, the 60 s deadline | Three deploys at once. [Exits now queue](mass-failover.md). |
  | 5852315 | The same | None | |
  | 004500b | 17200001 | 17200059, the 60 s deadline | [A 2 s lease in a brown-out](mass-failover.md#a-short-lease-in-a-brown-out), since mended |
  | 0c702a7 | 18200001 | 18200050, the 60 s deadline | A brown-out from before the first placement, on a store whose tags force a read before each claim. The fleet claimed 325 slots a second, and had claimed 99% at the deadline. Holding each heir to one claim under way, for the 45 s deadline's sake, probably costs the margin. Not mended. |
  | | | 18200099, the 45 s deadline | Every box was told to stop during a 47 s outage, which ended in a brown-out. One box had not learnt of a seal 11 s after it. Not traced further. |

- Of four seeds at the reference size, one missed 60 s, after five losses of a pool in 55 s and a throttle.
- After 50,000 box names, at five a second, the bucket held the six live beats. One orphan took 62 s on the way.
