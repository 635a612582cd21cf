# Coming back from a power cut

**Problem.** When every box lost power, 99% of the hostnames were served over 35 s after the agents returned. Nobody had watched the old beats, so a lease went by.
Each seal then looked overdue, and most of the fleet stood in as wardens. The first boxes that the edges reached were given every orphan. The target is 12 s.

## What proves that a predecessor has stopped

| evidence | what defeats it |
|---|---|
| The disk is from an earlier boot | A cloned disk, beside its original |
| And the hardware id is the same | Clones keep theirs on some hypervisors, cheap boards share one, and containers have their host's. |
| And the stamp is older than the lease | One such clone, and a step of the store's clock. A balancer whose `Date` runs ahead is such a step for good. |
| Watch the beat for a lease | Nothing, but it takes the lease. It is the fallback. |
| **The disk already had that very beat, and this boot is a lease old** | Built |

The last one does not ask whether the predecessor is gone. A box notes each beat that has landed in `last-beat.json`. An entry from another boot was written before this one began, so the time since the boot
is a watch of that version, on one clock. A clone that boots from a copy gets the same proof, and it is true there too: if the original has beaten since, the entry names another beat. Within one boot, the entry's own time counts.
The seal is then a warden's: conditional on that version, and with the store's stamps in agreement.

| case | what holds |
|---|---|
| A disk is attached to a machine that has run for long | The hardware id differs, so it watches. With the same id, the file's `ctime` and the stamps must both be wrong too. [The promises](../docs/promises.md#of-the-boxes) state that assumption. |
| A container has a boot id of its own, and its host's clock | The boot counts from process 1. A time namespace is another boot. |
| A suspended machine, or a snapshot of the memory | A clock that stood still only waits longer. The original's lease is as for any seal. |
| The original may be riding | Left to the wardens, who ask its witnesses. |
| The store has put the beat back | Left to the wardens, if the logbook or the mark knows of a later one. |

`reboot.pml` came first, and each of its eight safeguards has a counterexample. `ClonedBoxTest` failed without each of five in the code. The campaigns have blackouts and clones.

**Costs.** A box that knows its hardware id, which takes root, syncs one sector for each beat. About 5% of the boxes lose power between a beat and its entry, and watch. Noting a beat as it is sent would spare them, but a beat that lands late could then be sealed young.
A predecessor gets no grace, so a clone that starts in an outage can seal an original whose lease has lapsed.

## What each change gains

Simulated, with a fifth of the reference fleet, its slots and its throttle; two seeds. The cut lasts 30 s, kernels have run for 10 s when their agents start, and those start within 2 s. Every slot has a visitor. Times count from the last start.
All rows have routes that need no catalog (64ccde7d), and none has the later changes to claims.

| | 99% served, s | requests | boxes on warden duty | slots back on their box |
|---|---|---|---|---|
| None of the changes | 24.5, 29.3 | 22,316, 28,807 | 119, 120 | 3% |
| **All** | 11.3, 11.9 | 8,714, 9,008 | 6, 6 | 98%, 97% |
| But no seal of the predecessor, as with an empty disk | 18.6, 18.1 | 11,885, 11,003 | 9, 6 | 3%, 0% |
| But a box that replaces a serving one at the same address is untried | 15.5, 15.3 | 10,324, 9,870 | 6, 4 | 40%, 28% |
| But an agent steps in for seals within its first lease | 12.0, 11.6 | 9,919, 9,325 | 16, 16 | 100%, 98% |
| But members that fell silent before their warden started get standbys | 11.4, 11.6 | 8,669, 8,969 | 6, 6 | 94%, 100% |
| But a successor is not named as its predecessor's heir | 11.4, 11.8 | 8,757, 9,076 | 6, 6 | 96%, 96% |
| All, with agents that start as their kernels do | 17.0, 19.3 | 10,979, 10,659 | 30, 11 | 76%, 85% |
| The same, with those standbys | 19.0, 17.8 | 10,193, 10,360 | 7, 4 | 70%, 57% |

The rule on standbys gains no time with the demo app. It stays because without it the first three boxes to return stood by for 1,585 of 1,638 slots, and with containers they would start those early.

With all 600 boxes two seeds took **10.8 and 11.2 s**, and 39,959 and 42,269 requests, with four wardens. The second had the later changes to claims. 92% and 65% of the slots came home; why so few is not traced. `PowerCutTest` bounds the time, the requests and the wardens. Without the changes its fifth takes 35.9 s.
At a fifth, the edges' losing power too gave 11.6 s, and a tenth of the boxes' staying away 10.8 s.

**What is left.** The throttle: a slot takes two requests and a box about eight, and a fifth of all are refused. A box with no hardware id, or a kernel that is under a lease old, waits for the rest of that lease. It could read its bindings meanwhile.
With witnesses the lease is 20 s, and a fifth took 20.0 s. Under `ride-out` no box seals its predecessor.

## Wrong guesses

- **No waiting agent is ever a warden.** Then the boxes that stay away are watched only after a first lease, and two of 20 s break the 45 s. So one agent still steps in for a late mark. Only stepping in for late *seals* waits, since nobody could make them yet.
- **The hash brings slots home by itself.** With the demo app it mostly does: 76% and 73% at full size, without the rule that names the successor. With 30 boxes of containers it brought 61% and 73%, against 91% and 78%.
  Those took 8.6 and 9.9 s without it, and 8.7 and 13.2 with it, so it is kept for the images and volumes on each disk, and no time is claimed for it.
- **A restarted warden keeps its rank,** and **the long dead do not count towards a rank.** Neither moved the first admission.
