# X21: an edge's stall made every witnessed box beat, and a lost site sealed healthy ones

**Found by** [drills of a lost site on many machines](../where-the-time-goes.md#the-witnessed-site), with `witness-lease=1s`.

**How it showed.** With an edge short of CPU, 400 survivors wrote 1,900 beats in two seconds, and the store throttled 1,700 calls. In another run five healthy boxes were sealed.
The simulator shows the first at the reference size, if an edge pauses for 0.4 s as the claims begin. It shows the second if heirs pause for 1.3 s. The real five left no trace of why they fell silent, so that they stalled is a guess.

**Cause of the beats.** With one edge lost, a box needs both others, and each of four things then made it beat out of turn:

1. A request counted as unanswered from the moment it was sent. So the box felt forsaken a period before it gave the term up, and meanwhile beat every 100 ms to name that same term.
2. A late vouch called for a longer lease, and a longer lease for a beat at once, even when only the edge had stalled.
3. Having dropped the term, it beat again to end its ride.
4. It then beat to name a term of the one edge that was left, since it avoided the other for 3 s.

**Cause of the seals.** A second's silence was a death even for a box that had just been given a lost site's work.

**Fix.** A request counts once its period is over (`OpenTerm`). A box beats out of turn only if it would otherwise stop, or if it has stalled itself, which it knows by all its vouches being late (`Vouching`).
The rest waits for its turn, and a stalled edge is taken back as soon as it vouches (`WitnessChooser`). For 20 s after a pool is lost, a witness gives the other pools' boxes 3.5 s (`LostPools`).
The models are as they were: they already let a box beat and drop terms at any time, and a witness withdraw however late.

**Tried.** At first a stalled edge was still avoided. After a blip of the whole network that left boxes without witnesses, and `WitnessQuorumTest` failed. The needless beat of the first point had been hiding that.

**Cost.** A box that has given its witnesses up has none until its next beat, for up to 4.2 s, and takes 20 s to replace if it dies then. A box that dies within 20 s of another pool takes 3.5 s, where it took one.
[The figures](../under-strain.md#an-edge-that-stalls).

**Test.** `StallInALostSiteTest`.
