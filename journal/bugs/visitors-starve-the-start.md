# The visitors who wait for an orphan kept it from starting

**Found by** the container fleet on separate machines, at 80% of its peak. The scripts `visitors-starve-the-start` and `bench/overload/orphans` show it on four cores.

**How it showed.** The busiest orphan, which starts in 3 s, first answered after 82 s, once the traffic had stopped. A box that was overloaded just after a move served a tenth of its peak, and went on so after the overload had ended.

**Cause.** An edge sent each request that a box had given back to it again, every second for a start and more often otherwise. The agent goes before the apps, so it took the core, and the longer the start, the more waited.

**Fix.** An edge keeps one request of a starting app at the box, makes most of a full box's refusals itself, and paces all other resends. [Waiting at the edge](../waiting-at-the-edge.md) has the designs that lost, and the figures.

**Cost.** Newcomers pass those who waited, and a slow app's backlog takes up to about 10 s to be sent.

**Tests.** `LineTest` and `WaitingCostsNothingTest`.
