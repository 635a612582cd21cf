# Leads that nobody has followed

Each was seen once or only by reading, and has no test. The likeliest harm comes first.

| lead | where |
|---|---|
| In three or four seeds of eight, balancing never tries to move a hot app to a new, idle box. It may be only the test's made-up loads. | `HotAppTest` |
| With 8 sign-ups a second, an edge 400 ms away refused 2 of 250 lookups of a slot neighbour's name. | `Router.lookUp` |
| The gap that a stream of sign-ups leaves adds to the drain timeout. Visitors of a moving name waited 20 s of the edge's 25. | `RivalsTurn` |
| In a brown-out, with faults and sign-ups, `apps set` took 75 s of its 90. | `SlotOrders` |
| Under faults, on a saturated machine, one hostname gave no answer for 118 s. | Not traced |
| On a stalled disk each check of a page waits 2 s, which delays a large slot's handover. | `PageFiles` |
| After a move off MinIO, a node that is started with the old address exits, and does not follow the move. | `StoreCheck` |
| If one key's reads begin to hang after an unanswered claim has landed, the slot may stay dark, since `disownIfUnknown` needs a stuck box. | `Holdings` |
| A box that cannot write only `state/SLOT/` may give the slot up and claim it back for ever. A key that hangs for every box may hide a second one. | `HangingKeys` |
| By reading: a box that can write no binding leaves a disowned slot to others even if there are none, as in G541, and refuses an upgrade meanwhile. | `Holdings.leavesToOthers` |
| "The bucket has failed one request for 30 s" names no key. | `CommandDeadline` |
| A check of clients' requests reported a broken binding once, during a move. Its record was not kept. It ignored writes to the move's target, and a rerun that read them passed. | `load-and-check`, seed 71 |
| An edge that calls but never vouches may retake a vacant seat every 3 s. | G293 |
| By reading: in a registry's outage, balancing may move running apps to a new box that cannot fetch their images. | `warden/placement` |
| By reading: deploys whose images are at hand have no limit at a hung registry. | `Preparer.fetchForDeploy`, G479 |
| For the next fix of G478: a slot that waits over 10 s for a fetch counts as deserted, so another class may take it. A deploy to a pool with no live box was not tried. | `Dealer.SPOKEN_FOR` |
| Beneath dumb-init, `app & ...; exec cat` loses most last commits. The second signal is [dumb-init's own](stopping.md#tracing-undone), and only a tracer could drop it. | `more-stops`, `Termination` |
| A redial reaches the peer as an empty connection that closes cleanly, at times before the old one is read. | `Redial` |
| By reading: a box's limit for its handover counts one stop timeout, though a stop can take several. | `Agent.drain` |
| By reading: a guard that ends with its filter shut misses a socket behind a closed window if its run was gone before. That session lasts until the next guard, or the database's keepalive. | `StrandedSockets.close`, G510 |
| A third of 3,000 boxes in the worst brown-out missed the 60 s in one draw. No seed is known that does so now. | [K20](bugs/K20-third-of-3000-boxes.md) |
| A container's TCP reset reaches its peer as an orderly close, and its keepalives probably end at slirp4netns. | `Uplink` |
| A library app gives 502 at 220 headers, though the edge allows 256. | The JDK's server |
| nginx's recipe drops trailers. | `deploy/tls/nginx.conf` |
| By reading: containers may share root's quotas of inotify watches and pending signals. | `RuntimeConfig` |
| A deploy of a scheduled job that never listens fails its trial when the job exits 0. | G586 |
| By reading: `restore` puts the backup's drains back without a word. | `Restore` |
| About 10 in 40,000 converted ids are all digits, which a spreadsheet rounds. | `hosts export` |
| An app with no state or definition that loses a name just before an outage could not wake in the ride, in 1 run of 5. | `SlotMembers.check` |
| A drain that meets an outage of 14 s cuts, with 504, requests that the outage alone would only delay. The manual says that they are cut at `--drain-timeout`, and bounds the whole wait. A clock that stopped would break that bound, and delay the handover of a box whose commits are stuck. | `QuietMoment.await`, unlike `SlotApps.drain` |
| By reading: an outage made of throttles widens G123 from 6 s to 20 s. | [G123](bugs/G123-early-commit-keeps-an-app-dark.md) |
| By reading: balancing looks at "stay awake" only as its wait begins. | `SlotApps.awaitQuiet`, `awaitLull` |
| By reading: 32 apps without room hide failing ones from a beat. | `StartReport` |
| With a sound store, a drain beside an eviction took 28 s, cut 7 requests with 504, and gave 503 `moving` 16 times for one name. Two slots were given up through a beat. It was not traced. | `load-and-check`, recommended settings, seed 25 |
| `dumb-init npm start` lost 13 of 14 last commits. | [G410](bugs/G410-kept-handler-gets-a-second-sigterm.md), or dumb-init's own second signal |
| With `--without-cgroups`, an app beneath dumb-init or `tini -g` is never served, probably because it leaves the process group. | `PlainEnclosures` |
| By reading: idle two-way streams keep their room, which might give an echo a 504. And the data that G561 now keeps may widen G441. | `UploadRoom`, `StrandedSockets` |
| Seeds whose cause is unknown: 9610430 and 9706514. | [The campaigns](campaigns-0.6.1.md) |
| By reading: a reader that closes its input at SIGTERM and lives on blocks its writer, since the guard holds the pipe. | G625 |
| By reading: `set image=TAG` just after the first start, and then a failed deploy of a broken push, leaves a sleeping app dark. | G481 |
| By reading: damage that a backup meets late gets little or no wait, since all slots share one clock. | `RepairedSlots.firstLoss` |
| A scheduled job never counts as having served, so it cannot be rolled back, and its image may never be pinned. | G586 |
