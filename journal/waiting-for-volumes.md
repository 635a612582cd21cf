# Waiting for a volume

Independent tests of 0.7.0 lost data in nine ways with one cause: a timer stood for a fact. A mount was cut 250 ms after a kill, and a last save was given up after 20 s.
The limits on stops, starts and freezes ran while the app waited for the keeper.

## Whose time it is

The keeper keeps two more counters in the page that it shares with the agent and the guard: how long the volume has kept its run waiting, and how many bytes the run has moved.
A run waits while a call is served, while a call is queued and there is no room for it, while a read needs the bucket, and while output is held for a save, unless that is [only a few one-way datagrams](bugs/hung-app-that-logs-is-not-restarted.md). Overlapping waits count once.
Each call is credited with up to 0.2 ms more for its way through the kernel, which the keeper cannot see. Each limit takes an `Excuse` from the counters when it begins.

| question | chosen | not chosen | why |
|---|---|---|---|
| What is measured | The keeper's own waits | All the time in which bytes move | An app that ignores SIGTERM and logs a line a second would never be killed. |
| What bounds it | Bytes: twice the quota. A call counts as at least 4 KiB, and a trip to the bucket as 1 MiB. | A longer timer | Any timer is too short for some link. The least amounts stop a loop of tiny calls or saves. |
| The bound for a hang | The same, but held output counts for only 200 saves | The same as for a stop | A hung app whose other thread logs and sends always has some output held. It was dark for 123 s with a quota of 1 GiB. |
| The bound at a start | 16 times the quota | Twice | By estimate, replaying 400,000 updates reads and writes over 6 GB of pages in a table of 300 MB. A recovery that is cut short begins again, so too low a bound is an outage for good. |
| A job across an upgrade in place | The new agent excuses all that the volume has waited, up to the job's age | A new stored field | It errs towards the job, once for each upgrade. |

A keeper of 0.7.0 has no such counters, so nothing is excused until the box has been restarted.

On a machine with a load of 20 to 40, at the store's reference latency, Redis finished a final save of 46 s under the default stop timeout. PostgreSQL finished a recovery of 129 s under the default start timeout.
Each call to the keeper now reads the clock twice. That cost was not measured.

## A late last save

A slot changes hands as a whole, so one app's save holds its neighbours up.

1. **Stop the apps that have volumes first, while the slot is open.** No neighbour would stop in vain. But every handover would take two stops in turn, an app could be stopped for a move that is then called off, and
   the simulator's rule that no busy run ends in an open slot failed in 17 of 37 seeds.
2. **Close the slot as before, and open it again if the save is late.** This was chosen. A handover with a quick save is unchanged. The slot opens once a stop has waited 5 s for its volume, or no save has landed for 10 s, and never during a lapse.
   The late app stays stopped, so it need not write its dump twice. The patience doubles with each try, so that apps which are late in turn cannot prevent the move.

The order to move stays, and is carried out once the save has landed. A command that has run out of time by then has exited 1.
A deletion does not wait for a save that is stuck.

## Saying what was lost

A box puts each forced loss into its log and its beats. A stop that has lost writes is over only once two more beats have landed, so a command need read the beat only before and after its work.
A deploy is failed by the box itself. A keeper's death counts as a loss if the app was stopping, or a change was known to be unsaved. The agent looks once a second, so the last moment's changes, and lazy ones, can go unreported. None of those was confirmed.
A box that has exited, or has been upgraded in place, tells `status` nothing more, and only its log has the loss.

## Freezing

A thread that waits for the keeper cannot be frozen. Looking at each thread, or at the keeper's counters, would still kill a run whose long write is being served, or whose keeper has no core at that instant.
So a container with a volume counts as frozen once the freeze is set and the send filter has cut its network. A thread in any call runs no more code, and the call can reach only the container's own memory, its output, and a volume that the heir fences by opening it.

## The other timers

| timer | what its end does |
|---|---|
| 20 s for a reply or a commit | Answers 503. The writes stay in the keeper. |
| 20 s for a load or an opening | Refuses the visitors. The opening goes on. |
| 5 s in the keeper | Begins a save. |
| A minute of tidying after a close | Leaves garbage to the next owner. All is saved by then. |
| The keeper's pings | Kill a hung keeper. The loss is reported. |
| 20 s after a claim, and 40 s for an early run | Close a volume from which no output has passed. |
| The box's deadline to stop | Kills the apps, logs each loss, and exits 1. |
