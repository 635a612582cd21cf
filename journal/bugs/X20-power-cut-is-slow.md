# X20: a fleet takes 17 to 26 s to serve after a power cut (open)

**Found by** [drills on many machines](../where-the-time-goes.md#a-power-cut-of-every-box). The target is 12 s.

**How it shows.** With 25 boxes on each 8 cores, 99% of the hostnames were served 25.5 s after the power returned. The simulator had given 11 s, but only because starts cost it nothing. With their CPU it gives 25.1 s.
On busy hosts, [26 healthy boxes were sealed](../many-machines-0.7.0.md#a-power-cut-of-every-box) too, while calls could not connect. That looks like [the store's burial under handshakes](N14-slow-store-is-buried-under-handshakes.md), which is fixed, but the run was not repeated.

**Cause.** An agent and its guard take about 4 s of CPU to start, which is 13 s on such a machine. The store's throttle then needs 10 s for the joins and claims. [Where the time goes](../under-strain.md#a-power-cut).

**Tried.** Boxes read their former bindings only once, and joiners polled the roster less. Together that gained 1 to 3 s. It was undone, since more slots then went to other boxes than their own.

**Tests.** In `PowerCutTest`, `boxesThatShareTheirCoresAreNotSealed` bounds what there is. `boxesThatPayForTheirStartsAreServedWithinTwelveSecondsToo` is expected to fail.
