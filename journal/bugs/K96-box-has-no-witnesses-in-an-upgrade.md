# K96: a box has no witnesses while it is upgraded in place (fixed in format 5)

**Found by** [an outside record of volumes](../outside-record-of-volumes.md). With witnesses, a box that was lost within a second of an upgrade took 22 to 28 s to replace. The simulator gives 20.6 s.

**Cause.** An agent gave its witnesses up before it hands over (`Rest`), so that its successor need take over no term. Until that one has named new witnesses, only the beat's own lease
counts, and with witnesses that is 20 s. The 45 s and the 60 s hold.

**Not built: stating the usual 7.2 s meanwhile.** A death would then cost 13 s less, but a longer outage that began in the same moment would freeze the box's apps up to 13 s sooner.
In [the year of events](../../docs/performance.md#a-year), a box meets about 25 such outages for each half of a death.

**Fix.** The agent first names a term with twice the short lease, up to 5 s, and hands that over with its witnesses' last answers (`Vouching`). The next agent obeys it, can ride on it, and then names a usual one.
It still gives its witnesses up if one of them is lost or has changed seats just then, and before format 5, where the next agent may be of a release that would ignore the term.

In `upgrade.pml` a sealed box never serves, in 45,509 states, and one does without `INHERITING_THE_TERM`. In the simulator, with a short lease of 1 s, the box is replaced in under 3 s at 10 seeds of 12.
In the one traced of the other two it died as a beat landed of which no witness had heard, which costs any box up to a second more.

**Cost.** A hand-over may stand still for half of what the lease has left. That was about 2.3 s, and is now about 1.7 s by default, or 0.8 s with `witness-lease=1s`. These are reckoned, not measured.
A box that then stalls for the whole of the longer term is sealed, as any witnessed box is after one short lease. Before, it was only frozen.

**Tests.** `aWitnessedBoxThatIsLostAsItIsUpgradedIsReplacedAsSoonAsAnyOther` in `KnownGapsTest` failed before. `UpgradeInPlaceTest` has an outage, and a box that is cut off, at the moment of the hand-over.
