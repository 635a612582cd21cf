# K38 and K39: checks that are weaker than the promises

**Found by** reading the audit's and the simulator's history. **Open.**

**K38.** The audit's `sick_apps_are_cured` and `failures_are_explained` were replaced by looser checks after they failed. The first is strict again, with K36. The second is not, and no audit has been recorded since.

**K39.** `LawfulHandover` is looser during restarts, `GenerationsRise` ignores a binding's creation, `PlantedBugsTest` does not compile the planted bugs, and the Spin models leave out `Lease.confirm`. The time between damage and
`recover` is judged by `RollbackHalts` and `OwnerKeepsState`.

**Test.** None: these are faults of tests.
