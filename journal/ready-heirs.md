# Heirs that wake apps with no visitor

## The problem

A slot was rebound in 8 s, and its apps then slept until somebody came. That visitor paid for the state, the image and the start, in a queue with all
the others. The seconds in which the dead box's lease ran out were used only for `--app-prepare`.

## The design

The owner's beat lists its awake apps, each with the catalog version and the offset of its last route. An heir reads that beat once for each owner,
fetches state and definitions, has the apps prepared, and after the claim makes the route that an edge would have sent (`Preparation`, `Routed`).
A crash of the agent and a planned move take the same path; after a crash there is no time to prepare.

The route passes `Holding.admit`, so nothing new had to be proved about fences. An app that has moved or been deleted has a fence above the route's version.

**The offset counts from the slot's claims.** At first the beat had the app's generation less its slot's. A claim can jump to a ceiling, and adding
the old difference to that gives a generation above the one that edges work out. The run would have shown it, and the next would have shown a lower one.
Counted from the claims it is the catalog's own offset, and a raise that the beat missed is covered by the ceiling.

## What each part gains

Simulated: 30 boxes of one core with 900 containers, one silent death, six seeds. Each of the dead box's apps gets its first visitor 13 s after the death, about 5 s after the claim.

| | the visitor's wait: mean | p90 |
|---|---|---|
| Neither | 2.68 s | 5.26 s |
| Fetching alone | 2.12 s | 4.74 s |
| Waking alone | 0.09 s | 0.08 s |
| Both | 0.08 s | 0.08 s |

A visitor who is already waiting at the claim gains only the fetch, which is the 0.56 s between the first two rows.

## A lost site

Simulated: 200 of 600 boxes lose power, with 40,000 apps that take time to start. Each figure is one seed's time until the last slot is rebound.

| the heirs' reads | seconds | apps prepared |
|---|---|---|
| None, and no wakes | 8.9, 8.95, 9.15, 9.35 | 0 |
| Last in each box's queue of claims | 9.5, 9.4, 9.35, 9.8; 9.0 in each without them, at that commit | about 2,400 |
| The same, and only while the fleet's claims need under 0.5 s | no change | about 2,400 |
| **Held back while they would take over 0.3 s of the spare rate, until a second after the claims** | **9.2, 9.0, 9.2, 9.25** | under 100 |

The guess was that being last in the queue is enough. But each of 400 heirs reads about seven beats, which is as many requests again as the standbys' reads,
and those come before the seals, when no claim is queued. So a large fleet that loses a site prepares little, and wakes its apps about a second after the last claim.
One death in any fleet, and a lost site in a fleet of 30, are under the threshold. The demo app reads nothing.

## Not built

- **A planned move that waits for its taker's preparation.** [0.7.0 has that](prepared-heirs.md).
- **Carrying the list into a successor's beat.** An agent that is back before its heirs have read its sealed beat replaces it, and those apps wait for a visitor.
