# K96: a box has no witnesses while it is upgraded in place (open)

**Found by** [an outside record of volumes](../outside-record-of-volumes.md). With witnesses, a box that was lost within a second of an upgrade took 22 to 28 s to replace. The simulator gives 20.6 s.

**Cause.** An agent gives its witnesses up before it hands over (`Rest`), so that its successor need take over no term. Until that one has named new witnesses, only the beat's own lease
counts, and with witnesses that is 20 s. The 45 s and the 60 s hold.

**Not built: stating the usual 7.2 s meanwhile.** A death would then cost 13 s less, but a longer outage that began in the same moment would freeze the box's apps up to 13 s sooner.
In [the year of events](../../docs/performance.md#a-year), a box meets about 25 such outages for each half of a death.

**Built and undone: handing the term over** (fa1afab5). The agent named a term with twice the short lease, up to 5 s, and passed it on with its witnesses' last answers.
The model held, and in the simulator the box was replaced in under 3 s at 10 seeds of 12.

It lost because it broke upgrades that met no fault. An independent test (`witnessed-upgrades`) put a box with `witness-lease=1s` at a round trip of 250 ms from its three edges, on a loaded machine.
The guard froze the apps 0.7 to 1.0 s after the take-over, and a WebSocket was cut in 7 upgrades of 9. Boxes that gave their witnesses up cut none in 5.
The age of the last answers, the pause, the edges' new links and a first vouch all had to fit in a term that took no account of distance.
At 150 ms nothing froze, but in 3 upgrades of 4 the new agent gave its witnesses up anyway, since it counted requests for which it had no link yet as unanswered.
With the change undone, the script cut none in 5 upgrades.

**A fix** must size the term by the measured round trip, stand down when that is too long, and count no request that had no link. It must be tried with real processes: in the simulator, the undone build lapsed at no round trip from 150 to 1,000 ms.

**Test.** `aWitnessedBoxThatIsLostAsItIsUpgradedIsReplacedAsSoonAsAnyOther` in `KnownGapsTest`, expected to fail.
