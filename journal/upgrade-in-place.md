# Upgrading without restarting apps

A rolling deploy drained each box, so every awake app was stopped and started elsewhere, 52 times a year. With real starts that was the
largest cause of dark time after outages of the bucket. The goal: no slot moves, no app restarts, no request or WebSocket fails, and p99 of the added wait is 0.3 s.

## The design

```
old:  acts --Offer-->           stands still --State-->               retires --Commit-->
new:          starts --Ready-->               restores --Accepted-->                 acts
```

| rule | what it spares |
|---|---|
| The old process alone decides, once. The new one acts only on the commit. | A lock, an arbiter and any timing. No pause or death leaves two acting. |
| A box is handed over only at rest: no write is unsettled, no slot is moving, no order is open, and its last beat names no witness (`Rest`). | Saving claims, folds, deploys and terms in mid-flight, in a format that every later release must read. |
| Both processes keep their protocol and traffic threads paused while the state is in flight (`Pause`). | Undo code. A new release that throws as it restores has done nothing, and the old one resumes. |
| Open files are passed, not reopened: ports, the guard's pipe, apps' connections to the state API. | Any part for the guard. It sees one agent throughout, and the end of its pipe only when the last holder dies. |
| A request that an app has stays with the old process. The new one has a stand-in for it (`Carrier`). | Second copies of the rules for idleness, moves, fences and lapses. The retired process only checks the lease that it is told of. |
| A commit that waits is not saved. Its bytes are read again by the new process (`UnansweredBytes`). | A format for the commit queue. Half-sent requests work too. |

An edge owns nothing, so it never stands still. With `--data` the new process becomes the witness when the old one frees the folder's lock. Without, it is a
new witness, and the old one vouches for 5 s more.

## What else was weighed

None of these was built.

| option | why not |
|---|---|
| `exec` in place | It keeps the process id, but nothing serves or beats for the second that a JVM needs, TLS sessions die, and a bad release leaves nothing to go back to. |
| Passing live connections on | Those from edges are TLS, whose state BoringSSL does not export. Buffers and half-parsed bodies would become a stored format. |
| A supervisor from the first start, as nginx has | Every node would pay for it, and the id that scripts stop, kill and measure would no longer be the agent's. Now only an upgraded node has a relay. |
| Handing back to the first process after it has `exec`ed | Two pauses for each upgrade, the second at whatever time its last WebSocket closes, and with no way back. |
| A new incarnation that takes the slots over | Every generation would rise under running apps, at two writes a slot. |
| `SO_REUSEPORT` | Connections in the old socket's queue are reset when it closes. |
| The retired process forwards commits | If it is paused, the app tries again through the new one, and the stale commit then lands on top. |
| Handing the guard's runs to a new guard | They are its children, tied to it by pipes and by signals on its death. That is what lets the kernel stop them. Two guards side by side would each believe the images and the memory theirs. So the guard is replaced only when it has no run. |
| Carrying witness terms over | With a lease of 1 s, the pause, the edges' new links and a first vouch would have to fit in about half a second. A miss cuts every WebSocket. It was [built later with a longer lease, and undone](bugs/K96-box-has-no-witnesses-in-an-upgrade.md) for that reason. |
| Upgrading during a ride | It needs the unsettled beat, the terms, the roster and the edges' keys in the state. The box says that the bucket is away instead. An edge with `--data` does upgrade then. |

## The first process

Since 0.6.1 it stays a JVM ([N28](bugs/N28-upgrade-loses-a-signal.md)). This was the design of 0.6.0.

Once it has no connection it becomes `dash` (1.7 MB resident, where the JVM had 120 to 200), which writes signals to the same pipe and reads the exit status from it. Signals are blocked
across the `exec`, or a SIGUSR2 before the traps are set would kill the node. Dash clears its mask in `wait`, and no way is known to make bash do so. Where there is no dash, the JVM stays.

A signal that the JVM has caught and not yet dispatched at the `exec` is lost. SIGSTOP reaches only the relay. The JVM uses SIGUSR2 to suspend threads, so the launcher gives it another by `_JAVA_SR_SIGNUM`.

## Wrong guesses

- Giving the witnesses up looked free. But the beat without them promised the whole 20 s lease, and a box may name no term until its promise has run out. In the simulator, an
  outage 10 s after an upgrade stopped the box. It now promises 5 s. It also gives them up only just after a beat has landed, so an upgrade that is tried as an outage begins keeps the ride.
- A new guard was set up only once the old one had gone. An agent that was killed in between was sealed by nobody, and cost a lease. With the demo app the two now overlap. Other boxes keep that gap, in which they have no app running.
- A retired agent went on timing a start that it had handed over. Seed 26002259 showed it: 30 s later it asked for a serving app to be killed. A real one has no pipe to the guard by then, and now it stops watching too.
- The sizes that a box had measured seemed mere tuning, and were left out. With upgrades added to every seed, 2 of 200 then ran a box out of memory. They are carried now, and an inherited start has its reservation.
- The test of faults first used one app throughout. After three dead boxes it was rightly held back as their cause.

## Evidence

`upgrade.pml` holds in 15,707 states, and breaks without each of five safeguards. `UpgradeFaultsIT` sits between two real processes, and kills or stops either at each message. The campaign's `UPGRADE` fault
runs the shipped save and restore among all the other faults.

`python3 -m bench.reload` sends requests at a fixed rate, a tenth of them commits, with a WebSocket to every app. The store has the reference profile. All runs shared a 32-core VM with other work.
Times are of reads, in ms, p99 and most. "Near" means open within a second of their own box's hand-over.

| boxes, edges, apps | load average | requests | failed | before | near |
|---|---|---|---|---|---|
| 4, 2, 40, before `WarmUp` | 8 | 16,897 | 0 | 38, 442 | 196, 292 |
| 3, 2, 18, riding on witnesses of 1 s | 60 | 13,864 | 0 | 114, 370 | 199, 219 |
| 60, 3, 180 | 130 | 91,966 | 0 | 429, 806 | 18,568, 21,325 |
| 60, 3, 120, at 360 requests a second | 105 | 60,108 | 0 | 465, 856 | 486, 804 |

No WebSocket failed, and no app restarted or moved. The times of a run at a load over 32 say little of the product. In the third, the median of all reads during the upgrade was 5 s. What `WarmUp` gains by itself is not measured.
