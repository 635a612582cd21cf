# Heirs that are ready before they are needed

## The problem

A trace of container failovers in 0.6.1 showed three waits that had nothing to do with the lease.

- Standbys were named after two missed beats, so an heir had 3.3 s of notice, of a lease of 7.2 s.
- An heir began to fetch an image only then. With real images that took longer than the lease, and with the registry away the app did not come back.
- A planned move gave its taker a fixed 3 s, and then stopped the app. With a slow registry, 30% of the requests in a restart failed.

## The design

**Notice** (`Alarms`). An edge tells the wardens of a box that has been silent for half a second. That, or one missed beat, names standbys for the box's awake slots.
Only awake slots get them, since their owner surely holds them: a standby for a slot that is still being claimed would take it, and a false alarm would restart an app.
One sign is enough only while few boxes show one, and while false alarms have been rare. Both signs together always are, which covers a lost site.

**Standing heirs** (`Dealing`, `StandingHeirs`, `KeptImages`). Each owner deals its own awake slots to boxes in other pools, by the CPU that their starts take, and names them in its beat.
A warden reads that beat before any seal in any case, and `Placement` prefers the named box unless it has no room or is in doubt. Edges carry the lists of images and the answers.

**Takers** (`TakerWait`). The taker's beat says which apps it has prepared, and the owner reads that about once a second while it serves on. This goes through the bucket, so it needs no edge.
An app that leaves a shared slot has no taker in the roster, so its mover gives the next slot an order to prepare (`TakerPreparation`).

## What each part gains

All of this is simulated, with one seed.

**Deaths.** 30 boxes of one core in three pools have 900 containers, which start in 0.3 to 7 s and take 0.1 to 2 s to fetch. Fourteen boxes die in turn, and each comes back.
Early starts are on in every row. Dark time runs from the death until the app is ready on its heir, its start included.

| | notice before the seal: p10; p50 | heir lacked the image at the death | heirs for a death, median | dark: p50; p90; p99 |
|---|---|---|---|---|
| Neither | 3.0; 3.3 s | 472 of 477 | 21 | 7.1; 9.2; 11.1 s |
| Alarms alone | 4.9; 5.3 s | 466 of 473 | 18 | 6.8; 7.8; 9.3 s |
| Standing heirs alone | 2.9; 3.2 s | 7 of 468 | 20 | 7.3; 8.7; 10.8 s |
| **Both** | **4.8; 5.6 s** | **2 of 459** | **20** | **7.2; 7.6; 8.8 s** |

The medians differ mostly by where in its beat each box died. Twenty heirs is every box outside the dead one's pool. Fetches here are short, so standing heirs gain less than they would with large images.
With alarms on a missed beat only, as with no edge's word, the median notice was 4.2 s over six deaths. Before the simulator had early starts, neither change moved the p99 from about 14 s.

**Planned moves.** One box of six, with 12 apps, leaves just after an empty box has joined. Each app has ten visitors a second. The figures are the median and the longest of each app's worst wait, beyond its own start.

| | drain | drain, 40 s more for a fetch | SIGTERM | SIGTERM, 40 s more for a fetch |
|---|---|---|---|---|
| A fixed 3 s | 0.4; 1.4 s | 41; 43 s | 5.3; 10 s | 44; 48 s, and 114 requests failed |
| Waiting for the taker | 0.4; 0.9 s | 0.5; 1.1 s | 5.6; 12 s | 3.0; 5.6 s |
| and sending it starts for all of its core | the same | the same | 2.6; 5.0 s | 2.1; 3.3 s |
| **and for half of its core** | the same | the same | **0.65; 1.1 s** | **0.75; 2.0 s** |

The guess was that the image was the whole wait. But a box that shuts down gave all its apps to the empty box at once, and they queued for its one core. Wardens already pace a drain.
Pacing made that shutdown take 21 s in place of 4. The target is 0.7 s, which the slowest apps still miss.

**Requests.** 600 boxes have 40,000 apps, of which 3,000 are awake and 120 have images of their own. Commits and writes of pages are left out.

| requests a second | quiet | with a death each second |
|---|---|---|
| No alarms or standing heirs | 498 | 580 |
| Both | 499 | 566 |

Both rows miss the targets of 480 and 560. What the quiet fleet spends beyond its beats was not traced.

## Options that lost on paper

None of these was built.

| option | why not |
|---|---|
| Wardens name standing heirs in the roster | Each wake and sleep would be a write of the roster, and each heir would have to read its owners' beats and bindings to learn the images. For 8,192 slots, one round takes 9 minutes at the 30 requests a second that a quiet fleet has left. |
| Every box works the heir out by rendezvous alone | It needs no message, but 30 apps thrown at 20 heirs give some heir four, and an heir has one core. Nobody could refuse for want of disk either. |
| Edges carry a taker's word too | A move would then depend on an edge, and wardens would not see that a taker has failed. |
| An alarm at the edge's first suspicion, after 0.2 s | It would gain 0.3 s of notice, and every pause of a busy box would start containers on twenty others. |
| A deploy's order comes to the new slot with the app's state | The app's offset is raised only after it has arrived, so the trial would run at a lower generation than the last run. |

## What went wrong

- **Called-off standbys were not told.** Edges hinted only at boxes that a new roster named, so a false alarm's heirs went on until their next poll.
- **A move went ahead just after an upgrade in place.** The new agent had yet to list its awake apps, and so waited for none. The simulator's new checker found it.
- **A declined `apps move` restarted its app.** A warden took the move back before the order was answered, the taker's failure was forgotten, and the owner handed the slot to itself.
- **An app whose next version had no image could not be drained,** though its fallback would have served. A taker now fetches that one instead.
- **The two scripts that showed the slow moves pass for another reason.** Their registry turns slow only after the standing heir has fetched. `PreparedHeirsIT` stops the registry before the heir joins.

## Left open

- An app that leaves a shared slot still waits for several writes of the catalog, which took 5 s in one simulated move.
- Splitting slots moved apps unprepared, and an app with the box's own `--app-image` had no standing heir. [Both are mended](bugs/X23-apps-move-unprepared.md).
