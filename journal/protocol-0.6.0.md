# The protocol of 0.6.0, with its numbers

A record of the cases and timings as they stood shortly before 0.6.0, for reading beside the other pages here. It is not kept up to date.
[The protocol's page](../protocol/README.md) has the rules, and the code has today's numbers.

## One failover

1. The box's beats stop. An edge that has a request for it suspects it within half a second, and holds the rest (`SilenceDetector`).
   Its lease runs out, counted from when it sent its last beat, and it stops serving if it still runs (`Lease`).
2. After two missed beats a warden names a **standby** for each of its slots (`Standbys`). Each reads its binding and prepares the apps.
3. Once a warden has seen that beat unchanged for a whole lease, and the store's stamps agree, it seals the beat (`SealRule`).
   A late beat and the seal have the same condition, so exactly one of them wins. A warden that was not watching dates the
   beat by the roster's revisions instead (`RevisionClock`).
4. The warden signs a receipt for the seal, which makes the standbys the heirs (`SealNotices`). Edges pass it to them.
5. Meanwhile it writes the roster without the box (`RosterWriter`). With no edge, heirs find that at their next poll.
6. Each heir writes itself in at a higher generation (`Claim`). That same write shuts out the old owner's commits. Slots that requests
   are waiting for go first, and then those that another heir was given lately and may not have claimed (`HeirChanges`), within the budget.
7. The heir gives its word, and the edges route to it. It wakes the apps that the dead box's beat called busy (`Preparation`), unless they are suspects.

That is two bucket calls in a row from the end of the lease: the seal and the claim.
If only the agent dies, its guard stops the apps and seals at once. There is no lease to wait for, and the heirs read the bindings afterwards.

### Receipts

A warden signs each revision of the roster that it writes, with its TLS key. Edges tell the boxes that it concerns, and each asks one edge for the changes (`RosterQueries`).
A box takes them only if a member signed them and they continue its own copy's hash chain (`RosterUpdate`). Otherwise, or after 250 ms with no answer, it reads the bucket.

A receipt shows that a write happened, never that it is the latest. So wardens read the bucket, and so does every box after a lapse, before it takes over from the wardens,
and at least every 14 s. In a fleet of over 270 boxes, the polls between those reads go to an edge.

### Standbys

A standby is next in line for one slot of a silent heir. It can take nothing from a member, so a false alarm costs only its read.
The standbys of a failing pool come from the other pools, if those are two fifths of the fleet.

| the standby finds that | it |
|---|---|
| the silent heir owns the slot | waits for the seal, and then writes over the version that it read |
| the slot is an orphan, which the heir never claimed | claims it at once, and hands it over if the heir comes back. A new slot is left to its first heir until it is 20 s old. |

The slots of a box that is unwell or on probation get standbys too. A box puts itself on probation while it has claims to make and each of its calls takes 2 s or more, or one claim has hung for 4 s while its beats land.
Quicker boxes then take those orphans.

A box that has crashed or been sealed twice, with less than five steady minutes between, is on probation until it has kept its lease for 30 s (`Strikes`).
Each time that it fails again after a probation, the next is twice as long, up to 34 hours. Crashes within one raise it to 4 minutes at most. A clean restart clears the count, and a fault that no box outlived adds nothing to it.

If the standby goes silent too, or must give its slots up, the warden names another and opens the slot to all. Every box then tries those that have changed heir lately, up to twice as many as it holds (`OpenSlots`). So a chain of
dying heirs costs two missed beats for the heir and one for the standby, however long it is.
On a slow bucket, more open slots than one box would try are left to their standbys.
If the heir is unwell or stuck, and no box is fit to stand by, the unfit and the drained claim those of its slots that stay unowned for 5 s.

## A planned move

A draining box says so in its beat, and the warden names other heirs. The owner serves on until a quiet moment (`Handover`, `QuietMoment`).
Then it stops admitting requests, stops the apps, and only then writes the release (`Holding`). The heir claims. Edges hold new requests for that
moment. Rebalancing, `drain` and a failing health command all use this one step.
With `ride-out=on`, a slot closes and is released only just after a beat has landed (`WriteProbe`), and serves again if none does.
A box never chooses an heir. Its beat says which apps it turns away, and which slots are too busy to be rebalanced.

Boxes that are shutting down queue (`ShutdownQueue`), so that a little over 2,000 slots move at a time under the default budget. The others go on
serving until their turn, for which they wait 120 s at most. If no box is left to take slots and the bucket is well, none waits.

## The catalog

One conditional write of the catalog's head commits a change of any size. The head has a log of recent rows, counts for each slot, and the names of immutable pages. Every row is stored twice, by name and by slot.
The log is compacted into a buffer page, and a full buffer into leaves, which split (`Compaction`). So one change reads two pages, a box reads only its own slots', and `status` reads counts. An edge keeps every name, in about 36 bytes each.

A commit that is slow and has rivals reserves the head, and renews that each second (`Reservation`).

When `slots` is raised, edges that may write the catalog move apps into the new slots, a few hundred at a time (`SlotSplit`). That restarts those that are awake, and `rebalance=off` pauses it.
Edges double `slots` themselves beyond 2,048 apps to a slot, up to 8,192 or what the deadlines allow.

## A change to one app

No change to a hostname or an app hands a slot over. One commit to the catalog decides it, and leaves some rows **unsettled**. The steps that follow decide
nothing, so any operator or edge may take them, however late (`Settlement`). Each is an order: the owner carries it out for that app, and removes it from the binding (`OrderRunner`).

| change | orders | then the catalog |
|---|---|---|
| A hostname leaves an app | Fence the app: refuse its requests that an older catalog routed, and end those for that hostname. | Lets the hostname go to its next app. |
| An app is deleted | Stop it, and drop its state. | Frees its name. |
| An app moves to another slot | Stop it; give the other slot its state; and afterwards drop the old copy. | Routes it to the other slot. |

Edges tell the owner to look. If none does, the operator says so through the roster.

The catalog keeps one number, the **mark**: the highest generation that any hostname has left behind. An app that takes a hostname is raised above it by an offset
of its own (`Raises`), so removed hostnames need no lasting record. An edge answers 404 only after a read of the catalog that began once the request had come.

## State

A binding holds its slot's latest commits, up to 8 KiB. The rest lies in a tree of immutable pages that the binding names (`Fold`). The owner writes new pages first, so the
conditional write on the binding stays the only commit point. Neither a commit nor a claim grows with the neighbours' state. An heir reads an app's page when the app is
asked for, and copies the others to its disk at leisure, so that they can wake in an outage (`PageUpkeep`).

## Definitions

An app's definition lies beside its state, in the same page, so it moves, is backed up and is cached with it. An operator changes it by adding an edit and an order to the binding in one
conditional write, which orders the versions (`DefinitionChange`). The write that removes a deploy's order says how it ended. If that is a release or a claim, the old version stays, and the command tries again.

The catalog says only that an app is defined, so that a lost binding cannot leave it running with the boxes' defaults. An owner wakes an always-on or scheduled app by making
a route from the catalog, as an edge would (`UnaskedWakes`).

## A box that cannot write bindings

No seal frees the slots of a box that beats. So the box **disowns** one: it stops the apps, and lists the slot and generation in its beat (`DisownedSlots`). A warden copies that into
the roster, and the heir or standby claims. That covers its earlier generations too, and is final, even if the hanging write lands later.

When a call hangs, the box tests its access, and says that it is **stuck** if the test fails while beats land (`BindingAccess`). Every other box then tests its own, so heirs are chosen among those that can write.

| what hangs | the slot is disowned |
|---|---|
| A release, or a claim that cannot be read back | After 10 s, since it is dark anyway |
| The last commits of a slot that has closed | After 20 s |
| A commit of a slot that serves | Once the box has been stuck for 10 s, and for 5 s after another's beat showed a passed test (`AblePeers`). If no box can write, all serve on. |

## A box that edges cannot reach

An edge writes the boxes that it fails to the bucket (`ReachReporter`). A box that hears no edge, or hears that it is blamed, reads those
reports (`RollCall`). If some other box is reached better (`ReachReports`), it says `unreachable` in its beat, and a planned move follows.
The edge has the cases.

## Placement

One function chooses every heir and standby (`Placement`). Each slot ranks the boxes by a rendezvous hash of their names, and goes to the highest of those that
suit it best. The result depends on the loads, so a warden works it out once and records it in the roster. Two boxes on different
epochs therefore hardly ever race for a slot.

Beats say what each slot costs. A beat's size shows in a listing whether that has changed (`LoadNews`), so the leading warden reads only those, and a failover waits for no read.
It plans moves from live boxes once a second (`Balancer`).

Apps are dealt round the slots in the order in which they are added, and stay there unless they are moved. Up to the fleet's number of
slots, each app has an object of its own. Beyond that they share, so the work of a failover stops growing with the hostnames.
Apps in one slot fail over together.

The operator creates a slot's object before the roster opens the slot, so a missing object is always damage. It writes over a placeholder, so that no late create can hide
such a loss (`Placeholder`). The roster says what was created (`InitialBindings`), and the first heir claims without a read.

## The request budget

The setting `budget` is the requests a second that the bucket takes. Nodes share no counter, so each works out its own part (`Budget`). Retries count too.

| class | gets | when the bucket throttles |
|---|---|---|
| Beats, the roster, seals | What `Timings` sets aside. They never wait. | Leases stretch, once commits are down to their reserve. |
| Claims and releases | The rest, called the spare rate. Each box's share is its share of the moves, and up to twice that if it falls behind, so all finish together. | The share of calls that it accepts, and at least a third. If it is slow, what a brown-out leaves: about 740 a second at 600 boxes, and half of that while a seal is due. |
| Commits, and operators' commands | Whatever is idle. On one box, the slot that was saved longest ago goes first, and none begins while 16 MiB are being written. | Each throttle halves the node's rate, down to an eighth of its fair share, or one request in 4 s (`Borrowing`). |

On a slow bucket, seals go first. While one is due, claims do not catch up, and boxes leave the seals to whoever renews the mark for 10 s longer.
Wardens begin no drain or rebalancing meanwhile, for 45 s at most (`MoveSchedule`).

## The lease, and when a box is sealed

A box beats every 1.5 s, at a random phase, or less often in a fleet whose beats would take over 37% of the budget. Its lease is that period plus about 6 s,
which rides out an outage of 5 s (`Timings`): 7.2 s up to 1,700 boxes, 8.8 s at 3,000 and 12.1 s at 10,000.

When writes fail, a live box can look dead. So a warden that sees a late beat writes its own four times a second, and counts only the time between two that
both landed (`WorkingTime`). It seals once the lease is over and the box has been silent for about 3 s of that time, the last 1.5 s of them with no other lapsed box
coming back (`SealRule`). For a box that called itself unwell, the warden's reads of the roster must have worked for as long.

## When the bucket is in trouble

| trouble | what happens |
|---|---|
| A call stalls | A copy goes out on another connection after half a second, or twice the recent latency. Only the first and the latest copy stay open. |
| It is slow or throttles | Boxes state longer leases, up to 20 s, and beat less often. Wardens wait longer. Rebalancing stops. Claims and hand-overs slow down, and a throttled beat or read of the roster is sent again sooner. |
| It is away for up to 5 s, with the default lease | Nothing. The limit is the lease, less one beat's period and 0.6 s. A beat's last retries are timed to land just before serving must stop (`BeatBackoff`). A beat that stalls just before or after adds to that box's outage, so a few reads can wait. |
| It is away for longer, or refuses every write | Leases lapse and apps are frozen. Edges hold requests. When it returns, each box beats, reads the roster and carries on with every binding. |
| It fails reads, and takes writes | Boxes serve on. One whose lease has lapsed cannot resume without the roster, and stops beating after 20 s, so a warden that can read seals it. A warden whose own reads mostly fail records no box as unwell. |
| It comes back with older data, or without its roster | The node that notices stops serving and halts the roster, which stops the others. So it is for one binding or the catalog, even if it has been written again since. `recover` goes on from there. |
| A node that knows this cannot halt it yet | An edge leaves its proof in `edges`, which wardens read every 2 s, and every box before it first hears an edge (`DamageReporter`). A box tells its edges, and does not exit until the halt is stored. |
| It went back while a box was stopped | The box compares it with the roster and the bindings that it had seen, which it keeps in `--data` (`MemoryKeeper`). If it saw a rival history at another address, or another cluster, it keeps out and halts nobody. |
| It was recovered while a box slept with its clock stopped | It reads the roster before it confirms a commit: always where `If-Match` creates missing keys, and elsewhere when the store's stamp shows that its last read is 18 s old (`CommitConfirmer`). |
| One binding is deleted or corrupt | Its owner reads the roster, writes its own copy back, and hands the slot over (`Holding`). It finds out from an edge's listing, or with no edge by reading each in turn (`BindingChecks`). With no owner, the slot is dark until `recover`. |
| One box's beats land, and its writes of bindings do not | It gives those slots up through its beat. |
| One beat is deleted or corrupt | A warden bars the box with an eviction in its place. The box kills its apps and joins again; if it is dead, it is sealed 20 s later. |

The bucket is **away** for a node when its reads, or its writes, have had no answer for 2 s (`BucketHealth`). A throttle is an answer.

## When wardens fail

Any box can do a warden's work, and the progress mark tells it when it must. The first warden renews the mark every 3 s, and at once when the first member falls silent (`ProgressReport`). The mark names
each silent member, how long its beat has been watched, and when its seal is due. Whoever writes the next mark carries on from those times.

The wardens' work is late when the mark is 5 s old, or a member that it names is still there at its due time. Each box has a rank, and
does the work itself after a further delay that grows with that rank (`Takeover`): 1.2 s for the first box after the wardens, and 6 s for the last.
There is no election. A box that is being throttled leaves the work to the first 32, and so does one that sees 32 before it beating on a slow bucket.
While it remembers either on such a bucket, it waits 10 s longer, and only for a late mark.
There the writer of the mark paces its seals to what a brown-out leaves (`CallPacer`), and the others hold back. It stays on duty until three boxes before it are
seen to beat, and another has written the mark.

## The deadlines as a sum

`Timings` holds every period, and `Deadlines` adds them up along the slowest path. The wardens die, and so does the box that takes over.
Further deaths among them add nothing. In seconds from the last stored beat, with default settings and 8,192 slots:

[The protocol's page](../protocol/README.md#the-deadlines-as-a-sum) has the table.

On a sound bucket the store's clock has also stepped, so each beat must be watched for its whole lease. In a brown-out every lease is 20 s, and a tenth of the calls fail.
Claims take the longer of their requests and their bytes: 12 KiB each way, at 50 MB/s for each survivor. Heirs that die as they claim are not in the sum: see standbys.

`cluster set` works out the sum for the fleet as it is. It refuses a change that would miss a deadline, or miss one by more than before, and names the
`budget` that would do. `status` says when the fleet has outgrown its budget.

## The quorum

Each beat states a lease of 20 s and names a **term**: up to three edges, in different pools where possible, and a short lease. The box asks
them for vouches five times in each short lease, and serves only while enough are fresh. An edge that hears nothing for a whole short lease
withdraws from the term for good, and tells the wardens. Enough withdrawals prove that the box has stopped, and it is sealed at once.

| edges | vouches to serve | withdrawals for a fast seal | vouches to ride | withdrawals that end a ride |
|---|---|---|---|---|
| 3 or more | 2 | 2 | 2 | 2 |
| 2 | 1 | 2 | 2 | 1 |
| 1 | 1 | 1 | 1 | 1 |

- A box that loses its quorum beats at once, naming other edges or none. It is sealed only if that beat is slower than the withdrawals.
- An edge withdraws only once another box's beat has just landed, and never for a silence in which it was itself not running.
- Whoever holds the keys of two edges could have a live box sealed while it serves, for up to one short lease.
- A box states a longer short lease, up to 10 s, for a while after its vouches have come late. `lamplighter boxes` shows it.

## Riding out an outage

A box whose beat has run out serves on while its witnesses vouch, until `ride-out` has passed since it sent its last stored beat.

| event | outcome |
|---|---|
| The bucket is away | Reads are served. Commits time out until the last beat's 20 s are over, and then answer 503 at once. |
| The bucket returns | Each box beats, reads the roster and carries on. Nothing moves. |
| A box or a link stalls meanwhile | That box pauses, and rides on afterwards. |
| One edge of three is lost, or its whole pool | The other boxes ride on. A spare edge takes the empty seat. |
| An app sleeps | It wakes, unless it has a commit unsettled, or must commit to start. |
| A handover is due | The slot's requests wait 2 s, and its box serves it again. A box that is asked to stop serves on for about 150 s, and exits 1. |
| A slot has been released or its box sealed, and nobody has claimed it | It is dark until the bucket is back. |
| Only some boxes lose the bucket | After their 20 s, wardens have them stopped in turn, as fast as their slots can be claimed, and within 10 s. |

## What the promises assume

| assumption | needed by | if it fails |
|---|---|---|
| The store makes `If-Match` and `If-None-Match: *` atomic, and its reads and lists see every write that was acknowledged or has been read. | All | `init` and `doctor` test this, with a race, and refuse the store. See buckets. |
| Each node's elapsed-time clock runs within 0.5% of true. Wall clocks do not matter, as long as the store accepts their signatures (15 minutes on S3). | One server | A box could serve for a moment after its seal. Generations and commits are still safe. |
| That clock runs on while the machine is suspended. Linux's `CLOCK_BOOTTIME` does, unless a hypervisor freezes and hides it. | One server | The box serves reads until its next beat or roster read, a few seconds at most. Its commits are refused. |
| The box's kernel is running when the lease ends, and cgroup v1's freezer does not hold the box. For a process that has left its app's process group, the box's cgroup is not frozen then. | One server | The apps wake with the machine for an instant, as promise 1 says. |
| The store's clock has not stepped back since the fleet last started from cold or was recovered, or a running box reaches the bucket. | Rising generations, when the bucket has lost its newest data | `recover` has nothing but that clock to take its floor from. Otherwise steps do no harm: none can seal a serving box, or put off a seal past the lease that a beat states. |
| The bucket takes `budget` requests a second. | The 60 s | Claims take longer: each slot costs up to two requests. `cluster set` refuses a change that would miss a deadline, or miss it by more than the fleet already does. |
| A driver starts its apps in the run's cgroup, and no app that is root leaves it. | One server | What runs outside gets no request, but may not be stopped in time. |
| No box has `--without-cgroups`. | One server | A process that leaves its group is never stopped, and busy apps can delay their own freeze. Their commits are refused. |
| When a bucket comes back with older data, it has been copied with new stamps, or some node that saw the newer data is still running, or is a box that kept its `--data`. | Damage stops serving | Nobody can tell, as after a disk snapshot, or a `sync` that skips unchanged objects. The older data is served, at higher generations. Always run `recover` after such a restore. |
| The store checks a write's condition also when its own read of the object fails. | A confirmed commit stays | A late write can replace a newer one. No client can test for this; see buckets. |
| Nobody deletes a member's beat. On a store that ignores a delete's condition, a warden's late delete of an earlier one can. | The 45 s | Its death is known only after a watch of the longest lease, which an outage can put off past the deadline. |
| If one beat alone goes back to an older version, a warden can tell before it sends the seal: it has just seen the newer beat, or the beat went back by over 10 s, or it has a later stamp than the wardens knew it by. | One server | A box that is also cut off from the bucket can be sealed before its lease ends. It serves until then, or until an edge reads the roster and tells it. Its commits are refused. |

An owner finds out in about 10 s, or 40 s at 8,192 slots and twice that with no edge, that the bucket has lost its binding or gone back on it. It takes eight times as long while the bucket is slow. Until then it
serves the right state from memory. If it dies first, its apps are refused until you restore their state or give it up.

Nobody can tell a silent box from a live one until its lease is over. Until then an edge's lookup still names it. The
requests that an edge sends before it suspects the box end in 502, and later ones wait.

## How each is checked

| promise | in the simulator | in drills | end to end |
|---|---|---|---|
| 1: generations | `GenerationsRise` | `generations_only_rise` | `FailoverIT`, `DamageIT` |
| 1: one server | `OneServer`, `SealedMeansStopped` | `one_owner_at_a_time` | `GuardIT` |
| 2 | `CommitsKept` | `bindings_are_kept`, `commits_count_once` | `FailoverIT` |
| 3 | `DeathKnownIn45`, `BeatingBoxLives` | `deaths_known_in_45s`, `beating_boxes_live` | `DrillIT` |
| 4 | `ReboundIn60`, `RightBox` | `orphans_rebound_in_60s`, `only_the_owner_answers` | `DrillIT`, `EdgeIT` |
| No request is sent twice | `SentOnce` | `commits_count_once` | `EdgeIT` |
| An outage moves nothing | `OutageTest`, `PeerFailuresTest` | `outages_move_nothing` | |
| Damage stops serving | `DamageStopsServing`, `RollbackHalts`, `OwnerKeepsState` | | `DamageIT` |

The audit checks them once more, from outside. The models check exhaustively that a sealed box
never serves, with witnesses and without.
