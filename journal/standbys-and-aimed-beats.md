# Bringing the default failover to its floor

All figures are simulated with `bin/simulate scenario`, under the reference profile. Runs at 3,000 boxes had 100,000 hostnames, which fill the same slots as a million.

## What each change gains

600 boxes. A death is the p99 of dark time over 100 deaths in 300 s. A site is the time until the last slot of 200 boxes is rebound. Lists are one figure a seed.

| | a death | a site | cold start |
|---|---|---|---|
| Release 0.3.0's rules | 9.13, 9.05, 9.09 s | 13.2 s | 19.3 s |
| The request budget | | 13.0 s | 19.4 s |
| And standbys | | 11.6 s | 19.5 s |
| And a 7.2 s lease, with the new failure detection | | 11.0 s | 19.9 s |
| **And 8,192 slots** | **8.07, 7.97, 7.89 s** | **8.9, 9.5, 9.7 s** | **11 s** |
| The same with an 8 s lease | 8.70 s | | |
| The same without standbys | 8.26 s | 10.1 s | |
| The same with 4,096 slots | | 8.6 s | 6.8 s |

| 3,000 boxes | a death (100 in 100 s) | a site | cold start | quiet requests a second |
|---|---|---|---|---|
| Release 0.3.0's rules | 13.4 s (50 deaths) | 25.2 s | 41 s | about 1,400 |
| Now | 10.4 s, on a 9.6 s lease | 17.2, 17.1 s | 26 to 28 s | 1,452 |

The lease there is now 9.8 s, because 9.6 s made 1,517 requests a second.

## Aimed beats

A box rides out an outage if one copy of its beat leaves after the outage and is answered before serving must stop. Copies 0.7 s apart wasted up
to that much of the lease. Each now waits at most half of the time that is left, and the last but one leaves 0.27 s before the stop.

    lease = (outage 5 + period 1.53 + the beat in flight 0.05 + lead 0.27 + stop margin 0.25) / 0.989 = 7.2 s

In three outages of 5 s, 2 of 1,800 boxes lapsed, as on the old 8 s lease, and no read waited. At 3,000 boxes 16 of 9,000 lapsed on 9.6 s, against none on
12.5 s, and the longest wait of a read was 1 s. Copies slow down while there is slack, which cut that fleet's peak after an outage from 10,200 requests a second to 4,100.

## Calls in a row

| from the end of the lease | 0.3.0 | now | floor | why |
|---|---|---|---|---|
| Read the beat | 1 | 0 | 0 | It is read while the lease runs. |
| Seal | 1 | 1 | 1 | Rule 5 |
| Write the roster | 1 | 1 | 1 | Rule 9: the owner must have left it. |
| The edge reads it | 1 | 1 | 0 | That is how it knows whom to tell. |
| The heir reads it | 1 | 1 | 1 | Rule 13 |
| Read the binding | 1 | 0 | 0 | The standby has read it. |
| Claim | 1 | 1 | 1 | |

Handing the roster to heirs through the edges would save both reads, about 50 ms. But an heir would then claim on an edge's word that the owner
has left, and a wrong hint would cost a right answer. Not built.

## Standbys

| option | weakness |
|---|---|
| Name the real heirs early | A box that was only paused would come back and hand its slots over. |
| Each box works out what it would inherit | Placement depends on how the deaths are batched, so the guesses fail just when a site is lost. |
| **A second table in the roster, which owners ignore** | One more epoch, and one more read of the roster for each heir |

The same table ends chains of dying heirs, and replaced the warden's memory of recent assignments. Giving orphans an age was the other option. Nobody but
the heir knows that a slot is still unclaimed, so every box would have had to read every moved binding. Now they do so only when a standby has gone silent too.
`HeirsTest` kills every box that is named, at once, on 20 s leases, and the slot is rebound within 55 s, in a brown-out too.
That bound holds while some warden is at work, and for about two boxes' worth of slots: each box tries no more.

**What went wrong at 3,000 boxes.** A lost site first took over 25 s, against 17 to 21 s with no standbys.

- A few standbys were among the dead. Their slots were opened to all, and 2,000 boxes read them. Boxes now try only slots that have changed heir lately.
- With under three slots a box, the extra read of the roster costs what the early reads save. Standbys are now limited to as many as can read it in 0.3 s.
- Hints at 70% of the spare rate, and the claims that each sets off, came to more than the bucket takes. They now get half.

## Fewer slots

4,096 slots would be faster still. But 3,000 boxes would then hold one or two each, 1.46 times the mean, and a million apps would share them 244 to a slot.
With 8,192, five apps share a slot at the reference size instead of two or three, and a commit writes that much more. A first heir could create its slot's
object, which would halve a cold start too. A missing object would then no longer prove damage, so it was not built.

## Serving again after the store is killed

On real processes, 30 boxes were all served within 0.8 s of the store's return, twice. Release 0.3.0 took 6 to 11 s and more with 600 boxes, three edges and the
drill on one machine. One such record shows why. After a silent outage of 15 s, with no restart of the store, every box answered within 2.4 s, and the 29,600
held reads took until 7.2 s. After the store was killed for 27 s, 76,500 were held, the machine had no idle time for about half a minute, and serving took 37 s.
So the time goes to the backlog of held requests on a machine that is short of CPU, not to the protocol or the store's start.
