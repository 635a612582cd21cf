# A history of events

**Not shipped.** `events` is in no release. Its code is in [commit f4db03ba](refused-features.md).

## The problem

Nothing said who had changed an app, or why it had moved an hour ago. `events` must answer from the bucket alone, through 200 creations and 20 deploys a
second and a lost site, and may slow no request, beat or failover.

## Where to keep them

The first guess was that the bucket had the history already. It does not:

| stored | keeps | lacks |
|---|---|---|
| The roster's steps | About 25 s, in a busy fleet | Why a slot moved; the author |
| The roster's departures | 256 | Most of a lost site of 1,000 boxes |
| A binding | Its last change of hands | Every earlier one. Reading them all is 8,192 requests. |
| An app's versions | 8 outcomes | Times and authors. They go with the app. |
| The catalog's rows | The present | Times and authors |

Only the last of these designs was built. The others lost by arithmetic.

| design | verdict |
|---|---|
| Carry events in the roster and the catalog's head | None could be lost. But every node polls those two, so each would pay for every event, and deploys write neither. They would still need an archive. |
| One new object for each batch | No contention. Eight edges that write every 2 s make 345,000 objects a day, so it needs listing, merging and deleting. |
| **One head that all append to, and a ring of full pages** | One order, so a page's cursor works on any edge. A full page is copied over the oldest: no listing, no deletion, no timer while idle. |

A full head is never changed, so rivals copy the same bytes, and a crash between the two writes leaves nothing to clean up.
The price is that an event is written after its change, and dies with a process that has yet to save it. Writing it first would put a round trip before each
seal and deploy, and tell of changes that never happened.

## Pacing

240 events a second for a minute, and then 50 commands at once, in the simulated time of `EventLogTest`:

| pause between one writer's writes | requests a second: 1 edge | 8 edges | 50 commands: last is saved | their requests |
|---|---|---|---|---|
| None (1 ms) | 20 | 193 | 2.1 s | 1,069 |
| 0.4 s | 5.7 | 50 | 3.5 s | 616 |
| **0.4 s, doubling up to 2 s with each lost race** | 5.7 | 25 | 6.1 s | 535 |

Losing a tenth of the replies left the last row at 25, and doubled no event. The first write after a quiet spell does not wait. So a command pays one get and one put, after it has printed its result.

## One app's moves

A lost site moves a third of a million apps, so wardens record slots: one event for each box that gave some up. `--app` starts from the app's slot in the catalog,
and reads backwards. An event that created, deleted or re-slotted the app says where it was before. Without that, a new app would be credited with its slot's earlier failovers.
That still happens to the apps of a large import, which is one event with no names. Across a known gap the search stops crediting moves, rather than guess.

The warden that wrote the roster records the change, on the box's side thread. If all three did, one's death would lose nothing, but each epoch would cost
two more reads, and only the writer knows why it rebalanced. A move is the naming of an heir: recording claims would have 400 heirs race for one object during a failover.

## What it costs a failover

The simulator's nodes record nothing, since further requests would change the trace of every pinned seed. For these runs its boxes and edges were given an `EventWriter`.
`scenarios/pool-loss.json`, cut to 20 s and 200 requests a second, loses 200 of 600 boxes:

| seeds 1 to 4, simulated seconds | all rebound | dark p99 |
|---|---|---|
| Without events | 7.88, 7.99, 8.12, 7.90 | 7.74, 7.78, 7.80, 7.81 |
| With | 8.04, 7.96, 7.84, 7.98 | 7.82, 7.71, 7.79, 7.89 |

In the whole scenario the 200 deaths and their moves took five writes, each saved within 1 s. With recording on, the campaign's seeds 20000000 to 20000299 passed.

`python3 -m bench.events` ran 200 creations and 20 deploys a second through three real edges, with 40,000 apps, and found each of the 2,200 exactly once. The machine was saturated, so its times are not given.

## Secrets

- A token is called by a name from its file, or by its line. A short hash would need no setup, but lets any reader test guesses at a weak token.
- Values are shown only for a fixed list of keys. People put passwords in `env.*`, `command` and `ready-path` too.
- A failed deploy's cause can quote what a driver printed, which may be the app's output. That part is cut.

## The dashboard

`DashboardIT` gives promtool two scrapes of real nodes, and requires a number from each query. Unlike a match of names, that also catches a wrong label or a broken join.
Its first run found the panel of commits empty, because the demo app does not use the state API. The file has not been opened in Grafana.
