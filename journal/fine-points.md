# Fine points of 0.7.0

[The manual](../README.md#manual) gives the rules and their limits. This page has the thresholds and rare cases behind them, under the same headings.

## Write an app

### Stopping

Where Docker would kill a process unasked, the box asks first:

| process | is signalled |
|---|---|
| One beneath a parent that handles the signal, such as npm, tini or a script with a trap | When that parent has exited, or at the timeout. A script that exits before its app may have passed the signal on, so that app waits for the timeout. |
| One that reads another's output, such as `tee` | After that one has exited |
| A sidecar, which is neither above nor beneath the process that listens on the app's port | After that one has exited, or has had its timeout |
| A background job with no handler | Last |
| `dumb-init` or `tini -g`, above npm or a script with no trap, and that npm | Never, since the app would get two signals. The box signals the rest in their place. |
| Any other | At once |

Each has the whole timeout from its own signal, and the run four timeouts in all. One that does not handle the `STOPSIGNAL` gets SIGTERM.
One that has had it from a wrapper gets [no second](../docs/limits.md#a-wrapper-can-cost-an-app-its-last-commit).

- An app with a longer timeout than its box's stops before its neighbours, so that their visitors do not wait.
- `apps show` counts the stops that ended in a kill.

### Planned moves

- A move needs a moment with no request open. To bring that moment about, the box holds back new requests that look like the long ones still open, by their method and path. So a long poll delays the next poll, and quick requests go on, but for a [known issue](../docs/known-issues.md#a-planned-move-holds-requests-for-long).
- Moves that only even out the load are called off rather than cut a request or a WebSocket.

### Starts and memory

- After a failover, each of the dead box's apps gets at least a fifth of a busy CPU, or half beside apps that compute for no request. A start reserves what the app took before, or else its `memory`. For a container with neither, idle apps sleep until the box's `--app-memory` is free.
- When memory runs short, the least used apps sleep first. Apps that are always on, or have asked to stay awake, go last.
- A start that would run out of memory while others are still stopping is killed, and queues again. If memory runs out all the same, the kernel is told to kill a starting app before one that serves.

### Failing apps

| if the app | the box |
|---|---|
| Stops listening, or fails its `ready-path` | Holds new requests, and restarts it unless it recovers within 10 s. |
| Has several requests, and answers nothing, or only 502, for `--hang-timeout` | Restarts it, if a client has given up and the box's own `GET /` fails too. So long polls are safe. |

### Apps that bring boxes down

- The hold is firm if the app had run as long before each of the last two deaths, and for 2 s or more. Otherwise it is tried again after 45 s, and a fourth death decides.
- After 15 minutes of a firm hold the app is retried, and is free once it has run for five. If its box dies instead, the pause grows fourfold, up to a day. A retrial needs [format 4](../docs/upgrading.md). Unless a box has joined or rejoined since the last death, there is only one retrial, and none on a fleet's last box.
- A deploy that succeeds, or `apps restart`, releases it. So does another box's death within five minutes, which it cannot have caused.
- A box that had lost only the bucket, and not the edges, says so when it rejoins, and its death then counts against no app. Killing one app's box three times in a row, each time just after it starts, looks the same. [The journal](harmful-apps.md) has the limits.
- Two deaths make no suspects if other deaths explain them.

### State

- Of commits that share a write, the latest wins. State is written less often while the bucket throttles.

## Promises

### When the deadlines run longer

- A warden can tell a beat's age if it was reading the roster before the death, no clock has jumped lately, and the dead agent was over 3 s old.

### Of the store

- A return to older data can be noticed if the data was copied with new timestamps, or if a node that saw the newer data still runs, or has kept its `--data`. One binding that goes back is also noticed if it is older than its last owner's beats say, or than a reply that an edge remembers. Otherwise the older data is served. So always run [`recover`](../docs/backup.md#recover) after restoring a bucket from a disk snapshot or with `sync`.
- A deleted beat can make a death known late. An older one is noticed if a warden has just seen the newer, or it is over 10 s older, or it has a new timestamp. If not, a box that is also cut off can be sealed early, and serve until its lease ends. Its commits are refused.

### What else holds

- A volume has a generation of its own, which each opening raises. So a save that was never confirmed may land between an heir's claim and its opening, which comes before the app acts.

### Of the boxes

- A box refuses to start where cgroup v1's freezer could hold it. After `docker pause`, a process group that the guard does not know of runs for an instant, as on a paused machine.

## Volumes

### Which folders

- An app gets its image's folders at any deploy, or when a command names the image. The command lists them, unless it leaves the image to be fetched at the first start. One that names no image gets those of its box's image at each start. Each begins with what the image has there.
- Folders belong to the app. A later image can add to them, but neither a deploy nor a rollback takes one away, and a rollback leaves their files and the three keys as they are, except to bring back a folder with which its version served. Only `volume=` takes a folder away. Its files are kept, still count against the quota, and return with the folder.

### What it costs

- A box caches the files that it reads. It keeps the volumes of up to 128 sleeping apps open, so their wakes need no request. An heir fetches the files that were in use while the dead box's lease runs out, so a failover takes no longer for a large volume. The list of a volume's files counts as its app's memory.
- One keeper serves all of a box's volumes. It gets at most as much CPU as the box's apps together, and shares that evenly. Its heap is at most a quarter of the machine's memory. When that runs short, the largest volumes get `ENOSPC` or wait for their uploads, and the small ones go on.

### Export and import

- Members are named as in the container, without the leading slash, and their owners are the container's numeric ids, which end at 65535. Modes, times, links, FIFOs and holes are kept, and sockets and extended attributes are left out. An export shows one moment, and needs room for the volume in `--temp`.
- An import replaces the whole volume. It also works before the app's first run. A folder that the archive lacks is filled from the image again. An export lacks the folders that `volume=` has taken away, unless that was all of them.
- The archive may be in GNU, pax or ustar format, and must not be compressed. It is refused if it is empty, damaged, cut short or over the quota, or has a device or a path outside the folders. What a killed import has uploaded stays in the bucket until the next import, the app's deletion, or a run of the app a day or more later.

### Snapshots

- A snapshot has the folders as a SIGKILL would have left them. Snapshots and restores work whether the app is awake or asleep. During a restore, requests wait as they do for a restart.

### Deletion

- An edge with the operator's policy finishes an interrupted deletion, and looks again for late writes. Restores and `volumes orphans` look in every `volume-bucket` that was ever set, even an empty one.

## Back up and restore

### Back up

- If the bucket has lost state, the command asks its owners to write their copies back. Otherwise it only reads. With a key that may not write, it waits for the owners' own checks, which take minutes in a large fleet and miss damage that keeps its ETag. It names the apps that are still lost then. If a binding is older than the boxes' beats say, the command fails, and asks you to [recover](../docs/backup.md#recover) first.
- Each volume is copied whole, as it was at one moment, and without its snapshots. If an app rewrites its files faster than they can be copied, the command takes a snapshot of them, for which its key must be able to write. A volume that the bucket has lost is named, and comes back as lost, never as empty.
- Only its owner may open a backup's folder.

### One app

| if | then |
|---|---|
| The app still has a volume | It gets a snapshot first. The state and the definition that are replaced are not kept. |
| A hostname is now another app's, or falls under a wildcard that another app has got since | It stays there, and the command names it. |
| The app has got more hostnames since | It keeps them. |
| Another app has taken its name | The command refuses. Give the old app a new name with `--as NAME`, which only a deleted app can get. |
| The backup is of another cluster, which this one was not restored from | The command refuses. Add `--source-is-gone` if the app no longer runs there. |

### Into another bucket

- A rehearsal stays one for good, and `cluster show` says so. It keeps all its volumes in its own bucket, and takes no `volume-bucket`. A bucket that a fleet has moved out of and that was then emptied looks like the backup's own, so restore into the present one. So does another store that has the same address from another machine, as `127.0.0.1` can.
- `restore` follows the fleet from the backup's bucket through any moves and restores. In a rehearsal, `--none-cut-off` speaks only of the copy's boxes.

### How the fleet is stopped

- `restore` and `recover` wait out `ride-out`. An old copy of the bucket may not show that setting. So they assume 24 hours, unless a running box, or a bucket or backup from seconds ago, shows less. They also do so for a day after a stopped fleet was started by a box with an empty `--data`, which cannot tell an old copy.

### Recover

- If `recover` is interrupted, the next run reports what was lost. After it or `restore`, every generation is higher than any that the bucket may have forgotten.

## Run containers

### The network

- The box connects to a container from inside its network namespace. No port is published, so nothing else can reach it. The kernel routes its outgoing connections, which leave from the address that the machine's main routing table gives its own. They take ports from `net.ipv4.ip_local_port_range`, so keep the machine's services outside that. Its port forwards apply only to connections to its own addresses.
- The private networks are 10.0.0.0/8, 172.16.0.0/12, 192.168.0.0/16, 100.64.0.0/10, 192.0.0.0/24 and 198.18.0.0/15.
- A container may have 4,096 connections, and open 2,000 a second. An attempt that gets no answer counts for 10 s. It is sure of 256, and beyond those a box's containers share 16,384. UDP has as many again, and an exchange counts until it has been quiet for 10 s, or for two minutes if it was answered.

### What a box changes on its machine

| | until |
|---|---|
| A link `lamplighterN`, with a route to a part of the reserved range 253.0.0.0/8 | The box ends, even by a crash |
| Two nftables tables of that name. Only the box can change them, so reloading your firewall leaves them alone. No packet passes without them. | The same |
| Two rules in iptables' `FORWARD` chain that accept that link, since Docker and ufw drop by default | The same. If every process of the box dies, the next box to start removes them. |
| If `net.ipv4.ip_forward` is off, `forwarding=253` on each link that did not forward, and the table `ip lamplighter-barrier`, of which each running box has its own copy | The last box ends. If every process of the box dies, the next box to start takes them over. |
| With that, the table `ip lamplighter-forwarding`, which stops routing between the links that did not forward, and which a box of 0.7.0 takes over | The same. If `ip_forward` was turned on by a box of 0.7.0, or unseen by a running box, it stays until a reboot. To be rid of it sooner, stop the boxes and delete it. |

- The box puts a missing link, rule or setting back within 10 s.

### Early starts

| if | then |
|---|---|
| The silent box comes back | The run is killed, with its output and its files. |
| The app's generation, definition or volume has changed meanwhile | The same, and the app starts afresh. |
| The run exits, or abandons a state call, or sends a packet to the outside | The same, and that counts as no failure. Its start's time limit runs only from its adoption. |
| The heir is short of memory | The run is killed first. No other app sleeps for it. |

- Nothing starts early while a first heir is awaited, since that may have died of one of the slot's apps.
- An app that was being moved starts early on its taker, unless its box was handing over all its slots.

### Images

- A version of an app has one build, so that no wake or failover changes its code. The app's box looks the tag up when `apps create`, `set` or `deploy` names the image, and the command fails if it cannot. An image that is named by its digest needs no lookup, which spares the registry when you create many apps. An app that is created while no box can take it gets its digest before its first start. A box that cannot get the exact image refuses the app, and `status` says why, so have your registry keep the images that are deployed. Each box pins `--app-image` for itself, from its first use until the box restarts, so name a digest there.
- A download resumes where it was cut, and fails after a minute without progress. A registry's `Retry-After` is obeyed for up to ten minutes, and a fetch that would wait for over a minute fails at once.
- A download gives way to a faster and more urgent one for at most 10 s, or for a minute if it is a standing heir's. A fetch ends when no app has waited for it for 10 s.
- A registry sends a layer once before it may share the box's copy. After that, its word counts for which of its repositories have that layer.
- When the disk runs short of space or inodes, unused images are removed, those that the box keeps as an heir last. The box's own `--app-image` may lie outside any `--app-image-dir`.

### What a container gets

- Files of ids above 65535 belong to 65534. A container inherits no variable of the box's.

## Define and deploy apps

### Deploy and roll back

- A `set` that names an image waits for up to ten minutes. It is stored without its image if the fetch fails, or another change is waiting. Before format 5 it is not fetched first if it is named by its digest.
- If a version that was set fails its first start, the last one that served runs instead. The keys that you set stay, so mend them with another `set`, or try them again with `deploy`. They are also tried again if the older version fails to start. If the box could not fetch the new image, the next start tries that again, and only the box's log says why it has not served yet. A job that fails does not fall back.
- If you interrupt a deploy, it goes on unless its box dies or hands the app over, and `apps show` says how it ended. Other changes wait for it, so a rollback then undoes it. A command that stalls changes nothing, and exits 1 (409 in the API), if meanwhile another has set the same secrets, or over eight changes have come and one touched its keys. So does a rollback after any other change. A [request id](../docs/api.md#late-and-repeated-changes) is known for the app's last eight changes, and repeats a failure too.
- An app with no `ready-path` is ready as soon as it listens. If a new version may not run on the app's box, another box fetches it while the old run serves, and the app moves only then.

### Scheduled jobs

- The pause between tries begins at 10 s, and doubles. A time that comes during a try is skipped. A run that the box could not start, as for want of its image, is no try.
- Balancing waits for a job, but a drain or a restart stops it. A deploy runs it at once, and so does a visitor, so give a job no hostname. Such a run has only the box's `--start-timeout`, unless the job's last time succeeded or `job-timeout` is set. Once an app has listened it is a server, and the failed starts of its later versions are treated as any other app's, unless they set `job-timeout`.

## Serve through outages, with witnesses

### During an outage

- Boxes ride on if one edge of three is lost, and a spare edge takes its place, in another pool if there is one. A box keeps the place of an edge that was lost in the hour before the outage, and meanwhile needs both of the others.
- Commits time out for the first 20 s, and then get 503 at once. A handover that falls due backs out after 2 s.

### When an operator must speak

- New apps are placed elsewhere during the wait. A command that takes a hostname from a riding box exits 1 after 90 s.

## Choose where apps run

### Where an app goes

- Failovers, drains and all other moves choose in the same way, so that none undoes another. Among the healthy boxes that the app may use, they prefer, in this order, one that has not lately failed to start this app; starts other apps; can bear its traffic within 85% of its cores, to the nearest tenth; has room; is in the preferred pool; is the app's standing heir, after a death or a failed start; or stays near its fair share.

### Standing heirs

- A standing heir keeps the image of a version that was set for the next run too. A box spreads its apps over as many heirs as it can, by the CPU that their starts take and that each heir has free. They are in other pools, unless the app needs or prefers this one, or the others have under a third of the boxes.
- An heir fetches while no orphan is starting. If it lacks the disk or the memory, another box is asked. An app that is asleep has no standing heir.
- With witnesses, an heir reads a binding once that has been still for 10 s, so a busy one is never copied.

### A planned move waits for its heir

- Nothing waits for an app that is asleep or fails where it is, or on a box that edges cannot reach. An unwell box waits for 3 s.
- Balancing and a slow box also wait for the app's own start, and for their box's orphans. A slow box or one that shuts down waits for starts for at most half of `--prepare-lead`.
- Apps that use three quarters of a box's CPU excuse its slow replies, until 30 s after they have ceased to. Orphans and refusals excuse any slowness for as long, but on a box that is not so busy for at most 90 s in all.

### What moves a running app

- A move restarts an awake app, so balancing is cautious. It moves at most a tenth of the awake apps each minute, or 30 in a small fleet, plus one for each orphaned slot, and sends a box apps only as fast as it starts them. It cuts no request, leaves a box alone while that has a dead box's apps to start, and waits while the bucket throttles.

## The API

### Calls

| call | command |
|---|---|
| `GET`, `POST /v1/apps` | `apps list`, `create` |
| `GET`, `PATCH`, `DELETE /v1/apps/NAME` | `apps show`, `set`, `delete` |
| `POST /v1/apps/NAME/deploy`, `/rollback`, `/restart`, `/suspend`, `/resume`, `/move`, `/confirm-lost` | The `apps` command of that name |
| `GET /v1/volumes/APP`, `POST /v1/volumes/APP/snapshot`, `/restore`, `/export`, `/import` | The `volumes` command of that name, or `show` |
| `GET /v1/apps/NAME/exec`, as a WebSocket | `apps exec` |
| `GET /v1/orphaned-volumes`, `DELETE …/ID` | `volumes orphans` |
| `GET /v1/top` | `apps top` |
| `GET`, `POST /v1/hostnames` | `hosts list`, `import` |
| `PUT`, `DELETE /v1/hostnames/NAME` | `hosts add`, `remove` |
| `GET /v1/hostnames/NAME/report` | `hosts show` |
| `GET /v1/fleet`, `/v1/boxes` | `status`, `boxes` |
| `POST /v1/drain`, `/v1/undrain`, `/v1/boxes/NAME/evict`, `/v1/boxes/NAME:INCARNATION/confirm-down` | The command of that name |
| `GET`, `PATCH /v1/cluster` | `cluster show`, `set` |

- Creating an app gives 201 or 409, and adding a hostname 201 or 200. In `--admin-token-file`, lines that begin with `#` are remarks, and `--admin-token` takes one line of that file.

### Late and repeated changes

Reads give the tag in the field `etag`, and in the header `ETag`.

| for a change to | read | its tag changes when |
|---|---|---|
| A hostname | `hosts show`, or `GET /v1/hostnames/NAME` | It is removed, or given to an app. |
| An app | `apps show` | It is deleted, or gets a new version. |
| Drains, evictions and settings | `cluster show` or `status` | Any of them is changed, except `slots` alone. |

- **An app's id is a tag too.** It matches every version of that app, and every hostname that the app has. With several hostnames, each must match one of the tags.
- **To name the app that is to get a hostname,** give its id as `app_id` in the `PUT`, or as `--expect-app-id`.
- **Give each change its own request id,** such as a random UUID, which it must contain if the change has a secret. Using one for another change gets 409 once the first has begun. Before format 5 it must have succeeded, and a change to a definition is known only to that app's other such changes. After a refusal you can give it again, but a change to a definition then
  still means the app that it first found.
- **Ids are remembered** for the next 10,000 writes of the catalog, the next eight changes to a definition, or the next 256 changes to boxes and settings that have conditions. `restore` forgets them all, and `recover` the last kind.
- **`apps confirm-lost` stores its id as it ends.** A restart, a move and a volume's commands store their app first, and a repeat keeps to it.

## Buckets

- A listing that ends early, as SeaweedFS's can among deleted keys, loses nothing: what must exist is read by name.

### Settings

| setting | comes from, in order |
|---|---|
| Endpoint | `--endpoint`, `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`, the profile, or else AWS |
| Region | An AWS endpoint's name, `AWS_REGION`, `AWS_DEFAULT_REGION`, the profile, or else `us-east-1` |
| Credentials | Keys in the environment, web identity, `AWS_PROFILE` (without SSO), the container's role, the instance's role |
| Trusted certificates | `AWS_CA_BUNDLE`, or else the JDK's. This holds for Azure too. |
| Proxy | `HTTPS_PROXY`, unless the store is in `NO_PROXY` |

Rotated credentials are picked up within 30 s, or a second after a rejection. If their source fails, a node never falls back to the next, since that would change its identity.

The store's certificate and host name are checked, and redirects are not followed. A 5xx, a 409, a timeout or a load balancer's page is never taken for a verdict on a
write, and a 404 is checked by a listing.

## The edge

### Readiness

- An edge that alone has lost the bucket is unready after 15 s, and refuses requests after 30 s if the catalog has changed.

### Limits

- The edge's limits follow from its limit on open files. At 20,000, an edge holds 12,000 requests or carries about 7,000 streams.

### Metrics

These are the ones to watch first, and [`alerts.yml`](../deploy/prometheus/alerts.yml) has rules.

| `lamplighter_…` | meaning |
|---|---|
| `edge_dark_slots`, `edge_orphan_age_seconds` | Slots that cannot be routed, and for how long |
| `edge_refusals_total`, `edge_failures_total` | Requests that no app saw, and errors after one may have |
| `edge_held_requests` | Requests that are waiting now |
| `pool_share_after_loss` | [How full the fleet would be](../docs/operating.md#capacity) without this pool. Over 1, it would not fit. |
| `app_failing`, on a box | Apps that are failing |
| `heap_bytes{state="live"}`, `direct_bytes` | A node's memory |

## Manage hostnames

### Names and ids

- If `--app` names no app, one is made, which runs the boxes' default app. That is refused if another app serves the hostname, even by a wildcard, or if all boxes run containers and have no `--app-image`. So a mistyped name takes no hostname away, and a refused `apps create` leaves no empty app behind there. `--create-app` makes it anyway, and `--expect-app-id` never does. An import refuses only the first case.

### Import a list

- The file is UTF-8, with up to 20 million hostnames. It can be as a spreadsheet saves it: with commas, semicolons or tabs, a title, `#` remarks, blank rows and other columns. Leave a missing app's cell empty: `NULL` in any case, `None`, `nil`, `undefined`, `NA`, `NaN` and `nan` are refused, unless the row has an `app_id`.
- An import adds all of its hostnames or none. A refusal names every bad line, `--skip-bad` imports the others, but no name that is given to two apps, and `--dry-run` only checks. A row joins an existing app only if it has that app's `app_id`, or you give `--adopt`. After a restore, an app's name may be an earlier customer's again, so do not give `--adopt` then. `--start-empty` accepts the apps that a restored or recovered cluster lacks, and nothing else. The id of a deleted app is refused. Other changes may wait while a large import runs, for about 7 s for each million names.

### Move hostnames between apps

- A hostname's move takes longer while the old app is still at work on a request for it, even one whose visitor has gone. The app gets the box's `--drain-timeout` to finish, and must at least have read the request, and a WebSocket's messages. So a name leaves a hung app, or one that never reads such messages, only once the box has restarted it.

## HTTP between visitors and apps

### Replies

- Whatever an app sends beyond the end of its reply is dropped, as is a body after `HEAD`, 204, 205 or 304.
- Behind a proxy that does not send `X-Forwarded-Full-Duplex: on`, such as nginx, a 2xx reply that begins during an upload waits until the upload ends, or 256 KiB of it have gathered. For any other client only the reply's body waits, and only while that client keeps sending. One that has closed would answer it with a reset, and drop what it had yet to send.

### Connections to an app

- With `keep-alive=on`, a connection still ends after an exchange that servers often get wrong, such as a `HEAD` or a refused upload. Node and uvicorn need the setting because they accept only one connection in each turn of their event loop.

## Embed a box in a Java program

- If an app has secrets, the box reports its exceptions without their messages, which could quote one.

### When the lease ends

- From the time that the box closes its apps, `isHeld()` is false and a commit is `FENCED`. No shutdown hook runs when it halts the JVM.

## Run apps without images

### Users

- An app keeps its user on that machine, and a later app of the same name gets another. The record of that is in `--app-user-dir`, so keep that folder for as long as the apps' files. To free a deleted app's user id, delete its files, and then the link there that is named for the id.
- An app's user has no home and no entry in `/etc/passwd`, and gains nothing from `sudo`. The program starts in the agent's working folder, or in `/` if its user may not enter that.

### Drivers

- A box needs the machine's own process ids, because the end of a PID namespace would leave nothing to stop the apps outside it.

## Troubleshoot

### A box is sick

- A box that edges cannot reach gives up its apps. If only one edge has that trouble with many boxes, the edge turns unready instead. Their packets have at most 1,280 bytes, so a tunnel between them needs no tuning.

## Run a fleet

### Watch it

- `status` exits 1 for a planned move once it has been stuck for 10 s. `Epoch` counts the changes to the roster, and `FULLEST` is the most slots on one box.

### Restart a node

- With `--cloud`, a box that restarts stays out of the fleet while the notice stands. Under `ride-out`, no box seals its predecessor.

## Commands and settings

### Commands

- A command acts on what it first read, and leaves alone a name that was given out again since it began, or a box or setting that was changed since. One that dies holds up other changes for about 3 s.
- Boxes and edges ignore SIGHUP.

## Upgrade

- An upgrade fails if the new process does not start, or a box has lost the bucket, stays busy with moves, or has a changed `--secret-key-file`. It also fails when an earlier process is stalled, or many still have connections; SIGTERM ends one of those.
- The old process finishes its connections, which still end with the lease. A box that was unreachable, slow or on probation stays so.
- Once the format is raised, an older node that was paused stops at its next read. An older `recover` that is already running can still make every box rejoin.

## Move to another bucket

- Nothing moves unless every node that answers can use the target, and no other move is accepted until this one ends. If copies landed in the new bucket after it was emptied, `restore` asks you to empty it again. [Its own page](moving-buckets.md) has the design.
