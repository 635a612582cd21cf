# F250: with `ride-out=on`, a death behind a balancer with a fast clock waits for `confirm-down` (open)

**Found by** an independent test of the core, on real processes.

**How it shows.** A balancer writes `Date`, over 10 s ahead of the store's stamps. A box loses power, and all its witnesses are up. Its hostnames are rebound, and stay dark until `confirm-down`. `status` says `WAITING`.
With `witness=on` alone, the death takes the long lease.

**Cause.** A warden takes a beat for one that was put back if its stamp is over 10 s before a progress mark that found the box beating (`BeatTable.compareWithTheMark`). The mark goes by `Date`, so every beat looks so.
The witnesses that such a beat names may not be the ones that the box rides on, so their word does not count. See [F197](F197-balancers-clock-makes-every-box-overdue.md).

**Why it stays open.** Three fixes were worked through, and none was built. Each passes some beat that was truly put back, and that today's rule catches. Today's fault costs time, and that one could leave two copies.

| option | misses a beat that was put back, if |
|---|---|
| Take the difference of the two clocks, as the roster shows it, off the mark | The balancer's clock was mended since that was measured. The mark's writer never reads its own stamp, so its figure is always an old one. |
| Believe the time of sending in the beat's body, which goes by `Date` | The store's clock stepped back just before it was sent. |
| Date the mark by the stamp of the warden's own last beat | The stamps' clock steps back while `Date` does not. |

The third is the most promising: it changes nothing where the two clocks are one. It would need a check that the stamps' clock is steady, and a place in the model of dating.

**Since 0.6.0** the wait ends with [the bound on a ride](../restarting-witnesses.md#the-bound). `BoundedRideTest` shows that, and `KnownGapsTest` what is left with `ride-out=on`.
