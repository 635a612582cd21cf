# X3: a first heir's commits go with its forgotten claim

**Found by** the author of [first heirs](../only-the-claim.md), as a cost of that design. It is a limit.

**How it shows.** A dead owner's first heir claims a slot, confirms a commit, and dies before a beat of its own lands. Every edge loses its memory, and the store takes the binding back to the dead owner's. The next heir serves without the commit.

**Why no rule can prevent that.** Take two histories. In one the first heir dies just before its claim. In the other it makes any writes that a rule may ask for, confirms the commit and dies, and the store forgets those writes.
The bucket and all living nodes are the same in both. The slot must be served within 60 s in the first, so it is served in the second.

**What a rule could do** is to make the store forget more. If commits waited for a beat that tells of the claim, as in 0.6.1, the fault above would halt the fleet. That was not built, since it would end no loss:
the same dead heir still loses the same commit to a smaller fault, in which the store forgets only the commit and keeps the claim. That is [G18](G18-heir-serves-a-binding-that-went-back.md), where waiting for a beat after each commit was built and undone.
So in both designs a box's commits since its last stored beat are at risk, and no others. The wait would cost a beat for each heir in a failover, where first heirs took the throttled requests of a lost site from 1,201 to 11.

**Test.** `FirstHeirTest.itsCommitsOutlastAForgottenClaimThoughNoBeatOrEdgeCanTellOfThem`, which is expected to fail.
