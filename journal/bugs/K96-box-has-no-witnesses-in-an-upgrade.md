# K96: a box has no witnesses while it is upgraded in place (open)

**Found by** [an outside record of volumes](../outside-record-of-volumes.md). With witnesses, a box that was lost within a second of an upgrade took 22 to 28 s to replace. The simulator gives 20.6 s.

**Cause.** An agent gives its witnesses up before it hands over (`Rest`), so that its successor need take over no term. Until that one has named new witnesses, only the beat's own lease
counts, and with witnesses that is 20 s. The 45 s and the 60 s hold.

**Not built: stating the usual 7.2 s meanwhile.** A death would then cost 13 s less, but a longer outage that began in the same moment would freeze the box's apps up to 13 s sooner.
In [the year of events](../../docs/performance.md#a-year), a box meets about 25 such outages for each half of a death.

**The fix** is to hand the term over too, with a lease long enough for the pause. That changes the witnessed lease, and needs a model first.

**Test.** `aWitnessedBoxThatIsLostAsItIsUpgradedIsReplacedAsSoonAsAnyOther` in `KnownGapsTest`, expected to fail.
