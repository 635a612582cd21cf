# The fixes of 0.6.1, one by one

[The changelog](../CHANGELOG.md#061) has the upgrade steps and a summary.

- Edges, boxes, `backup`, `hosts export` and `status` notice a catalog that is behind its spare copy. `status` notices any lost page of the catalog, and `backup` does without one that is ordered by slot.
- `restore` refuses a backup whose secrets no running box can open. Keep a retired key for as long as the backups that need it.
- `backup` refuses a binding that has gone back, and makes an existing folder private. If it may not change that folder's mode, name a new one beneath it.
- `cluster move` leaves other programs' objects in the cluster's folders alone, and an error during it no longer blocks new slots.
- A stalled command leaves a hostname or an app alone after `restore` or `recover`, and a stalled `cluster move` does not undo a move back.
- A delayed `recover` or `restore` evicts no box of a fleet that another has restarted. `backup` waits for an owner to write a lost binding back.
- `status --strict` counts a refused app that has no hostname, or that waits for its definition after `confirm-lost`. `hosts list --dark` has the apps whose state is lost.
- The upgrade from 0.5.0 no longer ends with deleting `apps/` and `catalog/`. **Do not take that step:** after a `restore`, they are the live cluster.
- A change whose order is lost with a binding is no longer taken as done. A catalog that has gone back behind its spare copy takes no changes, and a move that is taken up again keeps the app's later commits.
- An heir that has waited 20 s for a slot checks whether the store has forgotten its release, and if so halts the fleet for `recover`.
- A box serves a slot only once a beat has told of its claim, so that a store which forgets the claim is found out. A failover takes one more write.
- A box starts no app on a wrong route, even while it cannot read the catalog. An app with neither state nor a definition waits for that read.
- An image starts with a relative `WorkingDir`, and whatever the box's umask.
- A hostname waits for its old app to read a WebSocket's messages even after a reset, and for a stalled process that still carries them after an upgrade in place. An API call that waited for a paused edge leaves a later customer's name alone.
- An app is not held back for boxes that had only lost the bucket, once they rejoin, nor for a death that it slept through.
- In a brown-out, two failed beats in a row no longer put off the takeover from dead wardens.
- A box joins though no listing shows its beat. With `ride-out`, dead wardens' apps return behind a balancer whose clock is fast, and a warden's hung write holds up no commits.
- A slot leaves a box that cannot write its binding, even if that box can write all others, or no other box is healthy.
- A box that cannot write a binding gives the slot up within the promised 20 s. Commits that wait for it get their 503 then.
- An upgrade in place keeps the probation of a box that has just joined, and waits for no deploy that cannot begin. After `cluster move`, it leaves an edge's `--data` good for the old address.
- A box that runs apps is not called `failing`, or emptied, for images that it could not fetch.
- A box on probation restarts no app for its neighbour's move, and errors during `cluster move` do not make sound boxes `STUCK`.
- A request that waits for its app's long ones to end gets no 503 for that, and a quick one does not wait because many paths are slow.
- With `keep-alive=on`, a body after `HEAD` or 304, or the answer to an unread upload that was refused, cannot reach the next visitor.
- A tunnel that drops full-size packets between an edge and a box no longer hangs that box's requests. Upgrade the edges.
- An edge with `--data` that was off while the bucket was put back on an older roster notices that, and halts the fleet.
- A reply with neither a length nor chunks shows as cut if the worker that writes it is killed half way.
- A store's certificate may have a P-521 or Ed25519 key. HTTPS to the store takes more CPU.
- A box that is far from its store serves through an outage of 5 s. Its lease is four round trips longer.
- An upgrade in place is refused if the box's keys for secrets have changed. The fleet went on believing in the old ones. Restart such a box.
- An app that acknowledges an upload before it reads it gets the whole body, also through an outage, or if the sender reads only the status. A node that is upgraded in place or shut down waits for such a body. So does a restart, a deploy or a move, within `--drain-timeout`. A node with no room for such a body holds the 2xx back.
- An edge finds damage to its key file, even in one that 0.6.0 wrote.
- An unfinished `cluster move` outlasts the loss of its record, and the loss or corruption of the target's `cluster`. If a bucket is emptied, its repeat says which one to restore, and no fleet stays behind in the other. `restore` refuses the target of a move that never happened while its fleet still runs in the source, which a backup now names.
- `recover` recognises a bucket of an earlier release even if a listing begins with an empty page, as Azure's can.
- A box writes back the pages of state that the bucket has lost or corrupted: within minutes, and before it hands their slot over or is upgraded in place. `backup` waits for that. A box that loses its lease keeps its copies. Always-on and scheduled apps start by themselves once their page is back.
- With `ride-out`, an app that commits once its box knows of an outage, and then exits, wakes again during the ride.
- `cluster move` does not begin while a stopped box has a name that the target rejects, and after a move no guard calls the old store.
- `restore`, `recover` and `init` make no second cluster beside a converted or moved one that has lost the object `cluster`. Such a fleet rejoins a snapshot of its bucket, and its guards and API follow a restore at once.
- Credentials that are half set are refused, and no longer give way to another identity. A refused certificate's message gives the cause.
- An edge that is short of CPU no longer refuses a quiet app's burst of requests for a hot app's load.
- `recover` has running owners write back the state that the bucket has lost, before it halts them, also if `cluster` or the roster's snapshot is lost.
- An upload whose reply begins early is no longer damaged behind Caddy, or hung behind nginx. Behind HAProxy a cut reply stays cut, and behind Caddy a client does not repeat a POST whose reply was cut.
- The recipes pass headers of up to 32 KiB and any name, and nginx ignores an app's `X-Accel-*`.
- Early hints cannot swap visitors' replies behind a proxy that hides itself.
- A late answer to a stalled release no longer halts the fleet.
- An app is not `held-back` for a death that came before it had started, or if it ran for longer on a living box between the deaths.
- An app that moves to another slot answers quick requests while its long ones end, and balancing calls such a move off rather than cut one.
- Balancing no longer moves a suspect during its trial, which let a harmful app escape.
- A drain leaves apps in use where they are until another box has room, even if they woke lately or their box misses a beat.
- A drain ends though an app once failed on the only box left, or a deleted app needed the drained pool. An app that it sends where it cannot start comes back.
- With several edges, `slots` no longer doubles by itself as a split ends.
- `drain` and `status` count `--max-awake`, and `drain` counts no sick box as room.
- An app that finds no room goes to a box on probation if no other can take it.
- A health command that fails on every box moves no app. Boxes run it at the same moments, and one that fails alone is emptied 2.5 s later than before.
- Balancing restarts fewer apps where memory rises and falls as they wake and sleep.
- Balancing waits two minutes before it undoes an `apps move`, also for an app that shared its slot.
- `status` and `hosts` show a move that is stuck because its apps are slow to stop.
- After a failover among slow boxes, `status` no longer calls served hostnames dark until an old report expires.
- A box whose reads stay throttled after an outage loses its slots within the 60 s.
- An heir refuses a binding that has gone back behind its last owner's beats, whether that box is dead or only cannot read it.
- A failed deploy takes back what `apps set` stored only if it was given no keys, and that version was tried. Its repeat reports the failure. Upgrade the boxes, the edges and the command to get this and the next three.
- A repeated command with a secret neither spoils `apps rollback` nor puts back an old secret. A rollback during a deploy goes back one version.
- After a failed deploy the version that served gets the requests, also if the app had changed pools, or the new version was too large or greedy.
- A box that lacks the key for secrets takes no set back. A set that is repeated during a start, or with an unmoved tag, does not spoil `apps rollback`, and one that stalls does not put back a key that was unset.
- `apps set` during a first start keeps the image pinned. A deploy does not fail because an interrupted command left the app in another pool.
- A command or API call that stalls before it has read the bucket is refused if its hostname or app has changed hands meanwhile.
- A `confirm-down` that was held up no longer confirms a later death of the box, which started a second copy. A late `drain`, `undrain`, `evict`, `cluster set`, `apps move`, `apps confirm-lost`, `recover` or `restore` is refused if it has been overtaken. An edge drops such a call if its client has gone.
- A deploy with no keys no longer brings back a build that was rolled back.
- A box does not keep an image on which a version never became ready, so a fix under the same tag runs.
- The run that a failed deploy ended also comes back if the app is moved, or a second deploy fails, while it is starting.
- A version's first visitors wait until the bucket has its image's digest, so that an heir runs the same build.
- `hosts import` refuses `NULL` and the like as an app's name, unless the row has an `app_id`. Such rows shared one app.
- A move whose target dies gets 503 instead of 404.
- A scheduled wake outlasts failed starts, failed deploys and an upgrade in place. A job that exits with status 0 is not run again on other boxes. `schedule` takes `SUN-THU`, and `*/60` minutes or `*/24` hours.
- On a box that is root, an app's sockets send no data after the lease, even if the machine was paused. A box that gives its lease up, as at SIGTERM, lets its stopped apps' data go, though only a few megabytes of a container's.
- No box is blamed for a version that was broken, or for starts that failed in an outage of the bucket. A deploy does not run `--app-prepare`.
- An app that waits for its image takes no memory or place on its box, and one whose image is on the box waits for no registry. Nor do several hung registries hold up another, or a rollback.
- A deploy that cannot fetch its image takes nothing back.
- A library box keeps its apps through an outage of 5 s. Its default lease, and so its failover, is a second longer.
- A crafted image cannot exhaust the guard's memory, and a full disk does not fail the pin of `--app-image`. A container gets a slow first name server's answer, and not the second's denial.
- A token for apps can no longer publish a box's files, or choose what a driver runs as root. Containers no longer reach private networks by default.
- A box makes room early for a start of known size whose memory a neighbour has taken, so the kernel need not kill an app for it.
- An app whose output goes straight to its own parent's standard input, as in `app >fifo & exec node format.cjs <fifo`, no longer dies of a broken pipe before its last commit, if the box may trace that parent. [Other pipes can still break](../docs/limits.md#a-wrapper-can-cost-an-app-its-last-commit).
- An app under `npm start`, nested npm scripts or tini is no longer killed by a second SIGTERM before its last commit. Nor is a daemon that its start script signals, or an app whose script's trap runs after a foreground job.
- A container that a driver's daemon starts after systemd has stopped the box no longer runs. Install the new `lamplighter-box.service` for that.
- An app that logs through a pipe, as in `node app | tee log`, keeps its reader until it has exited.
- Apps that name the same image and wake together share one download.
- Containers find names while the machine's first name server is down, or has an IPv6 address.
- An image keeps its `HOME`, its volumes and a user in a linked `/etc/passwd`. It may have files with ids above 65535, an empty `ENTRYPOINT`, and Docker's layer types in an OCI manifest.
- A long log line is split only between characters.
- An app whose pinned image cannot be had is refused, and never runs what its tag names now. A box's own `--app-image` keeps its pin through an eviction, a new version, a pause and an upgrade in place.
- A deploy after `restore` or `hosts import --adopt` runs what its tag names now, and not an earlier build. `restore` keeps the fleet's present `secret-key`.
- A registry that hangs no longer delays starts, deploys or failovers of apps from other registries, and `status` names it.
- A stalled disk no longer keeps a box from stopping its apps, or from waking those whose images it has. An app whose image it cannot store is tried on another box. A box whose guard can neither start nor stop apps is unwell.
- A stream of sign-ups no longer keeps an orphan dark, fails commits in its slot, or starves a distant edge's changes. Sign-ups with an `app_id` no longer stall a large catalog.
- Sign-ups beneath a wildcard no longer darken its app at a distant edge, or make `apps set` of it fail there.
- A split, the deletion of a large app, and an outage in the middle of a change no longer hold requests until they fail.
- `apps move` does not take along an app that joins the slot while it waits, and a wildcard's removal does not cut requests for the app's own names beneath it.
- Once a hostname's move or removal is confirmed, its old app reads no request for it, even one whose visitor had hung up. The change waits for that app, as for an open request.
- An upgrade in place does not cut the reply of an app that has exited, or have the demo app count a POST twice.
- A reply with no length that an app ends during a large upload is no longer cut.
- A chunked upload waits for its app to wake. Chunks under a status line of `HTTP/1.0` are passed on.
- With `keep-alive=on`, a refused upload or a slow download no longer fails another visitor's request.
- An app that could not start for ten minutes cannot come to run twice on its box.
- A library app never gets another's request, and its cut reply never looks whole. An outage or a slow bucket no longer halts a library box whose apps close in time, and a `whenAppsDoNotClose` that throws or hangs stops nothing.
- A library box that is paused past its lease is killed, so that its apps never run beside their successors.
- An app's daemons die with it when their box is frozen past its lease, as by `docker pause`, unless they are only seconds old.
- During `cluster move`, an object that the new bucket loses reads as lost, and not as old. If the old bucket is lost or away, the fleet stops, so a `restore` there starts no second one.
- A box that dies during `cluster move` is sealed on time, and on its witnesses' word.
- `cluster move` names the boxes that were sealed while cut off, and apps that were deleted around a move leave no data in the new bucket.
- A kill of every process that is named `lamplighter` no longer leaves an app's daemons running beside its heir.
- A box with `--app-driver` refuses to start in a PID namespace, whose end would leave its apps running.
- An app whose processes nest deeply no longer crashes its box.
- An agent that has lost its guard always exits, also if a killed process is stuck in the kernel. So does one whose new guard hangs as it starts.
- `cluster move`, `recover` and `restore` miss nothing on a store whose listings end early, such as SeaweedFS.
- A command that stalls no longer deletes an app that was imported again, brings back a deleted one, or starts a second copy after a `restore`. A deletion during a split leaves no state behind.
- A remark in `--admin-token-file` is not a token.
- `/v1/ask` knows a name beneath a wildcard as soon as it is added, and a body that is too large gets its 413 in JSON.
- An edge serves from its `--data` only with the bucket that those routes came from, so a copy of it cannot reach another fleet's apps or end its boxes. It does so in a converted fleet too, and saves its routes again once a full disk has room.
- An upgrade in place gives no apps to an unreachable or slow box, kills no app in the middle of a download, and leaves a busy box its witnesses. A paused first process no longer stops all wakes.
- A ride survives the loss of a pool or an edge after an edge has restarted or come back. Upgrades and restarts of boxes do not lengthen the wait for a rider, and new apps do not join that wait.
- Before it starts an app that has nothing stored, a box checks the edge's route against the catalog.
- An edge that cannot read the newest catalog refuses lookups, and gives no older generation, in `/v1/changes` either.
- Sign-ups beneath a wildcard no longer fail its box's upgrade in place.
- An upgrade in place from this release loses no signal. For that, the process that you first started keeps its memory until the node is restarted.
- `apps move` picks no slot that waits for a rider, and an overfull pool does not refuse the drain of another.
- An export with a hostname such as `domain`, in an app named `app`, can be imported.
- For a day after a box with an empty `--data` has started a stopped fleet, `recover` asks for `--none-cut-off` or `--wait-for-rides`, since the bucket may be an old copy.
- With `ride-out`, a death no longer waits for `confirm-down` behind a balancer whose `Date` is fast, if a warden survives.
- `recover` no longer calls an app lost because its first deploy was interrupted, and `status` goes on naming a lost app that moves.
- `restore --lost-only` exits 1 if a binding is missing, or if an app still waits for its definition.
- `cluster upgrade` leaves no copy of an app's state behind, and knows a binding that the old `recover` replaced for a lost one.
- If a bucket has lost apps with both their hostnames and their state, an import starts them empty only with `--start-empty`.
- `recover` and `restore` finish beside a `cluster move`, and read a garbled part of the catalog again. `restore` releases apps that were held back, and does not take an `init` as proof that no box is cut off.
- `recover` keeps the last commit of an app whose move was interrupted or has stalled, and every hostname when the catalog's head is lost after an interrupted change.
- After `recover` or `restore`, an interrupted `apps create` can be repeated, and apps go on spreading over a raised `slots`.
- One changed digit in the roster, a beat or the catalog's head is found, by a checksum. A malformed message no longer ends the node that gets it.
- `recover` keeps the state of an app that was deleted and imported again. After a `restore`, an import refuses an `app_id` that the backup lacks, unless given `--start-empty`.
- A generation is not repeated when a hostname is added during a ride, or when a deleted app is imported again.
- A read that was sent again is never said to be unseen by the app.
- A box that stands in for a slow heir gives up a slot whose apps it may not run.
- A new guard is not given up while it warms up, and a SIGUSR2 that comes during a start is not lost.
- A failed start does not quote the `ready-path`, and an app's blank lines reach the log.
- When a box runs out of memory, the kernel kills a starting app before one that serves. This takes a stop and start of the box.
- A large import that dies holds other changes up for only a few seconds.
- Two `up` that start together do not share a store.
