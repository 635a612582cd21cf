# Simulation: what it found

The models checked the lease, the roster and a binding apart, and no deadline. The simulator runs the shipped classes
together, with the deadlines.

## Choices

- **Pauses inside a task.** A pause between a check and its write needs a task stopped half way. Threads would cost
  determinism and speed. Instead the paused task runs the rest of the world beneath it on the stack, so one can be stopped at
  a time.
- **A few kinds of fault per seed,** in clusters, aimed at the warden, the last claimant or the last victim.
- **Each roster is decoded once per run,** through `Context.decoder`. Decoding was 45% of the CPU at 600 boxes.
- **Planted bugs steer the faults.** Four of the first 21 escaped their checker for 1,000 seeds. With `Plot`, which joins
  faults, with delays in one direction only, and with two of them given to the checker that speaks first, each was caught
  within 70 seeds.

## Bugs in the protocol

None broke safety. The first 1,000 seeds had 22 missed deadlines.

| what happened | cause | fix |
|---|---|---|
| No seal for minutes after the store's clock stepped back. | The stamp lay in the future. | `Silence` moves the stamp back with the clock. |
| Dead wardens went unnoticed while an operator added hostnames. | Any write of the roster counted as a pulse. | Only wardens' writes count. |
| With a 20 s lease, a death took over 45 s when the wardens died just before the seal. | Each new warden began its watch afresh. | `Logbook` hands the watch on; `Glance` starts one before a takeover. |
| A volunteer stood down after an outage, or after a restart, and waited out its own pulse. | It took its own write for another warden's. | `RosterFollower.isKeptHere`. |
| A member outlived its death by over 45 s in a crash loop. | Its successors remembered only four predecessors. | They remember all since the last one admitted, up to 32. |
| A box 6 s from the bucket beat for ever, never served, and kept its slots. | The roster read that ends a lapse always came too late. | It reports itself unwell, and restarts if it holds slots. |
| An heir that could beat but not read never claimed. | It did not know that it was the heir. | It reports itself unwell. |
| A lease that was raised delayed the seal of a beat that stated the old one. | The body was read only after the new lease. | It is read after 8 s of silence. |
| A live box was sealed after an outage, under a tight throttle. | The warden's own beats got through by luck. | Any throttling that it sees discounts the grace. |
| A lone survivor in a brown-out missed the 15 s after an outage. | Slow time counted for as little as throttled time. | It counts for 0.45, not 0.3. |

## What the design cannot promise

- Nobody seals a beat without watching it for a whole lease, or a step of the store's clock would be unsafe. So "15 s after
  the bucket's return" holds only for leases up to 8 s, a new agent with no live warden needs a lease of its own, and evicting
  a dead box starts its lease again.
- Serial deaths add up. With a 20 s lease, three heirs in a row that die or stall pass 60 s, and so can volunteers that each
  die before they have written the logbook. The checkers still fail such seeds.
- After data loss, `recover` has only the store's clock. If that has stepped back since the last recovery, the floor is too low.
- A box that shortens its lease, or names a witness, cannot take back the longer word that it gave a cut-off edge. The edge may
  forward to it after its seal, and its gate refuses.

## Runs

- Seeds 20,001 to 25,000 took 241 s on three cores. One missed the deadline after an outage, for a lone survivor with 20 s
  leases. Every counter but `BUCKET_REJECTED` was reached.
- Seeds 100,001 to 200,002 at 3304b94 had 15 failures. Two were new, and broke rule 5: on a store whose `If-Match` creates, a joiner
  that slept through its seal and collection was admitted again. It held nothing, so nothing was served twice. d82b59d makes it start anew.
- Seeds 100,001 to 200,000 at d82b59d had 14: ten missed the 45 s or the after-outage deadline, one the 60 s, and in three `recover` was still
  running. In the one of those that we traced, admitted beats kept reappearing, and each cost another wait. The eleven were not traced.
- Of four seeds at the reference size, one missed 60 s, after five losses of a pool in 55 s and a throttle.
- After 50,000 box names, at five a second, the bucket held the six live beats. One orphan took 62 s on the way.
