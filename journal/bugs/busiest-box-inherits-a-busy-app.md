# The busiest box inherited the second busiest app

**Found by** an independent test of the container fleet on separate machines, with deaths at 80% of the peak.

**How it showed.** The busiest app lost 46,429 requests while its full box inherited the second busiest, which had not started there after 70 s.

**Cause.** That run was not traced, but the code had a way to it, which a test repeats. Owners chose standing heirs by starts and memory alone. A warden obeyed them unless another box had room, and lacking memory weighed the same as lacking CPU. It also counted on a fifth of any core for starts, however full.

**Fix.** Heirs tell owners how busy they are, and owners and wardens judge by one `CpuPlan`. [The options and their figures](../heirs-by-traffic.md).

**Cost.** An heir sends each owner a note when its load changes by a tenth. An owner with a busy slot asks up to 24 boxes for their loads each minute. Neither calls the bucket.

**Tests.** `PlacementByCostTest.theBusiestBoxDoesNotInheritABusyAppThoughNoOtherHasTheMemory`, `DealingTest.aBusySlotGetsTheIdlestHeirToItselfAndAFullBoxGetsNothing` and `DeathsAtThePeakTest`.
