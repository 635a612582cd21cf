# Suspending an app, and reporting those that fail

A trial as a hosting platform found no way to stop an unpaid app and keep its data. It also found the status page green while an app crashed.

## Where a suspension is stored

Only the first option was built. The others lost on reasoning.

| option | for | against |
|---|---|---|
| **Beside the app's versions** | Every start reads that record first, so one check covers requests, schedules, deploys and failovers. Moves, backups and `recover` carry it already. The box answers, so both commands hold from the moment they end. | A flood still reaches the box. While that box is dead, visitors wait and the hostname is dark, as its neighbours are. Nothing lists all suspended apps. |
| In the catalog's row | Edges would refuse by themselves. | An edge with an old catalog would refuse after `resume` had ended. Heirs wake apps without the catalog, so the slot would need a second copy. |
| As a key of the definition | The least code | It would be a version, so a rollback would go to the same code. It would wait behind a customer's deploy, for up to ten minutes. |

The record keeps its own eight request ids, and its count of changes goes into the app's tag. So a late `resume` can be told from a new one.
A suspension ends a deploy that is under way, and lifts a hold.

**A wrong guess:** a new answer to the read of the state. A stopping app may read its state too, and would have been refused.
So the read only sets a flag.

A bucket that loses the record loses the suspension with the definition. The app is then refused as lost, and `restore --lost-only` gives it the backup's.

`SuspensionTest` suspends at random moments amid deaths, pauses, drains, upgrades, moves and deploys, with a generator of its own. `BystandersUndisturbed` now
lets an order to redefine an app stop it, if that app is stored as suspended.

## How the page learns of failing apps

| option | cost |
|---|---|
| The page calls `GET /v1/fleet` | A read of every beat each second: 3,000 requests a second in the wide fleet, which is its whole budget |
| A new link message | Older edges skip it, but it is one more message for each change. |
| **A field in the box's word** | No message more. It is sent only when it changes, with a count and twelve names. |

The edge keeps a name for 5 s after its box has dropped it, which spans a move. It knows only what boxes have met. `status` also names the apps that nobody
has asked for, and that are lost or have no eligible box.

## What was forgotten in a move

Before, only an app that was sent away for not starting stayed listed, with no cause, and not while its next box started it. Any other was forgotten in a drain or a death.

A write for each failure would have covered all of these, but an outage of a shared database would then write every slot. So the cause goes in the write that
releases the app, for up to 64 apps of a slot, or the heir takes it from the dead box's beat. Only the app's own faults go along: a lack of room says nothing of the next box.
`status` can still miss an app for the moment between the release and the heir's next beat.

The line for the apps that did not fit a beat counted as one app. It now counts as its number. A lost pool made `status` list every app of that pool. It now
names about 1,000, from at most 128 slots, and counts the rest, among which it does not look for suspended ones.

## The shipped unit

`box.env` set up plain processes. Changing that line was not enough: containers inherit the unit's `NoNewPrivileges`, and `sudo` failed in them.
The box sets that flag for plain processes itself, so the unit lost the line. `deploy/vm-check` now runs a container under systemd.

## Times

`python3 -m bench.suspensions`, with three boxes and the reference latency. The machine's 32 cores had a load of 65 to 130, so these show only that
nothing grows with the catalog. They are medians in seconds, of nine tries or more.

| apps | 40,000 | 1,000,000 |
|---|---|---|
| `apps suspend`; `apps resume` | 3.8; 3.0 | 3.4; 3.0 |
| The same through the API | 0.66; 0.55 | 0.74; 0.55 |
| `status --strict` | 2.2 | 2.3 |
| `GET /v1/fleet`; the page's `GET /v1/status` | 0.33; 0.009 | 0.38; 0.010 |
| A suspended app's visitor | 0.015 | 0.010 |
