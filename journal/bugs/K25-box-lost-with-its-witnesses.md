# K25: with `ride-out=on`, a box that is lost with all its witnesses stays dark (no fix can exist)

**Found by.** The design of [riding out](../riding-out.md).

**How it shows.** The slots are rebound on time, but no heir wakes their apps until `confirm-down`. So it is after a power cut of the whole fleet.

**Why no fix can exist.** Suppose that a system keeps all three of these:

1. A box that loses the bucket, and keeps all its witnesses, serves for as long as that lasts. That is what the setting promises.
2. No app is served by two boxes at once.
3. A dead box's apps are served elsewhere within some time T, with no operator.

Take a box B and its witnesses W, and three runs that are the same until time t.

| run | from t |
|---|---|
| outage | The bucket is away for everyone. B and W hear only each other. |
| power cut | B and W are off. The rest is well. |
| partition | B and W run, and hear only each other. The rest is well. |

By 1, B serves at t + T in the outage. B and W receive the same messages in the partition, so B serves then too. By 3, an heir serves at t + T in the power cut.
The rest of the fleet receives the same messages in the partition, so that heir serves then too. The partition therefore breaks 2.

Clocks do not help, since the runs agree on them. Nor does a restarted machine under the same name, unless it can prove that it is the same machine and that the old processes are gone.
More witnesses make the case rarer, and a limit on the ride gives up 1. The default, `ride-out=off`, gives up 1 altogether.

**What the proof does not cover.** A machine that has restarted might seem to prove just that, from a disk of its own and a new boot id. It does not: a copy of that disk, booted while the first machine rides on, shows the same, and
booting a snapshot is how a lost cloud machine is usually replaced. Only the operator, or the hardware, knows which it is.
Nothing was tried for the waits for a box whose beat was deleted, or written after a step back of the store's clock: there the witnesses may be alive, and it is only unknown which they are.

**Since 0.6.0** the wait ends with [the bound on a ride](../restarting-witnesses.md#the-bound). `BoundedRideTest` shows that, and `KnownGapsTest` what is left with `ride-out=on`.
