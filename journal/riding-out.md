# Riding out an outage

## Problem

By the yearly score, bucket outages are 77% of all dark time, and one outage of an hour outweighs everything else. A longer lease only moves
the limit, since the 60 s deadline caps it at 20 s.

Serving past the lease breaks the one fact that every seal rests on: that a beat which has stood for its lease belongs to a box that has stopped.
So some other proof is needed, and there must be an answer for when it cannot be had.

## Options

| option | judgement |
|---|---|
| Serve on while every member agrees that the bucket is away, as Patroni does | Boxes cannot talk to each other, one dead box of 600 would end it, and a new box could still join and seal. |
| Ride on a quorum of witnesses, with two withdrawals as proof | Survives an edge's restart in mid-outage. But a site that dies with one of two edges would need an operator, and lost sites are commoner than restarts in an outage. |
| **Ride on all witnesses, with one withdrawal as proof** | Built. An operator is needed only when all of them are lost too. |
| Without proof, do not seal | The simplest by far: no marks on bindings. It breaks the 45 s and 60 s deadlines, and leaves the hostnames just as dark. |
| **Without proof, seal and rebind, and wake nothing** | Built. The departure carries the term, and each claim carries the owners that it waits for. |

### Who ends a ride

The first plan had a witness vouch only while it could not reach the bucket itself. That needs a second definition of "the bucket is back", with
its own grace, and an edge that got the bucket a minute before the boxes would have darkened the fleet for nothing, since nobody could seal.

Instead a witness never judges. A warden that is about to seal asks it to withdraw (`Revocation`), one short lease before the long lease ends. So there
is one grace, the warden's, and a box that alone has lost the bucket is sealed, with proof, no later than without ride-out.

### Hiccups

A withdrawal is for good, and in an outage no beat can name a new term. With a 1 s lease, any stall in an hour would have ended a box's ride. Three rules prevent that:

- A witness does not withdraw of its own accord while the bucket is away for it.
- All copies of an unsettled beat name the same term. That also took the witnesses out of `BeatWriter`.
- A ride resumes on fresh vouches, without the roster read that a lapse needs.

## The model

`models/quorum.pml` was written first, and holds in 202,035 states with three edges and 3.9 million with two terms. Each of its 11 safeguards has a
counterexample. The least obvious is `RIDING_ON_OLD_TERMS_UNTIL_A_READ`: where `If-Match` creates missing keys, a riding box can be sealed, have its
beat collected, and then beat again under a new term, while the roster waits on the old one.

## What the model did not find

| found by | fault | mended by |
|---|---|---|
| The first drill on real processes | After a 46 s outage, 411 of 600 hostnames moved. "My lease runs and my reads hang" had always meant a sick box, so every rider called itself unwell. The hour-long simulated incident had passed, because its one hostname happened to stay. | Asking whether the lease runs *on beats*. The incident now counts changes of state. |
| A campaign, one seed in thousands | A binding named only one owner to wait for. That was safe, by an argument about the order of epochs, and the checker did not accept it. | A list, which needs no argument. |
| Another, 3 seeds in 10,000 | An operator gave a hostname to another app while an unconfirmed box still served it under the old one. Orders took "its owner has left" for "has stopped". | Orders wait for unconfirmed owners, as heirs do. |
| A review by someone else | Two copies ran. A beat went back to an older version while its box rode; the warden revoked that version's term, which was long closed, and took the answer for proof. | A beat that went back proves nothing, like a lost one. |
| An outside audit, one request in 16,614 | A stall of 0.3 s made a box's vouches late. It resumed on its witnesses, one roster read before it ran on beats again, and in that moment refused a commit as if the bucket were away. The first guess, that the request budget had shed it, was wrong. | Refusing at once only when the last beat has run out. |

## Handovers that meet an outage

A ten-minute outage during rebalancing failed 1,952 of 1.24 million reads. Slots had closed for a handover, and could not store their release. A box
counts on the bucket for its beat's 20 s, so it went on closing slots for that long after the bucket had gone.

Until its release is sent, a slot can go back to serving: no heir can have claimed, and its apps wake as they do after sleeping. Afterwards it cannot,
since the write may have landed or may yet land. So the aim is to send no release into an outage, and to claim soon after each.

Simulated: 12 boxes, 120 slots and 100 requests a second. Six boxes are drained 2.5 s apart, and the bucket goes away 3 to 15 s after the first. Seeds 9001 to 9060 make 1,600 to 1,700 moves.

| each row adds to the last | slots dark a minute later | of those, released and unclaimed |
|---|---|---|
| Before | 890 | 160 |
| A slot closes only within 200 ms of an acknowledged beat, and asks for one if need be | 282 | 160 |
| So is its release sent, and it reopens after 2 s without one | 189 | 156 |
| Edges tell the heir of every release, and not only of those that requests wait for | 61 | 40 |

- The probe is a write because a store can fail writes alone, and a beat because one serves all of a box's slots. It costs a move up to two beats, and its
  held requests their latency, so it runs only with `ride-out=on`.
- A fixed 2 s would let a bucket that is only slow prevent a move for ever. Each try gets twice the time of the last.
- The rest is the floor of this design: a release, a read and a claim. Removing it needs an heir that claims while the owner still serves, and
  wakes on the owner's word through an edge. That makes edges part of every move, and was not built.

## What was left

All three were [closed in 0.6.0](restarting-witnesses.md).

- `recover` fences by waiting out a lease, which no longer fences a rider. Carrying unconfirmed boxes through it would be incomplete anyway, since an
  emptied bucket names no witnesses. So it asks for the operator's word.
- With three edges, every box has the same witnesses, and one edge's restart in an outage stops the whole fleet until the bucket is back.
- The campaign does not mix ride-out with damage, because its operator could not give that word truthfully.
