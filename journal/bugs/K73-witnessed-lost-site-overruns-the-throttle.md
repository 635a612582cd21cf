# K73: with witnesses, a lost site overruns the throttle (fixed)

**How it showed.** In [a run with 1,000 boxes](../many-machines-0.6.0.md), the bucket got 5,064 requests a second against its 3,000. The last slots came back later than by default, and apps that commit as they start failed.

**Cause.** Witnesses have a whole site sealed at once, so the seals, the standbys' reads and the claims all came together. Each heir took too large a share, and the wardens were not paced.

**Fix.** [One pace, and copies of bindings](../one-pace.md).

**Test.** `aLostSiteIsReplacedWithinTheBudgetThoughWitnessesSealItAtOnce` in `FailoverCostTest`, at a tenth of the size. It shows the refusals, not the failed starts.
