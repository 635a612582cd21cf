# K23: deaths are known over 15 s after an outage that ends in a brown-out (open)

**Found by** the simulator's campaign at the reference size, seed 73500216. All figures are simulated, at 600 boxes.

**How it shows.** A third or more of the boxes die in an outage, which ends in a brown-out that also fails a tenth of the calls. It is no matter of a few survivors only: it was worst with 200 to 400.

| survivors | known to all, before | now | now, if no call fails |
|---|---|---|---|
| 1 to 30 | 14.3 to 18.5 s | 12.0 to 16.5 | 11.5 to 13.0 |
| 60 to 400 | 16.3 to 28.3 | 18.3 to 23.3 | 10.3 to 16.5 |

Each range is one draw for each of eight, or four, sizes. Draws of one size differ by up to 8 s, so the second row shows no gain.

**Mended.**
- A warden's 256 calls at once were mostly refused. The writer of the mark paces them (`CallPacer`), and the others hold back.
- The retries of a burst are sent together, and counted as a run of failures, so the grace stood still for 3 s. On a slow bucket that does not throttle, attempts count as they end (`Attempts`).
- Stand-ins took the roster from each other, and up to 267 listed at once. See [K20](K20-third-of-3000-boxes.md).
- A stand-in did not know the mark for its own while its next write was on the way. It slowed its seals to a fifth, or went off duty, and in one trace nobody worked for 2 s and then 109 boxes did.
  Over 20 draws with 1 to 400 survivors, the mean fell from 17.8 to 15.7 s and the worst from 26.8 to 20.0 s. Seven draws keep the 15 s. `StandInTest` shows it.

**Why it stays open.** A lone survivor takes over after 7 s, and its grace ends at 10. Failures then give 600 seals three rounds, and the roster and each poll one more: 14 to 16 s.
With 400 survivors, their beats and close polls take over half of the bucket. The seals meet throttles, which slow the grace, as they must if live boxes are to be spared.

**Tried, and not kept.** None of these was committed.

| option | result |
|---|---|
| Count attempts as they end under a throttle too | 14 to 21 s at 400, but live boxes were sealed in a tight throttle, in 3 draws of 10. |
| Others than the mark's writer wait 3 s | One member stayed until 17 s, when that writer went off duty. |
| Count the read in the period of close polls | More throttling: up to 23 s at 400. |
| Pace a warden from its first slow answer on | The same traces. |
| Stretch leases while the mark names many | No gain at 400, and up to 27 s at 100. |

**Left to try.** Overlap listings, since two that fail in a row hold up every seal. The form in which joins and moves overload the brown-out was not scripted.

**Seen again** at seed 1075000009 of the reference size, at 1e57c13a, with one death. A rolling deploy of all 600 boxes runs under a throttle of 725 requests a second, which then eases to 1,143. Over a hundred boxes go on warden duty.
A box that was cut off was sealed 35 s after its last beat, and left the roster a second later. One box still listed it at 44.8 s, which was 25 s after the throttle eased. Why the seal and that box's read were late was not traced.

**Test.** `aFewSurvivorsSealSixHundredBoxesSoonAfterAnOutageEndsInABrownOut` in `KnownGapsTest`, expected to fail.

**With 100 to 400 survivors** it is nearer, and still open: see [seals first](../seals-first.md).

**A lone survivor** now takes 12.5 to 13.9 s, over twelve seeds: see [the seal rule](../one-seal-rule.md).

**A near relation,** at seed 294 of a29e8b16. Every box loses power, and restarts with an address that is two moves old. An outage follows, and ends in a brown-out. The dead leave the roster 16.4 s after the return:
1.5 s to the first answer, 2.1 s to follow the moves, 1.7 s to the first listing, a lease of watching, and 3.3 s for seals and a roster that operators keep writing.
These agents started into a fleet with no live warden, so they have 45 s from first reaching the bucket. `DeathKnownIn45` counted those from 1.5 s before the outage, in which they could reach only the old address.
It now passes over a spell of under 2 s at a former address, if no request reached the cluster's own bucket in it. An independent review asked for that last condition. The product is unchanged.
