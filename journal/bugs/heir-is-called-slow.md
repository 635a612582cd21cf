# An heir was called slow for its orphans, and their starts were thrown away

**Found by** an independent test of the container fleet on separate machines, with deaths at 80% of the peak and with an overload.

**How it showed.** The busiest orphan's heir was called slow 19 s after its claim, and gave away 39 slots. One was that orphan, 36 s into its start. In an overload three boxes were called slow, and balancing moved the busiest app 9 s into its start.

**Cause.** A box excused slow apps only while the apps that served used three quarters of its CPU at that moment. Starts and refusals did not count, and an edge's verdict outlasts its cause by three rounds. Neither wardens nor owners asked whether an app was starting before they moved it.

**Fix.** `Slowness` sets a verdict aside while its rounds may include the box's own load. Balancing passes over a slot that is starting. An owner serves on until the slot's starts, its own orphans and its taker's orphans are done (`TakerWait`).

**Not chosen.** Excusing a box for as long as it has orphans would hide a starved one in a fleet that keeps losing boxes, since it never gets through them. Counting the CPU of the box's own processes would miss a link that its fetches fill.

**Cost.** A box that is truly slow, and has orphans or refuses requests, is found up to 90 s later. It keeps an app that is starting for up to a minute. A drain or a shutdown waits for its takers' orphans.

**Tests.** `SlownessTest`, `SlowBoxTest.norIsOneThatIsSlowWhileItStartsOrphans`, `StartsAreSparedTest` and `BalancerTest.noAppIsMovedForBalanceWhileItStarts`.
