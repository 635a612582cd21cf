# Bugs

`python3 -m testing.suite.bug_index` writes this page, and guesses each subject from its words.
An *open* bug is a [known issue](../../docs/known-issues.md), or a missed target.
A *limit* [cannot be fixed](../../docs/limits.md).
A *closed* one was fixed, went with its feature, became part of another, or was no bug.

| subject | open | limits | closed |
|---|---|---|---|
| [Tests and tools](#tests-and-tools) | 0 | 0 | 37 |
| [Volumes](#volumes) | 1 | 2 | 55 |
| [The Java library and drivers](#the-java-library-and-drivers) | 0 | 0 | 42 |
| [Witnesses and outages](#witnesses-and-outages) | 10 | 1 | 47 |
| [Upgrades and changes of bucket](#upgrades-and-changes-of-bucket) | 1 | 0 | 47 |
| [Backups and damage](#backups-and-damage) | 2 | 7 | 103 |
| [Images and containers](#images-and-containers) | 4 | 0 | 64 |
| [Deploys, jobs and secrets](#deploys-jobs-and-secrets) | 0 | 0 | 49 |
| [HTTP](#http) | 4 | 3 | 61 |
| [Hostnames, commands and the API](#hostnames-commands-and-the-api) | 2 | 1 | 88 |
| [Stores](#stores) | 1 | 3 | 23 |
| [Stopping and isolating apps](#stopping-and-isolating-apps) | 3 | 4 | 56 |
| [Placement and starts](#placement-and-starts) | 9 | 0 | 67 |
| [Leases and failover](#leases-and-failover) | 12 | 2 | 71 |

## Tests and tools

**Closed**

- [F9: a commit that its sender had given up overwrote a later one](F9-earlier-commit-overwrites-a-confirmed-one.md)
- [F23: the stand-in store forgets acknowledged writes without a word](F23-store-forgets-writes-after-log-damage.md)
- [F24: a damaged table makes the stand-in store deny its bucket](F24-damaged-table-hides-the-bucket.md)
- [F66: a ninth edge could not report a box](F66-ninth-edge-cannot-report.md)
- [F73: one app's idle visitors filled an edge](F73-idle-visitors-fill-the-edge.md)
- [F85: a throttle does not slow an app's commits](F85-commits-not-slowed-by-a-throttle.md)
- [F88: the stand-in store outlives a failed sync, and stores keys that it should refuse](F88-store-runs-on-and-takes-bad-keys.md)
- [F113: the SQLite example never starts under a long app name](F113-sqlite-example-with-a-long-name.md)
- [F119: one app's leaked connections to the state API got a neighbour killed](F119-state-api-connections-starve-the-box.md)
- [F121: an app started in a folder that it could not enter](F121-app-starts-in-a-closed-folder.md)
- [F156: an edge tried only the first address of a box's name](F156-edge-tries-one-address.md)
- [F209: an app read a closed folder through its working folder](F209-working-folder-opens-a-closed-one.md)
- [F220: `bin/test` failed on a machine without Caddy, nginx or HAProxy](F220-tests-fail-without-a-terminator.md)
- [F251: `recover` dropped a member whose beat it had barred and not sealed (the checker's fault)](F251-recover-leaves-a-denied-beat-unsealed.md)
- [F253: nine tests failed for an ordinary user with no locale](F253-tests-fail-for-a-newcomer.md)
- [F269: the checker blamed an app for state that its operator had asked for (the checker's fault)](F269-checker-misses-a-named-app.md)
- [G33: a remark in the token file is a token](G33-remark-in-token-file-is-a-token.md)
- [G85: a deploy that cannot fit fails visitors](G85-deploy-that-cannot-fit-fails-visitors.md)
- [G86: a body that is too large gets no JSON error](G86-too-large-body-gets-no-json-error.md)
- [G99: a long log line lost characters](G99-long-log-line-loses-characters.md)
- [G147: an app's variables need no token on loopback](G147-variables-need-no-token-on-loopback.md)
- [G297: a distant writer misses the gap that it asked for](G297-distant-writer-misses-its-own-gap.md)
- [G310: a lost order counts as done](G310-lost-order-counts-as-done.md)
- [G430: the test of a hanging key could overwrite its binding](G430-test-of-a-key-could-overwrite-it.md)
- [K37: a test of the heap failed on a busy machine](K37-heap-test-fails-on-a-busy-machine.md)
- [K38 and K39: checks that were weaker than the promises](K38-checks-weaker-than-the-promises.md)
- [K84: an app's blank lines are dropped](K84-logs-drop-blank-lines.md)
- [X12: a box that exited in a drill left no trace](X12-box-that-exits-leaves-no-trace.md)
- [An app that closes its port for five seconds is killed](app-that-relistens-in-5s-is-killed.md)
- [Leads from the test of backups](leads-from-the-test-of-backups.md)
- [Leads from the independent test of the guard in 0.6.0](leads-from-the-test-of-the-guard.md)
- [libnftables aborted a process that was clearing up after many connections](nftables-aborts-at-a-high-descriptor.md)
- [One app's refusal was given to other customers' calls](one-apps-refusal-is-given-to-its-neighbours.md)
- [A run that was starved of a core was restarted as hung](starved-run-is-taken-for-hung.md)
- [A test's box answered after it had been sent SIGSTOP](stop-signal-takes-effect-late-in-tests.md)
- [The trial mount's loop read from a descriptor that was no longer its own](trial-mount-reads-anothers-descriptor.md)
- [The tests of upgrades failed on a busy machine](upgrade-tests-depend-on-a-short-lease.md)

## Volumes

**Open**

- [A full volume that is closed can drop out of `status`](full-closed-volume-leaves-status.md)

**Limits**

- [An heir serves a volume whose last saves the store has forgotten](forgotten-save.md)
- [A live SQLite file can show unsaved bytes to a reader that passes for SQLite](unlocked-read-of-a-database.md)

**Closed**

- [X4: a late first head revived a volume that a paused sweep then deleted](X4-late-first-head-revives-a-swept-volume.md)
- [The API set a `volume-bucket` that the doctor had not seen](api-sets-a-volume-bucket-unexamined.md)
- [Commands took a volume that had gone back for a sound one](backup-misses-a-volume-that-went-back.md)
- [A backup held one day's state with another's volume](backup-mixes-two-times.md)
- [An app on its box's image started on an empty volume after a loss](box-image-app-starts-empty-after-a-loss.md)
- [An app on its box's image got no volume](box-image-gets-no-volume.md)
- [A box that cannot open volumes keeps their apps dark, and their visitors waiting (fixed)](box-without-its-volume-bucket-keeps-apps-dark.md)
- [A database could never finish its recovery on a volume](busy-postgres-never-comes-back.md)
- [The cleaner made a whole volume unreadable](cleaning-makes-an-unreadable-index.md)
- [Reads that waited for the bucket held up all others](cold-reads-block-a-ride.md)
- [An image with a very deep `VOLUME` killed boxes](deep-volume-path-kills-boxes.md)
- [A stop killed an app that was saving to its volume](deploy-kills-redis-as-it-saves.md)
- [A `VOLUME` with dots, or behind a link, was dropped in silence](dotted-volume-is-dropped.md)
- [An early run gave up on its database unseen, and then served without it](early-run-gives-up-unseen.md)
- [Errors about a `volume-bucket` blamed the cluster's bucket](errors-do-not-name-the-volume-bucket.md)
- [A failed deploy filled the volume, or spoilt the next deploy](failed-deploy-fills-the-volume.md)
- [Writing a large index killed the keeper](flattening-an-index-kills-the-keeper.md)
- [A restore into another bucket replaced the source's volumes](going-back-after-a-restore-elsewhere-loses-files.md)
- [An heir misses a forgotten save that a beat or an edge knew of (fixed)](heir-misses-a-known-save.md)
- [An app that logs and sends metrics was excused though it never waited](hung-app-that-logs-is-not-restarted.md)
- [The import of an empty folder wiped the volume](import-of-an-empty-folder-wipes-the-volume.md)
- [An interrupted `cluster move` barred new volumes for good](interrupted-proposal-bars-volumes-for-good.md)
- [A job with a volume ran again after an outage](job-runs-again-after-an-outage.md)
- [A keeper's death darkens an app for its stop timeout](keepers-death-darkens-an-app-for-its-stop-timeout.md)
- [A box took volumes on a kernel that shows stale pages](kernel-shows-stale-pages.md)
- [A forgotten save went unnoticed if its app had moved twice (fixed)](late-mark-is-missed-after-a-second-move.md)
- [A lazy file lost writes that were synced](lazy-example-loses-synced-writes.md)
- [One call on a very deep path killed the keeper](lazy-pattern-restarts-the-neighbours.md)
- [A listing never ended while its entries were renamed](listing-never-ends.md)
- [Stores into a mapping vanished beyond the quota](mapped-writes-past-the-quota-vanish.md)
- [`cluster move` left volumes under a prefix of the old bucket](move-leaves-volumes-under-a-prefix.md)
- [After `cluster move`, an edge looked for volumes at the old store](moved-edge-looks-for-volumes-at-the-old-store.md)
- [A volume's files were born in 1970](new-files-are-born-in-1970.md)
- [An owner's old answer stands for an edit that is ordered again (fixed)](old-answer-stands-for-a-repeated-edit.md)
- [A backup of format 3 detached a volume](old-backup-detaches-a-volume.md)
- [An orphaned volume was hidden, and then deleted](orphan-is-hidden-and-then-deleted.md)
- [An outage cut an acknowledged upload, to an app with a volume or after an upgrade](outage-cuts-an-acknowledged-upload-to-a-volume.md)
- [A move dropped a volume's last save](outage-in-a-move-drops-the-last-save.md)
- [A repeated `restore --app` named the wrong snapshot as the volume from before](repeated-restore-names-the-wrong-undo.md)
- [A restore needed the volume bucket that had been lost](restore-needs-the-lost-volume-bucket.md)
- [Over a slow link, a restore of volumes hardly advanced](restore-over-a-slow-link-never-ends.md)
- [A rollback dropped a `volume=` that had been set](seed-770101232-rollback-drops-the-volume-key.md)
- [An app that kept logging and sending over TCP outlasted its stop timeout](sender-over-tcp-outlasts-its-stop.md)
- [A keeper that was short of memory refused even small volumes](short-keeper-refuses-small-volumes.md)
- [A lapse killed an app that waited for its volume](short-outage-kills-an-app-that-writes.md)
- [A volume's opening that was only slow counted as a failed start](slow-opening-is-a-failed-start.md)
- [A snapshot kills an app on a slow link (fixed)](snapshot-kills-an-app-on-a-slow-link.md)
- [Files with holes overwrote each other in a volume's export](sparse-files-overwrite-each-other-in-an-export.md)
- [A slow command put an empty volume in place of a lost one](stale-command-replaces-a-lost-volume.md)
- [A stalled cache disk left an app dark](stalled-disk-strands-an-app.md)
- [A cache disk that stalled in a read hung the keeper](stalled-read-hangs-the-keeper.md)
- [`status` missed full and unsaveable volumes](status-misses-full-and-unsaveable-volumes.md)
- [A stop lost stores into a volume's mapped file](stop-loses-mapped-pages.md)
- [A volume grew past what its box would open again](volume-is-too-large-to-open-again.md)
- [A volume that was made during a move stayed at the old store](volume-made-during-a-move-is-left-at-the-old-store.md)

## The Java library and drivers

**Closed**

- [F13: a stalled or closed log left two copies running](F13-stalled-log-leaves-two-copies.md)
- [F14: a driver froze many apps too late](F14-driver-freezes-too-late.md)
- [F16: the example driver left a worker running](F16-example-driver-leaves-a-worker-running.md)
- [F17: a replaced JDK left two copies running](F17-jdk-upgrade-leaves-two-copies.md)
- [F52: with no locale, `--app-env` values arrived as question marks](F52-app-env-is-garbled-without-a-locale.md)
- [F69: a full disk stranded a driver's app](F69-full-data-disk-strands-an-app.md)
- [F70 and F101: the library never ended a stuck `open`, nor handlers that used every core](F70-library-never-ends-a-stuck-open.md)
- [F98: at the process limit a driver could not freeze](F98-process-limit-stops-the-drivers-freeze.md)
- [F99: at the process limit neither last resort killed the apps](F99-process-limit-leaves-two-copies.md)
- [F103 and F104: the library cut a reply that looked whole, or left one hanging](F103-library-ends-a-reply-early.md)
- [F116: a request entered an embedded app 12 s after another box had taken it over](F116-request-enters-an-embedded-app-late.md)
- [F117: `System.exit` in a handler darkened that app for 155 s](F117-exit-from-a-handler-darkens-its-app.md)
- [F118: a stalled standard error got a library's box declared dead](F118-library-stalled-log-stops-the-box.md)
- [F145: a short outage froze a driver's apps](F145-short-outage-freezes-a-drivers-apps.md)
- [F154: an embedded app refused URLs such as `?q=a|b`](F154-library-refuses-ordinary-urls.md)
- [F155: `Ownership.commit` never returned once the box was closed](F155-commit-to-a-closed-box-never-returns.md)
- [F171: a driver's box gives requests to apps that it has frozen](F171-requests-go-to-frozen-apps.md)
- [F172: one wake in a short outage freezes all of a driver's apps](F172-wake-in-an-outage-freezes-a-drivers-apps.md)
- [F180: a guard's death during a driver's `start` let two copies run](F180-lost-guard-forgets-a-late-start.md)
- [F182: a driver's failed `start` left its app running for good](F182-failed-start-leaves-an-app-running.md)
- [F184: an embedded app that exited on a virtual thread, or closed its box, was dark for 156 s](F184-library-app-that-closes-its-box.md)
- [F186: an app whose main thread had ended never woke](F186-app-without-a-main-thread-never-wakes.md)
- [F199: a driver's slow `start` kept its whole slot dark in a planned move](F199-slow-start-darkens-its-slot-in-a-move.md)
- [F200: while a driver's `list` failed, a sleeping app in an awake one's slot was dark](F200-failing-list-darkens-a-sleeping-neighbour.md)
- [F201: a killed container left its driver's apps running for good](F201-container-takes-guard-and-switch-with-it.md)
- [F212: restarting two edges in turn froze a driver's apps](F212-lost-witness-freezes-a-drivers-apps.md)
- [F256: a twin that only waited killed the live box's apps](F256-waiting-twin-kills-a-drivers-apps.md)
- [F258: the apps' `PATH` chose the tools of a driver's switch](F258-apps-path-chooses-the-switchs-tools.md)
- [F265: a driver's app that had closed its port lost its requests to another program](F265-drivers-app-loses-its-port.md)
- [F270: the example driver missed a process that had become another user](F270-example-driver-misses-another-users-worker.md)
- [G9: a library app gets another's requests](G9-library-app-gets-anothers-requests.md)
- [G11: a killed PID namespace left a driver's apps running](G11-killed-pid-namespace-leaves-two-copies.md)
- [G17: a last resort that throws ends the lease watch](G17-failed-last-resort-ends-the-lease-watch.md)
- [G24: a library app's cut reply looks whole](G24-library-cut-reply-looks-whole.md)
- [G38: a token for apps chose what a driver ran as root](G38-apps-token-chooses-what-a-driver-runs.md)
- [G57: an outage halts a library box whose app reads its state](G57-outage-halts-a-library-box.md)
- [G58: a slow bucket halts a library box](G58-slow-bucket-halts-a-library-box.md)
- [G480: a short outage restarted a library app](G480-short-outage-cuts-a-library-app.md)
- [G589: a library box stored an app's secret in the clear](G589-library-stores-a-secret-in-the-clear.md)
- [G626: a driver's output put a secret in the bucket](G626-driver-puts-a-secret-in-the-bucket.md)
- [K3: another program on an app's port got its requests](K3-stranger-takes-an-apps-port.md)
- [U2: a paused library JVM's apps run beside their heirs](U2-paused-library-jvm.md)

## Witnesses and outages

**Open**

- [F56: a ride-out ended if the outage took the form of throttling](F56-throttling-ends-a-ride-out.md)
- [G123: an app with an early commit stays dark for the ride](G123-early-commit-keeps-an-app-dark.md)
- [G124: a short outage freezes a box that reaches a distant store over HTTPS](G124-short-outage-freezes-a-distant-box.md)
- [G610: a missed sign-up darkens an app for the ride (open)](G610-missed-sign-up-darkens-an-app.md)
- [G611: an edge that is behind a whole fence refuses unchanged names for the ride (open)](G611-edge-behind-a-whole-fence.md)
- [K23: deaths are known over 15 s after an outage that ends in a brown-out (open)](K23-mass-death-in-an-outage.md)
- [K24: a dead member whose beat was deleted stays over 27 s after an outage (open)](K24-deleted-beat-after-an-outage.md)
- [K25: with `ride-out=on`, a box that is lost with all its witnesses stays dark (no fix can exist)](K25-box-lost-with-its-witnesses.md)
- [K33: two gaps in a ride-out (open)](K33-gaps-in-a-ride-out.md)
- [K96: a box has no witnesses while it is upgraded in place (open)](K96-box-has-no-witnesses-in-an-upgrade.md)

**Limits**

- [K52: a command makes an old copy of the bucket look current](K52-command-makes-an-old-copy-look-current.md)

**Closed**

- [F20: an app that turned idle in an outage was killed unasked](F20-idle-app-killed-in-an-outage.md)
- [F43: an edge that reached nothing stayed ready](F43-isolated-edge-stays-ready.md)
- [F57: an outage of reads moved slots as unwell](F57-read-outage-moves-slots.md)
- [F75: an outage gave 502s with any Node app](F75-outage-gives-502-to-node-apps.md)
- [F110: an outage of reads ended every box whose lease had lapsed](F110-read-outage-ends-a-lapsed-box.md)
- [F120: `confirm-down` called a box that was off "a live member"](F120-confirm-down-calls-a-dead-box-live.md)
- [F129: after a restore, a raised wildcard vouched for any state, or for none](F129-raised-wildcard-vouches-for-any-state.md)
- [F140: in an outage of reads every edge turned unready](F140-read-outage-turns-edges-unready.md)
- [F164: in an outage, requests for unknown names were refused at once](F164-unknown-names-are-not-held.md)
- [F189: in an outage of writes, edges refused every request at once](F189-outage-of-writes-is-not-waited-out.md)
- [F228: an empty maintenance page halted the fleet, and an object of HTML passed for an outage](F228-empty-page-and-html-object.md)
- [F230: after an outage, a 257th edge took a running edge's place](F230-outage-lets-a-257th-edge-in.md)
- [F250: with `ride-out=on`, a death behind a balancer with a fast clock waits for `confirm-down`](F250-fast-date-leaves-a-riders-orphans-dark.md)
- [G12: an edge with a copied disk serves another fleet, and ends its boxes](G12-edge-with-a-copied-disk.md)
- [G48: a short outage abandons a half-done move](G48-short-outage-abandons-a-half-done-move.md)
- [G51, G64: a box that dies in a move stays dark for the whole ride](G51-death-in-a-move-stays-dark.md)
- [G52: an upgrade that waits ends a ride](G52-waiting-upgrade-ends-a-ride.md)
- [G61: a lost pool ends rides after an edge has restarted](G61-lost-pool-ends-rides-after-a-restart.md)
- [G62: an edge that returns in an outage gets no seat](G62-returning-edge-gets-no-seat.md)
- [G63: an upgrade starts the wait for a rider again](G63-upgrade-restarts-the-wait-for-a-rider.md)
- [G82: an outage moves the apps whose starts failed in it](G82-outage-moves-apps-that-failed-in-it.md)
- [G83: an edge never saves its routes after a full disk](G83-routes-unsaved-after-a-full-disk.md)
- [G103: new apps are dealt into slots that wait for a rider](G103-new-apps-join-a-wait-for-a-rider.md)
- [G183: a vacant seat leaves a dead box dark](G183-vacant-seat-leaves-a-dead-box-dark.md)
- [G293: a silent edge takes a vacant seat, and a later death stays dark](G293-silent-edge-takes-a-vacant-seat.md)
- [G294: new apps join the wait for a rider once its heirs have restarted](G294-new-apps-join-the-wait-after-a-restart.md)
- [G362: `apps move` picks a slot that waits for a rider](G362-app-is-moved-into-a-waiting-slot.md)
- [G456: a registry's outage had healthy boxes emptied](G456-registry-outage-empties-healthy-boxes.md)
- [G476: an outage truncated an acknowledged upload](G476-outage-truncates-an-upload.md)
- [G490: an abandoned `confirm-down` started a second copy](G490-late-confirm-down-starts-a-second-copy.md)
- [G501: one unreadable page blocked a handover, though a listing vouched for it](G501-unreadable-page-blocks-a-handover.md)
- [G512: an outage restarted an app that was sending](G512-outage-restarts-a-sending-app.md)
- [G532: a distant box still froze in an outage of 5 s](G532-distant-box-beats-too-seldom.md)
- [K9: `recover` ran beside a box that rode out an outage](K9-recover-does-not-fence-a-rider.md)
- [K22: a step back of the store's clock delays a seal after an outage](K22-clock-steps-back-before-the-last-beat.md)
- [K28: slots move as unreachable after an outage, with no path cut](K28-slots-move-as-unreachable.md)
- [K29: a box that had just joined was called unwell after an outage](K29-slots-move-as-unwell.md)
- [K51: a beat that is made again restarts a ride](K51-remade-beat-restarts-a-ride.md)
- [K54: a seat that is given away voids two withdrawals](K54-given-seat-voids-two-withdrawals.md)
- [K57: an unfinished change of seat blocks the next](K57-unfinished-change-of-seat-blocks-the-next.md)
- [K61: a raise during a ride repeats a generation](K61-raise-during-a-ride-repeats-a-generation.md)
- [K64: an outage during `cluster move` delays a seal](K64-outage-in-a-move-delays-a-seal.md)
- [K73: with witnesses, a lost site overruns the throttle (fixed)](K73-witnessed-lost-site-overruns-the-throttle.md)
- [X9: the roster forgot a first heir that may still ride](X9-roster-forgets-a-riding-first-heir.md)
- [X21: an edge's stall made every witnessed box beat, and a lost site sealed healthy ones](X21-stalled-edge-makes-every-box-beat.md)
- [One slow handshake made the next short outage lapse a lease](one-slow-handshake-lapses-a-lease.md)
- [An app that was resumed cannot wake in a ride (fixed)](resumed-app-cannot-wake-in-a-ride.md)

## Upgrades and changes of bucket

**Open**

- [An image that 0.7.0 unpacked goes to the first repository that asks](first-to-ask-gets-an-old-image.md)

**Closed**

- [F30: an interrupted `cluster upgrade` never makes the spare copies](F30-interrupted-upgrade-leaves-no-spare-copies.md)
- [F46: a visitor could pass for 127.0.0.1](F46-connection-removes-forwarded-for.md)
- [F126: beside 0.4.0, an edge that lagged halted a healthy fleet](F126-old-writer-looks-like-a-rollback.md)
- [F148: a Node app whose turns took 700 ms starved](F148-node-app-with-long-turns-starves.md)
- [F195: an upgraded edge counted as old, and the format never rose](F195-upgraded-edge-counts-as-old.md)
- [F213: the row for another slot misled 0.4.0](F213-stray-row-misleads-0.4.0.md)
- [G15: `cluster move` leaves state behind on SeaweedFS](G15-move-trusts-a-listing.md)
- [G19: the old release's `recover` hides a lost binding from the upgrade](G19-old-recover-hides-a-lost-binding.md)
- [G23: an upgrade after a stall counts a POST twice](G23-upgrade-counts-a-post-twice.md)
- [G50: an upgrade gives apps to an unreachable box](G50-upgrade-gives-apps-to-an-unreachable-box.md)
- [G60: a converted fleet's edge serves nothing from its disk](G60-converted-fleets-edge-serves-nothing.md)
- [G69: an upgrade kills an app in the middle of a download](G69-upgrade-kills-an-app-in-mid-download.md)
- [G77: an upgrade cuts the reply of an app that has exited](G77-upgrade-cuts-the-reply-of-an-exited-app.md)
- [G79: `cluster move` does not name a box that is cut off](G79-move-does-not-name-a-cut-off-box.md)
- [G109: an upgrade in place drops the only copy of a page, and a backup lacks it (fixed)](G109-only-copy-of-a-page-is-dropped.md)
- [G121: a converted fleet never rejoins a snapshot of its bucket](G121-converted-fleet-misses-a-snapshot.md)
- [G143: 0.6.0's command leaves a failed set in place](G143-old-command-leaves-a-failed-set.md)
- [G179: the upgrade notes could reopen a denied network](G179-allow-reopens-a-denied-network.md)
- [G180: the upgrade drops state that was committed since an old `recover`](G180-upgrade-drops-state-since-an-old-recover.md)
- [G295: an upgraded box claims a retired key](G295-upgraded-box-claims-a-retired-key.md)
- [G296: an upgrade in place on MinIO kills the edge](G296-upgrade-on-minio-kills-the-edge.md)
- [G351: errors during `cluster move` make sound boxes stuck](G351-errors-in-a-move-make-boxes-stuck.md)
- [G366: sign-ups fail a box's upgrade in place](G366-sign-ups-fail-an-upgrade.md)
- [G453: an upgrade in place ended the probation of a box that kept crashing](G453-upgrade-ends-a-probation.md)
- [G454: a deploy that waited for an earlier owner kept the heir from being upgraded](G454-waiting-deploy-holds-up-an-upgrade.md)
- [G455: an upgraded edge left its own flags' address out of its data's label](G455-edge-forgets-its-own-address.md)
- [G462: a step of the upgrade deleted a live cluster](G462-upgrade-step-deletes-a-live-cluster.md)
- [G542: one failing key blocked an upgrade in place after its slot had left](G542-failing-key-blocks-an-upgrade.md)
- [G583: one write by an edge of 0.6.0 erased the mark of a restore](G583-old-edge-forgets-a-restore.md)
- [G587: an upgrade in place forgot a scheduled wake that was owed](G587-upgrade-forgets-an-owed-wake.md)
- [G595: a stalled `cluster move` undid a move back](G595-stalled-move-undoes-a-move-back.md)
- [G604: an upgrade step, taken when the changelog said, stopped apps](G604-upgrade-step-taken-too-early.md)
- [G632: an upgrade in place repeated a finished job](G632-upgrade-repeats-a-finished-job.md)
- [K10: an old box comes back after the format has risen](K10-old-box-returns-after-the-upgrade.md)
- [N8: a token gains power in an upgrade](N8-token-gains-power-in-an-upgrade.md)
- [N12: a converted bucket keeps deleted apps' state](N12-converted-bucket-keeps-old-state.md)
- [N14, N19, N34: 600 boxes on one starved machine](N14-starved-fleets.md)
- [N28: an upgrade in place can lose a signal](N28-upgrade-loses-a-signal.md)
- [A hung job held up its app's changes, and its box's upgrade](hung-jobs-deploy-holds-its-app.md)
- [After an upgrade, `apps logs` lost a box's lines once it was idle](idle-guard-takes-its-lines.md)
- [Visitors waited a minute for a box of 0.7.0 that had no room](no-room.md)
- [A box of 0.7.0 that started after a newer one made the machine a router](old-box-beside-a-new-one-makes-a-router.md)
- [An image that 0.7.0 unpacked lost a nested folder that a link leads out](old-image-loses-a-linked-folder.md)
- [Seed 82000038: `restore` gives up beside `cluster move`](seed-82000038-restore-gives-up-beside-a-cluster-move.md)
- [In format 4, a set started a half-restored app that had no definition](set-starts-a-half-restored-undefined-app.md)
- [A slow read during `cluster upgrade` marked the bucket as a copy](slow-read-in-a-raise-makes-the-bucket-a-copy.md)
- [After an upgrade in place, the last app to stop lost its last save](upgrade-drops-the-last-save.md)

## Backups and damage

**Open**

- [G200: two recoveries of 600 boxes outlast the simulator's last check (open)](G200-two-recoveries-outlast-the-last-check.md)
- [K56: a repeated `recover` doubts the bucket (open)](K56-repeated-recover-doubts-the-bucket.md)

**Limits**

- [G18 (N3): an heir serves a binding that went back](G18-heir-serves-a-binding-that-went-back.md)
- [K1: a forgotten beat gets a serving box sealed](K1-forgotten-beat-seals-a-serving-box.md)
- [K8: a restore that no running node notices](K8-unnoticed-restore.md)
- [K65: an import after a restore makes empty apps](K65-import-after-a-restore-makes-empty-apps.md)
- [N4: the store forgets a seal, and the box serves beside its heir](N4-forgotten-seal.md)
- [N25: the loss of either bucket in a move needs a backup (open)](N25-bucket-lost-in-a-move.md)
- [X3: a first heir's commits go with its forgotten claim](X3-first-heirs-commits-go-with-its-claim.md)

**Closed**

- [F8: a restore gave a deleted app's state to a new customer](F8-restore-gives-deleted-state-to-new-customer.md)
- [F27: a stopping box notices a rollback, and halts nobody](F27-stopping-box-halts-nobody.md)
- [F28: an edge that notices a restore cannot halt the fleet](F28-edge-cannot-halt.md)
- [F29: a catalog that went back halts nobody](F29-catalog-rollback-halts-nobody.md)
- [F38: an interrupted and repeated `recover` never said what was lost](F38-repeated-recover-hides-the-loss.md)
- [F39: `recover` reported lost state that never existed](F39-recover-reports-state-lost-that-never-was.md)
- [F53: a moment of `NoSuchBucket` halts the fleet](F53-no-such-bucket-halts-the-fleet.md)
- [F54: a stale seal halts the fleet](F54-stale-seal-halts-the-fleet.md)
- [F71: `recover` on an emptied bucket shuts out a fleet of an older release](F71-recover-raises-the-format.md)
- [F72: `recover` failed on a beat that held another box's body](F72-recover-fails-on-a-misplaced-beat.md)
- [F87: `init` and `recover` wait 20 s for a silent bucket](F87-init-and-recover-wait-for-a-silent-bucket.md)
- [F95: a null entry in `edges` crashes an edge](F95-null-entry-crashes-nodes.md)
- [F105: `recover` overwrites a cluster whose prefix is `beats`](F105-recover-overwrites-a-neighbour.md)
- [F107: the deleted beat of a long-lived box halts the fleet](F107-deleted-beat-halts-the-fleet.md)
- [F109: an agent that needed several tries to rejoin forgot its unconfirmed life](F109-rejoined-agent-forgets-its-life.md)
- [F114 and F115: a backup of a running fleet lost hostnames, and `recover` used pages that it should not](F114-recover-discards-pages-of-a-live-backup.md)
- [F127: a balancer that repeated one put halted the fleet](F127-repeated-put-halts-the-fleet.md)
- [F128: a box that had run on a copy of the bucket halted the real fleet](F128-box-back-from-a-drill-halts-the-fleet.md)
- [F142: a box that remembered a lost commit halted nobody](F142-remembered-commit-halts-nobody.md)
- [F150: a second `recover` cleared slots that had been restored after the first](F150-second-recover-clears-restored-slots.md)
- [F161: a deleted app's user still passed on when the bucket forgot the deletion](F161-user-passes-on-when-the-bucket-forgets.md)
- [F167: an edge that started into a halted fleet logged nothing](F167-halted-edge-logs-nothing.md)
- [F168: after an empty disk or an old backup, a former customer's app name was free again](F168-lost-bucket-forgets-app-names.md)
- [F176: a second mixed restore gave a deleted app's state to its successor](F176-second-restore-hides-a-deletion.md)
- [F190: a balancer's maintenance page halted the fleet](F190-maintenance-page-halts-the-fleet.md)
- [F192: restored state was still taken for a late write](F192-restored-state-is-cleared.md)
- [F196: a collection that was repeated after `recover` forgot nothing](F196-collection-after-recover-forgets-nothing.md)
- [F205: an import that was interrupted during a backup made it lose older hostnames](F205-interrupted-import-costs-a-backup-hostnames.md)
- [F207: a `recover` that was refused left an empty bucket unfit for `init`](F207-refused-recover-blocks-init.md)
- [F214: the manual's restore locked living apps out of their files](F214-restore-locks-living-apps-out.md)
- [F215: `recover` did not name foreign state that had no rows](F215-state-without-rows-is-not-named.md)
- [F216: after a collection with no box running, `recover` took a healthy app's hostname](F216-collection-drops-the-vouching-floor.md)
- [F227: a hostname that was added between a mixed restore and `recover` got a deleted app's state](F227-addition-after-a-restore-hides-a-deletion.md)
- [F234: one garbled reply kept an orphan dark until `recover`](F234-garbled-reply-darkens-a-slot.md)
- [F238: an edge that had outlived a restore made no spare keys, and the next backup lost hostnames](F238-edge-makes-no-spare-keys-after-a-restore.md)
- [F241: a second `recover` passed a deleted app's user on](F241-second-recovery-passes-a-user-on.md)
- [F242: `recover` dropped the newer settings that running boxes had told it](F242-recover-drops-newer-settings.md)
- [F244: an addition that stalled through a restore opened slots that had no object](F244-stalled-addition-opens-lost-slots.md)
- [F260: a backup that had overlapped an import locked living apps out of their files](F260-overlapped-backup-locks-living-apps-out.md)
- [F261: a restore kept a low `budget`, and lost its cap on `slots`](F261-restore-loses-the-cap-on-slots.md)
- [F262: a collection during a backup cost a living app its hostnames](F262-collection-during-a-backup-takes-hostnames.md)
- [F266: `recover` passed over a live box whose beat the store denied](F266-recover-skips-a-live-denied-beat.md)
- [F267: an edge restarted every app every few minutes, for rows that it could not forget](F267-collection-repeats-for-rows-that-must-stay.md)
- [F268: a slot that `recover` replaced passed a deleted app's user on](F268-replaced-slot-has-no-elders.md)
- [G3: `recover` beside a stalled move empties the app](G3-recover-beside-a-stalled-move.md)
- [G4: `recover` of a lost head rolls a moved app back](G4-lost-head-rolls-a-moved-app-back.md)
- [G5: a deploy that is paused through a restore starts a second copy](G5-deploy-paused-through-a-restore.md)
- [G7: a restore during a move leaves two fleets](G7-restore-in-a-move-leaves-two-fleets.md)
- [G40: one late answer halts the fleet](G40-late-release-halts-the-fleet.md)
- [G49: `recover` darkens an app whose first deploy was refused](G49-recover-darkens-an-app-never-defined.md)
- [G74: `recover` makes an interrupted create unrepeatable](G74-recover-closes-an-interrupted-create.md)
- [G76: `recover` abandons a split](G76-recover-abandons-a-split.md)
- [G101: `restore --lost-only` overlooks a missing binding](G101-lost-only-overlooks-a-missing-binding.md)
- [G102: `recover` destroys state that a running owner still holds](G102-recover-destroys-what-an-owner-holds.md)
- [G120: `restore` beside a lost root makes two fleets](G120-restore-beside-a-lost-root.md)
- [G122: the guard cannot seal after a restore](G122-guard-keeps-the-old-root.md)
- [G170: a deploy after a restore ran the old image](G170-deploy-after-a-restore-runs-the-old-image.md)
- [G174: a new guard forgot the box's pin](G174-new-guard-forgets-the-boxs-pin.md)
- [G178: `restore` put back a retired `secret-key`](G178-restore-puts-back-a-retired-key.md)
- [G185: a restore into an emptied target makes two fleets](G185-restore-into-an-emptied-target.md)
- [G186: `recover` destroys the owners' copies if `cluster` is lost too](G186-recover-beside-a-lost-cluster-object.md)
- [G189: a long lease outlasts a restore in the source of a move](G189-long-lease-outlasts-a-restore-in-a-move.md)
- [G361: a corrupt `cluster` in the target of an unfinished move stops the fleet](G361-corrupt-cluster-in-a-moves-target.md)
- [G400: a second rollback, or a failed set, forgot the first rollback](G400-second-rollback-forgets-the-first.md)
- [G460: the advice to use `--adopt` after a restore gave a hostname another customer's app](G460-adopt-after-a-restore.md)
- [G463: a delayed `recover` evicted the fleet that another had restarted](G463-delayed-recover-evicts-a-restarted-fleet.md)
- [G465: one lost page of the catalog refused apps, and nothing reported it](G465-lost-slot-page-refuses-apps.md)
- [G466: `backup` did not wait for a lost binding](G466-backup-does-not-wait-for-a-binding.md)
- [G492: a stalled `restore`, `recover` or `apps confirm-lost` ran after a later recovery](G492-late-restore-follows-its-repeat.md)
- [G513: a restart forgot a stranded session](G513-restart-forgets-a-stranded-session.md)
- [G543: a release that the store forgot left its slot dark (fixed)](G543-forgotten-release-leaves-a-slot-dark.md)
- [G562: a socket that ended during a listing was forgotten](G562-socket-forgotten-during-a-listing.md)
- [G581: after a key's rotation, a rollback went back two versions](G581-rollback-after-a-rotation-goes-two-back.md)
- [G582: a rotation of the key for secrets spoilt earlier backups](G582-rotation-spoils-earlier-backups.md)
- [G590: a command that stalled across a restore took a later customer's name](G590-stalled-command-across-a-restore.md)
- [G591: a backup copied a binding that had gone back](G591-backup-copies-a-binding-that-went-back.md)
- [G592: a backup's folder stayed open to others](G592-backup-folder-stays-open.md)
- [G605: a rehearsed restore fences production out of its database](G605-rehearsal-fences-production-out.md)
- [G615: an edge with the old address halts a fleet that was moved and then recovered](G615-old-address-halts-a-recovered-fleet.md)
- [G630: a command that is given while a restore loads takes an earlier customer's name](G630-command-given-while-a-restore-loads.md)
- [G631: a halted fleet passes a restore's check of keys](G631-halted-fleet-passes-the-key-check.md)
- [G633: a late mover calls a healthy cluster damaged](G633-late-mover-asks-for-recover.md)
- [K4: a commit landed after `recover`, and a later app started with it](K4-late-commit-lands-after-recover.md)
- [K42: a lost page refuses new apps](K42-lost-page-refuses-new-apps.md)
- [K44: a late create hides a lost binding](K44-late-create-hides-a-lost-binding.md)
- [K60: `recover` drops the state of an app that was imported again](K60-recover-drops-an-app-imported-again.md)
- [X8: a restore into an emptied former bucket made a second fleet (fixed)](X8-emptied-former-bucket.md)
- [X14: a lost list of objects stopped every restore, and a lost snapshot all collection](X14-lost-list-stops-a-restore.md)
- [A backup kept a failed deploy's writes](backup-keeps-a-failed-deploys-writes.md)
- [A forgotten app starts a second copy](forgotten-app-starts-a-second-copy.md)
- [An imported id let a second copy be restored](imported-id-lets-a-second-copy-be-restored.md)
- [A restore that an import overtook left the app stopped](overtaken-restore-leaves-the-app-stopped.md)
- [`restore --app` kept files from after the backup](restore-app-keeps-later-files.md)
- [`restore --as` overwrote the living app](restore-as-overwrites-the-living-app.md)
- [A restored app ran the newer version](restored-app-runs-the-newer-version.md)
- [An heir serves the files that a restore or an import has replaced (fixed)](restored-app-serves-the-replaced-files.md)
- [The restore of a deleted app named an empty snapshot as its undo](revived-app-names-an-empty-undo.md)
- [Seed 5033813: an import starts a forgotten app empty](seed-5033813-import-empties-a-forgotten-app.md)
- [`apps set` started an app whose restore was interrupted (fixed)](set-starts-a-half-restored-app.md)
- [A sign-up during a restore got another customer's app](sign-up-during-a-restore-gets-another-customers-app.md)
- [A stale tag matched again after a restore](stale-tag-matches-after-a-restore.md)
- [A suspension or a restore succeeded though its stop had lost writes](suspension-hides-a-loss-of-writes.md)
- [A stale tag matched again after `recover` from an old disk (fixed)](tag-repeats-after-recover.md)

## Images and containers

**Open**

- [R1: a container's sessions outlive an agent and a guard that stop together](R1-sessions-outlive-agent-and-guard.md)
- [R2: containers meet each other's closed connections](R2-containers-meet-each-others-closed-connections.md)
- [A second death while the registry is down leaves apps dark](second-death-without-a-registry.md)
- [A 32-bit program cannot open a socket through `socketcall` (open)](socketcall-is-refused.md)

**Closed**

- [G13: a failed deploy of an image drops a confirmed secret](G13-failed-deploy-drops-a-secret.md)
- [G29: a set during a first start unpins the image](G29-set-during-a-start-unpins-the-image.md)
- [G36: a registry's blip ran an image that nobody had deployed](G36-registry-blip-runs-an-undeployed-image.md)
- [G37: a token for apps could publish a box's private files](G37-apps-token-reads-a-boxs-private-folders.md)
- [G36, G39: a failover ran an image that nobody had deployed](G39-failover-runs-an-image-never-deployed.md)
- [G56: a registry that hung darkened other customers' apps](G56-stalled-registry-darkens-other-apps.md)
- [G71: a dead first name server stopped containers' DNS](G71-dead-first-name-server-stops-dns.md)
- [G81: a box's own image lost its pin](G81-evicted-app-image-loses-its-pin.md)
- [G93: a linked /etc/passwd lost the image's user](G93-linked-passwd-loses-the-user.md)
- [G94: an image's HOME was overwritten](G94-images-home-is-overwritten.md)
- [G95: files of a group above 65535 could not be written](G95-files-of-a-high-group.md)
- [G96: an image's VOLUME was missing](G96-images-volume-is-missing.md)
- [G98: an image with mixed layer types was refused](G98-mixed-layer-types-are-refused.md)
- [G171: a hung registry's apps took every turn to fetch](G171-hung-registry-darkens-other-apps.md)
- [G172: deploys from a hung registry held up all others](G172-hung-registry-blocks-other-deploys.md)
- [G173: a stalled disk kept an app dark beside an idle box](G173-stalled-disk-keeps-an-app-dark.md)
- [G175: each user of the default registry counted as a registry](G175-users-counted-as-registries.md)
- [G176: a fetch that threw left its apps waiting for ever](G176-fetch-that-throws-never-answers.md)
- [G210: a slow name server was never heard](G210-slow-name-server-is-never-heard.md)
- [G211: a layer labelled as foreign was refused](G211-foreign-layer-is-refused.md)
- [G212: an image with `VOLUME /etc/hosts` did not start](G212-volume-hides-the-hosts-file.md)
- [G215: a shared image was fetched once for each app](G215-shared-image-is-fetched-for-each-app.md)
- [G219: a hung registry's apps take the box's memory](G219-hung-registry-takes-the-boxs-memory.md)
- [G220: an app whose image is at hand waits for a hung registry](G220-image-at-hand-waits-for-a-hung-registry.md)
- [G222: a box kept an image that never served](G222-box-keeps-an-image-that-never-served.md)
- [G320: a crafted manifest exhausted the guard's heap](G320-crafted-manifest-exhausts-the-guard.md)
- [G322: a full disk failed the pin of `--app-image`](G322-full-disk-fails-a-pin.md)
- [G323: a second name server's denial beat a slow first](G323-second-name-servers-denial-wins.md)
- [G411: a guard tended the containers' network after their end](G411-guard-tends-a-network-that-is-gone.md)
- [G477: a deploy that could not fetch dropped a confirmed secret](G477-unfetched-deploy-drops-a-secret.md)
- [G479: a rollback waited for a hung registry](G479-rollback-waits-for-a-hung-registry.md)
- [G550: a deploy to another pool was unseen while it fetched](G550-deploy-is-unseen-while-it-fetches.md)
- [G553: a failed deploy leaves its app on a box without its image](G553-failed-deploy-leaves-the-image-behind.md)
- [G554: a build served before its pin was stored ](G554-build-serves-before-its-pin.md)
- [G585: a box that stops drops what a container had yet to send](G585-box-stop-drops-a-containers-data.md)
- [G603: the box's umask locked an image's folders, and a relative `WorkingDir` did not start](G603-umask-and-relative-folder.md)
- [K41: a container reaches its machine through a prefix that is local](K41-container-reaches-a-local-prefix.md)
- [K47: no container starts if the box's cgroup in v1's freezer is private](K47-private-freezer-cgroup-stops-containers.md)
- [N6: a daemon's late container runs after the box's unit has stopped](N6-late-container-after-the-unit-stops.md)
- [X23: a split moved apps unprepared, and apps on `--app-image` had no standing heir](X23-apps-move-unprepared.md)
- [Apps of one wordy image ran the guard out of heap](apps-of-a-wordy-image-kill-the-box.md)
- [A dead mirror kept signed images from starting](dead-mirror-refuses-signed-images.md)
- [A fetch outlived its app](fetch-outlives-its-app.md)
- [A first image that was over the quota spoilt the mended one](first-image-over-the-quota-spoils-the-mended-one.md)
- [A mirror that hung was awaited at every step](hanging-mirror-is-awaited-at-every-step.md)
- [An image could take the box's memory, or evict every unused image](image-takes-the-memory-or-the-inodes.md)
- [A known digest opened a neighbour's private layer](known-digest-opens-a-private-layer.md)
- [A link that came up after a container box made its machine a router](later-link-makes-the-machine-a-router.md)
- [A name that was not UTF-8 in an image's folder stopped the app](latin-1-name-in-a-volume-stops-the-app.md)
- [An app ran with other files than its layer has](layer-shows-other-files.md)
- [A long partition leaves a container's busy sessions open for good](long-partition-leaves-sessions-for-good.md)
- [The box refused images that skopeo gets past or through a mirror](mirror-that-the-box-cannot-use.md)
- [A mirror that sent wrong bytes kept apps dark](mirror-with-wrong-bytes-darkens-an-app.md)
- [The kernel's cache of names was billed as a container's memory](name-cache-is-billed-as-memory.md)
- [One container's unanswered lookups broke its neighbours' DNS](neighbours-lookups-break-dns.md)
- [One repository's 429 held back every image of its registry](one-repositorys-429-holds-its-whole-host.md)
- [A container's program with the file capability NET_RAW could not start](program-marked-net-raw-cannot-start.md)
- [A registry's renewed password was ignored for ten minutes](renewed-login-is-ignored.md)
- [An app whose save is late moves to a box that lacks its image (fixed)](seed-770100710-late-save-hides-an-app-from-its-taker.md)
- [An image that was set was fetched only after the old run had stopped](set-image-is-fetched-after-the-stop.md)
- [A box that shuts down gave an app to a slow taker, though its standing heir had the image](shutdown-waits-for-a-slow-taker.md)
- [The policy on signatures never saw an image's tag](signature-policy-never-sees-the-tag.md)
- [One customer's slow registry stopped its neighbours' downloads](slow-registry-darkens-a-neighbour.md)
- [A registry's redirect had a tag looked up without TLS](tag-is-looked-up-without-tls.md)

## Deploys, jobs and secrets

**Closed**

- [F202: a freeze killed an app whose start script used job control](F202-freeze-kills-a-script-with-job-control.md)
- [G26: a repeated deploy with a secret defeats the rollback](G26-repeat-with-a-secret-defeats-rollback.md)
- [G27: a stalled set puts back an old secret](G27-stalled-set-puts-back-an-old-secret.md)
- [G28: the repeat of a failed deploy answers 200](G28-repeat-of-a-failed-deploy-succeeds.md)
- [G30: a sound deploy fails on the wrong box](G30-sound-deploy-fails-on-the-wrong-box.md)
- [G31: a rollback during a deploy goes two back](G31-rollback-in-a-deploy-goes-two-back.md)
- [G32: deploying a fix condemns a healthy box](G32-deploying-a-fix-condemns-a-box.md)
- [G55: a greedy deploy darkens the old version](G55-greedy-deploy-darkens-the-old-version.md)
- [G65: a failed version is started again for visitors](G65-failed-version-is-started-again.md)
- [G66: a failed deploy to another pool leaves the app down](G66-failed-deploy-to-another-pool.md)
- [G67: a scheduled app stays on a box without its key](G67-scheduled-app-stays-without-its-key.md)
- [G80: a failed `--app-prepare` fails a deploy](G80-failed-prepare-fails-a-deploy.md)
- [G84: a failed deploy swallows a scheduled wake](G84-failed-deploy-swallows-a-wake.md)
- [G97: a schedule from Sunday is refused](G97-schedule-from-sunday-is-refused.md)
- [G140: a restart runs a revoked secret](G140-restart-runs-a-revoked-secret.md)
- [G141: a box without the key takes back a set](G141-box-without-the-key-takes-back-a-set.md)
- [G142: a set that is repeated during a start defeats the rollback](G142-set-repeated-during-a-start.md)
- [G144: a stalled set puts back a key that was unset](G144-stalled-set-puts-back-an-unset-key.md)
- [G145: an abandoned deploy brings an old run back after a failover](G145-abandoned-move-returns-an-old-run.md)
- [G146: a lost answer hides a take-back](G146-lost-answer-hides-a-take-back.md)
- [G221: the deploy of a set variable undid a rollback](G221-deploy-of-a-set-undoes-a-rollback.md)
- [G223: a second failed deploy ran what was only set](G223-second-failed-deploy-runs-what-was-set.md)
- [G330: a set of pools left the old run where it was](G330-set-of-pools-leaves-a-run.md)
- [G365: a deploy fails "within 0.0 s"](G365-deploy-times-out-within-no-time.md)
- [G370: eight failed deploys hid a take-back](G370-failed-deploys-hide-a-take-back.md)
- [G478: a deploy to another pool refused visitors](G478-deploy-to-another-pool-refuses-visitors.md)
- [G481: a tag that was set again during a start was dropped ](G481-tag-set-again-during-a-start.md)
- [G500: always-on and scheduled apps stayed down after their page was written back](G500-app-stays-down-after-its-page-is-back.md)
- [G551: after a repeated set, a failed deploy left the app dark](G551-repeated-set-defeats-the-fallback.md)
- [G555: a move just after a failed deploy ran what had only been set](G555-move-after-a-failed-deploy-runs-what-was-set.md)
- [G586: a finished job was run again on other boxes](G586-finished-job-is-run-again.md)
- [G634: a request id that is reused with another secret counted as a repeat](G634-request-id-ignores-a-secrets-value.md)
- [K83: a failed deploy's event quotes the ready path](K83-failed-deploy-quotes-the-ready-path.md)
- [A box with `--always-on` repeated a finished job](always-on-box-repeats-a-finished-job.md)
- [A deploy hid a folder behind a link](deploy-hides-a-folder-behind-a-link.md)
- [A deploy took a fallback's folder away](deploy-takes-a-fallbacks-folder-away.md)
- [`apps exec` ran the job, and not the command](exec-runs-the-job-and-not-the-command.md)
- [A failed deploy did not say that an earlier try's writes stay](failed-deploy-does-not-say-that-writes-stay.md)
- [The request id of a failed deploy served another kind of change (fixed)](failed-deploys-id-serves-another-change.md)
- [A fallback ran without its own folder](fallback-runs-without-its-folder.md)
- [A job that had finished ran again after a move or a drain](job-runs-again-after-a-move.md)
- [A job ran for a time that it should have skipped](move-runs-a-time-that-was-skipped.md)
- [A rollback ended a deploy's job, and said that it had left the app alone](refused-rollback-ends-a-deploys-job.md)
- [A job could not be rolled back to, once a later version had listened](rollback-to-a-job-leaves-a-server.md)
- [A scheduled server's new version was taken for a job](scheduled-server-keeps-a-failed-versions-writes.md)
- [Seed 6100295: a run returns beside an unconfirmed set](seed-6100295-run-returns-beside-an-unconfirmed-set.md)
- [A server that was given a schedule was taken for a job](server-with-a-schedule-is-taken-for-a-job.md)
- [A server with a schedule kept a failed version's writes](server-with-a-schedule-keeps-failed-writes.md)
- [A set version with a bad folder had no fallback](set-with-a-bad-folder-has-no-fallback.md)

## HTTP

**Open**

- [F131: a busy Node app that closed a kept connection failed the request on it](F131-node-app-closes-kept-connections.md)
- [F146: a busy uvicorn app starved](F146-busy-uvicorn-app-starves.md)
- [K30: an edge past its peak shed no load](K30-overloaded-edge-sheds-nothing.md)
- [A NAT's loss leaves the stream of a slow reader open](nat-loss-leaves-a-slow-readers-stream-open.md)

**Limits**

- [K40: a killed worker's reply of no length can look whole](K40-killed-workers-reply-looks-whole.md)
- [N7: with `keep-alive=on`, a stray reply can reach the next visitor](N7-stray-reply-on-a-kept-connection.md)
- [A slow app lost what it had buffered (narrowed; the rest is a limit)](slow-app-loses-its-own-buffer.md)

**Closed**

- [F3: after a lost reply, a removal ran again](F3-lost-reply-removes-a-name-twice.md)
- [F10: one app's 103 gave other visitors each other's pages](F10-early-hints-swap-replies.md)
- [F11: a HEAD's body reached another visitor](F11-head-body-reaches-another-visitor.md)
- [F12: one app's 205 hung other apps' requests](F12-205-hangs-other-apps.md)
- [F21: the SQLite example saves a bad disk block over good notes](F21-sqlite-example-saves-a-bad-block.md)
- [F44: young event streams were cut, and looked whole](F44-young-event-stream-cut-looks-whole.md)
- [F45: a killed app's reply looked whole](F45-killed-apps-reply-looks-whole.md)
- [F47: `X.Real.IP` reached PHP as `HTTP_X_REAL_IP`](F47-dotted-header-forges-address.md)
- [F74: an unread upload failed the next visitor](F74-unread-body-fails-next-visitor.md)
- [F76: a slow, steady download was cut off](F76-steady-download-is-cut.md)
- [F77: SIGTERM cut downloads within `--drain-timeout`](F77-box-stop-cuts-downloads.md)
- [F78: an early answer to an upload was lost](F78-early-answer-is-lost.md)
- [F79: held requests failed before `--hold-timeout`](F79-held-requests-fail-early.md)
- [F81: a WebSocket client missed its 1012](F81-websocket-misses-its-close-code.md)
- [F130: an app that read a chunked upload slowly got 504](F130-slow-app-gets-504-for-an-upload.md)
- [F147: an event stream made a Node app pass for another server](F147-node-passes-for-another-server.md)
- [F152: behind the Caddy and HAProxy recipes, a request could be sent twice](F152-terminators-repeat-requests.md)
- [F158: behind the nginx recipe, a visitor's uncommon `X-Forwarded-*` reached the app](F158-nginx-passes-forwarded-headers.md)
- [F162: a failed background task in uvicorn failed other visitors' requests](F162-uvicorn-closes-kept-connections.md)
- [F173: a WebSocket whose client is behind gets 1006 in a planned move](F173-slow-websocket-misses-its-close-code.md)
- [F179: behind an older nginx recipe, a visitor could hide its address](F179-visitor-hides-its-address.md)
- [F183: an app that recycled itself was killed in mid-request](F183-recycling-app-is-killed-in-mid-request.md)
- [F191: the SQLite example never started over a cache file that could not be read](F191-unreadable-cache-file-stops-the-sqlite-example.md)
- [F218: a request that a frozen app had got its 504 after 55 s, and not 20](F218-request-at-a-frozen-app-outlasts-the-20s.md)
- [F233: at a lapse, requests that waited for a connection got 502](F233-lapse-keeps-requests-without-a-connection.md)
- [F248: in a long drain, a short `--reply-timeout` gave held requests 504](F248-short-reply-timeout-in-a-long-drain.md)
- [F257: an app whose main thread had ended got its replies ended late](F257-replies-end-late-without-a-main-thread.md)
- [G14: Caddy drops the middle of an upload](G14-caddy-drops-the-middle-of-an-upload.md)
- [G34: HAProxy makes a cut reply look whole](G34-haproxy-makes-a-cut-reply-look-whole.md)
- [G35: Caddy has a client repeat a POST](G35-caddy-has-a-client-repeat-a-post.md)
- [G68: a refused upload fails the next visitor](G68-refused-upload-fails-the-next-visitor.md)
- [G70: nginx hangs an upload whose reply has begun](G70-nginx-hangs-an-upload.md)
- [G87: a slow download fails the next visitor](G87-slow-download-fails-the-next-visitor.md)
- [G88: a chunked upload is refused while its app wakes](G88-chunked-upload-refused-while-its-app-wakes.md)
- [G89: nginx turns 4 KiB of headers into a 502](G89-nginx-turns-4k-of-headers-into-502.md)
- [G90: chunks from Python's own server get 502](G90-chunks-from-pythons-server-get-502.md)
- [G106: shedding refuses a quiet app's page](G106-shedding-refuses-a-quiet-apps-page.md)
- [G112: balancing could cut a download](G112-balance-cuts-a-download.md)
- [G181: a name never leaves a hung app that has an open stream](G181-name-never-leaves-a-hung-app.md)
- [G184: a whole early reply is cut](G184-whole-early-reply-is-cut.md)
- [G298: a reset hid an unread WebSocket message from a move](G298-reset-hides-an-unread-message.md)
- [G342: a reply that waited for its upload timed out as if there were none](G342-early-reply-times-out.md)
- [G343 to G346: the box still guessed what an app had read](G343-box-guesses-what-an-app-has-read.md)
- [G347: an upload that was acknowledged at once lost its body](G347-acknowledged-upload-loses-its-body.md)
- [G364: an exported row is taken for a second header](G364-exported-row-taken-for-a-header.md)
- [G475: a sender that read only the status lost its upload](G475-sender-leaves-on-the-status.md)
- [G502: a name with over 1,000 WebSockets moved late](G502-name-with-many-websockets-moves-late.md)
- [G552: a restart cut an acknowledged upload whose sender had left](G552-restart-cuts-an-acknowledged-upload.md)
- [G588: a WebSocket loses its client's last messages](G588-websocket-loses-its-last-messages.md)
- [G600: behind each TLS recipe, a cut reply looked whole to an HTTP/1.0 client](G600-recipes-mislead-an-http10-client.md)
- [K14: a chunked upload reached the app as an empty body](K14-chunked-upload-arrives-empty.md)
- [K82: the HAProxy example never enables a box again](K82-haproxy-never-enables-a-box-again.md)
- [N24: a path that loses only large packets hung a box's requests](N24-narrow-path-hangs-requests.md)
- [A node whose standard streams are closed has its own files in their place](closed-streams-become-the-programs-files.md)
- [An app's 202 left after the app had died without the upload](dead-apps-202-is-sent-after-its-death.md)
- [Overwrites that waited in memory outlasted a stop and a reply](kept-overwrites-outlast-a-stop.md)
- [A program that rewrites a mapped file made replies fail on a slow link](mapped-writer-starves-replies.md)
- [A reply overtook stores into a mapped file](reply-overtakes-a-mapped-store.md)
- [A start no longer counted against the reply timeout](reply-timeout.md)
- [Over a slow link, nothing was ever saved](slow-link-saves-nothing.md)
- [One app's one-byte chunks held its neighbours' requests](tiny-chunks-starve-the-neighbours.md)

## Hostnames, commands and the API

**Open**

- [F112: an export with a wildcard over a public suffix cannot be imported](F112-old-export-cannot-be-imported.md)
- [BusyBox's tar cannot unpack an export that has a file with holes](busybox-cannot-unpack-holes.md)

**Limits**

- [N13: a command that stalls before its first read acts on a later customer's name](N13-stall-before-the-first-read.md)

**Closed**

- [F2: a stalled deletion wiped the next customer](F2-stalled-deletion-wipes-the-next-customer.md)
- [F5: an import for one large app darkened every hostname](F5-large-app-darkens-the-fleet.md)
- [F6: an export to a full disk exited 0](F6-export-to-a-full-disk-exits-0.md)
- [F7: a new customer got an app that had changed its domain](F7-new-customer-gets-a-renamed-app.md)
- [F25: `doctor` deletes a cluster whose prefix is `doctor`](F25-doctor-deletes-a-neighbour.md)
- [F31: a refused import was half applied](F31-refused-import-is-half-applied.md)
- [F32: a deleted app came back](F32-deleted-app-comes-back.md)
- [F33: an interrupted deletion left its hostname in a wildcard's app](F33-repeated-deletion-keeps-a-hostname.md)
- [F34: a repeated deletion got a false 409](F34-repeated-deletion-gets-409.md)
- [F35: an import misread rows in silence](F35-import-misreads-rows.md)
- [F36: `hosts add`, run by an app, gave the hostname to that app](F36-app-gives-hostnames-to-itself.md)
- [F40: `status` said "none dark" while hostnames were refused](F40-status-calls-dark-hostnames-healthy.md)
- [F41: `apps restart` exited 0 while the earlier run still answered](F41-restart-confirmed-while-old-run-serves.md)
- [F42: `evict` after a timed-out `drain` exited 0 while hostnames had no owner](F42-evict-returns-before-hostnames-have-owners.md)
- [F61: a key that is listed but gives 404 locks a box out, and hangs `status`](F61-listed-404-locks-a-box-out.md)
- [F65: a low `budget` that is set before the import misses the 60 s](F65-low-budget-before-the-import.md)
- [F84: ordinary import files were refused](F84-import-refuses-ordinary-files.md)
- [F92: eight impatient clients of `/v1/hostnames` cost a box its lease](F92-hostname-listings-lapse-a-box.md)
- [F111: a large `--replace` failed other hostnames' requests](F111-large-replace-fails-bystanders.md)
- [F125: a deleted app's local files passed to the next app of its name](F125-files-of-a-deleted-app-pass-to-its-successor.md)
- [F132: held hostnames waited for thousands of slots that the limit did not count](F132-held-names-wait-for-other-slots.md)
- [F133: a mended split app left its second state for a new customer](F133-mended-split-app-leaves-its-state.md)
- [F137: rebalancing took back the slot that `apps move` was moving](F137-rebalancing-undoes-apps-move.md)
- [F139: while the store throttled `apps/`, one move made a box kill all its apps](F139-throttled-prefix-ends-a-box.md)
- [F149: the loser of two recoveries harmed the recovered fleet](F149-losing-recovery-harms-the-fleet.md)
- [F175: state that a recovery finds outside its app's slot outlived `apps delete`](F175-stranded-state-outlives-its-deletion.md)
- [F194: a removal beneath many wildcards was not counted as large](F194-removal-ignores-wildcards-slots.md)
- [F203: a late delete of an old beat ends the next box of that name (fixed where the store honours `If-Match` on a delete)](F203-late-delete-ends-a-beating-box.md)
- [F206: an edge did not collect the rows of an app that was deleted after it had counted them](F206-deleted-apps-rows-are-not-collected.md)
- [F219: a hostname stayed dark if its slot's object was lost just as it moved there](F219-lost-order-leaves-a-moved-name-dark.md)
- [F221: `hosts remove` exited 0 while an unconfirmed box served the hostname](F221-removal-does-not-wait-for-a-rider.md)
- [F226: `apps restart` failed long polls under the advised `--drain-timeout`](F226-restart-fails-long-polls.md)
- [F236: `status` exited 0 while a hostname was below its floor](F236-status-compares-no-floor.md)
- [F237: `status` called live boxes lapsed behind a balancer with a fast clock](F237-status-calls-boxes-lapsed-under-drift.md)
- [F240: `DELETE /v1/apps` ignored `?wait`](F240-deleting-an-app-ignores-wait.md)
- [F252: an edge did not collect the rows of an app that got a hostname again](F252-revived-apps-rows-are-not-collected.md)
- [F254: after a blip, an edge went on saying that it reached no box](F254-healed-blip-leaves-every-box-reported.md)
- [F255: long after an emptied bucket, a collection passed a deleted app's user on](F255-user-passes-on-after-an-emptied-bucket.md)
- [F263: a drained box stood by while every hostname was dark](F263-drained-box-does-not-stand-in.md)
- [G2: a stalled deletion wipes an app that was imported again](G2-stalled-delete-wipes-a-reimported-app.md)
- [G6: the catalog's spare copy names deleted pages](G6-spare-copy-names-deleted-pages.md)
- [G20: a stalled creation brings a deleted app back](G20-stalled-create-brings-a-deleted-app-back.md)
- [G21: `/v1/ask` gives 404 after a confirmed addition](G21-ask-gives-404-after-an-addition.md)
- [G22: a deletion during a split leaves the state](G22-delete-during-a-split-leaves-the-state.md)
- [G25: a lookup gives an older generation](G25-lookup-gives-an-older-generation.md)
- [G41: sign-ups keep an orphan dark](G41-sign-ups-keep-an-orphan-dark.md)
- [G42: sign-ups starve commits](G42-sign-ups-starve-commits.md)
- [G44: sign-ups with ids stall all changes](G44-sign-ups-with-ids-stall-all-changes.md)
- [G45: a split outlasts the hold](G45-split-outlasts-the-hold.md)
- [G46: deleting a large app outlasts the hold](G46-deleting-a-large-app-outlasts-the-hold.md)
- [G47: a distant edge's changes starve](G47-far-edges-changes-starve.md)
- [G72: `apps move` cuts a new neighbour](G72-apps-move-cuts-a-new-neighbour.md)
- [G73: a wildcard's removal cuts its app's exact names](G73-wildcard-change-cuts-exact-names.md)
- [G75: `status` stops naming a lost app that moves](G75-status-forgets-a-lost-app-that-moves.md)
- [G78: an app that is deleted before a move keeps its data](G78-app-deleted-before-a-move-keeps-its-data.md)
- [G100: a removal that names another app removes the hostname](G100-delete-for-another-app-removes-the-hostname.md)
- [G114: a deleted app's pool could not be drained](G114-deleted-app-blocks-a-drain.md)
- [G117: `status` overlooked a move that was stuck before its release](G117-status-overlooks-a-stuck-move.md)
- [G118: `drain` and `status` overlooked `--max-awake`](G118-drain-overlooks-max-awake.md)
- [G119: balancing undid `apps move` at once](G119-balancing-undoes-a-move.md)
- [G195: sign-ups starve a distant operator's orders](G195-sign-ups-starve-a-far-operators-orders.md)
- [G196: sign-ups darken the wildcard's app](G196-sign-ups-darken-the-wildcards-app.md)
- [G290: `status` calls a served hostname dark after a failover](G290-edge-leaves-a-report-standing.md)
- [G341: a lookup waited for fences that were raised after it came](G341-lookup-chases-new-fences.md)
- [G360: `/v1/changes` gives a hostname an older generation](G360-change-feed-gives-an-older-generation.md)
- [G461: readers trusted a catalog that was behind its spare copy](G461-readers-trust-a-head-behind-its-copy.md)
- [G464: an import on a stopped terminal blocked every change](G464-stopped-terminal-blocks-every-change.md)
- [G467: `status --strict` overlooked two kinds of refused app](G467-status-overlooks-refused-apps.md)
- [G540: a spare copy of the catalog that could not be read darkened apps](G540-unreadable-spare-copy-darkens-apps.md)
- [G602: `NULL` in an import put different customers into one app](G602-null-in-an-import-joins-customers.md)
- [K11: cut-off edges serve a removed hostname](K11-cut-off-edges-serve-a-removed-name.md)
- [K32: an import under a wildcard outlasted the hold](K32-import-under-a-wildcard-outlasts-the-hold.md)
- [K43: many names that leave an app at once cut its other requests](K43-many-names-cut-an-apps-requests.md)
- [K63: an app that is imported again runs before it is raised](K63-imported-app-runs-before-its-raise.md)
- [K74: a large import held up other changes, even if it died](K74-dead-import-holds-up-changes.md)
- [X22: a stopped edge cut exports and imports, and a killed import's objects stayed](X22-stopped-edge-cuts-an-import.md)
- [`apps exec` for a rehearsal ran in the real fleet](exec-for-a-rehearsal-runs-in-the-real-fleet.md)
- [A command of `apps exec` is killed for input that it left unread](exec-is-killed-for-input-that-it-left.md)
- [`apps exec` loses a variable to a flag of its command](exec-loses-a-variable-to-its-commands-flag.md)
- [`apps exec` missed that its call was cut off](exec-misses-its-cut.md)
- [`apps exec` of a missing program looks like a call that was cut off](exec-of-a-typo-looks-cut-off.md)
- [One export of a deep folder ran the edge out of heap](export-of-a-deep-folder-kills-the-edge.md)
- [An import failed for the loss that it cured (fixed)](import-fails-for-the-loss-that-it-cures.md)
- [An import under a used request id was confirmed, and dropped](import-with-a-used-id-is-confirmed-and-dropped.md)
- [The repeat of an interrupted import imported again](repeated-import-acts-twice.md)
- [A seal that is deleted is waited out again (fixed)](seed-571000473-lost-seal-is-waited-out-again.md)
- [`status` and the status page said what was not so](status-says-what-is-no-longer-so.md)
- [Usage misses an import into a sleeping app (fixed)](usage-misses-an-import.md)

## Stores

**Open**

- [F62: on MinIO, a box that dies while writing the roster stalls every commit](F62-minio-lock-stalls-every-commit.md)

**Limits**

- [K58, G16: a claim that the store has undone is made twice (narrowed)](K58-undone-claim-is-made-twice.md)
- [U4: generations fall if the store's clock goes back with its data](U4-generations-fall-with-the-clock.md)
- [U5: an unsafe MinIO passes `doctor`](U5-minio-passes-the-doctor.md)

**Closed**

- [F22 and K2: a store whose `If-Match` creates missing keys was called fit](F22-minio-skips-a-condition.md)
- [F58: nodes stay on a store's address that never gives a verdict](F58-nodes-stay-on-a-useless-address.md)
- [F59: while STS is down, a box signs as its machine](F59-sts-outage-switches-identity.md)
- [F60: one hung lookup of credentials is never repeated](F60-hung-credential-lookup.md)
- [F102: a credential helper got `HTTPS_PROXY=****`](F102-credential-helper-loses-its-proxy.md)
- [F151: an endpoint with a trailing dot bypassed `HTTPS_PROXY`](F151-trailing-dot-bypasses-the-proxy.md)
- [F187: an agent that came back with another `--endpoint` did not relieve the old switch](F187-old-switch-kills-the-new-agents-apps.md)
- [F239: `init` left no copy of the settings](F239-init-leaves-no-copy-of-the-settings.md)
- [G91: half-set credentials sign as another identity](G91-half-set-credentials-sign-as-another-identity.md)
- [G104: a move to Azure never ends after a box with a dot](G104-move-to-azure-never-ends.md)
- [G105: a guard keeps the old endpoint after a move](G105-guard-keeps-the-old-endpoint.md)
- [G107: `doctor` hides why a certificate is refused](G107-doctor-hides-why-a-certificate-is-refused.md)
- [G108: a store whose certificate has a P-521 or Ed25519 key is refused](G108-store-with-a-p521-certificate-is-refused.md)
- [G190: an empty first page of a listing is taken for the whole](G190-empty-first-page-of-a-listing.md)
- [G401: a store that offered only ChaCha20 could not be reached](G401-store-with-only-chacha-is-refused.md)
- [K5: generations fell after a step back of the store's clock](K5-generations-fall-after-a-clock-step.md)
- [K7: `init` on an emptied bucket started generations at 1 again](K7-init-restarts-generations.md)
- [K13: two fleets on one machine killed each other's apps](K13-two-fleets-kill-each-others-apps.md)
- [K85: two `up` that start together may share a store](K85-two-local-fleets-share-a-store.md)
- [N14: a store that had fallen behind was buried under handshakes](N14-slow-store-is-buried-under-handshakes.md)
- [An app waited for ever for an object that the store had archived](archived-object-is-awaited-for-ever.md)
- [A save could hold a later store into a mapping without an earlier one](save-tears-unconfirmed-stores.md)
- [Seed 93108172: a store's old disk is served, because it has another cluster id (fixed)](seed-93108172-old-disk-has-another-id.md)

## Stopping and isolating apps

**Open**

- [N2: after a pause by cgroup v2's freezer, an app's daemon ran for an instant](N2-daemon-runs-for-an-instant-after-a-pause.md)
- [A flush leaves a router behind, if both agent and guard were killed (narrowed)](flush-after-a-double-kill-leaves-a-router.md)
- [A signal made `setpgid` fail (partly open)](signal-interrupts-setpgid.md)

**Limits**

- [G410: an app that keeps its handler gets a second SIGTERM (fixed for root; the rest is a limit)](G410-kept-handler-gets-a-second-sigterm.md)
- [G412: a sidecar is stopped before its app is asked (fixed for a server; the rest is a limit)](G412-sidecar-stops-before-its-app.md)
- [G627: a launcher that reads its app's output dies first (fixed, if the box may trace its apps)](G627-launcher-that-reads-its-app-dies-first.md)
- [K6: a thawed machine's apps run for an instant](K6-thawed-machine-runs-for-an-instant.md)

**Closed**

- [F15: a slow kill came with no freeze](F15-slow-kill-is-not-preceded-by-a-freeze.md)
- [F18, F50 and K18: one user id served two apps](F18-two-apps-get-one-user.md)
- [F19: SIGTERM hit what an app started in order to save](F19-sigterm-kills-the-last-commit.md)
- [F48: the documented `curl` command showed an app's token to its neighbours](F48-documented-curl-shows-the-token.md)
- [F49: without `CAP_SYS_PTRACE`, a stranger on an app's port got its requests](F49-stranger-gets-requests-without-ptrace.md)
- [F51: a prepare step's child outlived its agent](F51-prepare-outlives-its-agent.md)
- [F83: an app could not open /dev/stdout](F83-app-cannot-open-dev-stdout.md)
- [F143: a freeze lost its priority to another agent's wake](F143-freeze-loses-its-priority.md)
- [F144: a thaw was starved by the apps that it had thawed](F144-thaw-starved-by-its-apps.md)
- [F170: a restarted agent ended the dead man's switch in mid-freeze, and two copies ran](F170-restarted-agent-ends-the-switch.md)
- [F174: the dead man's switch began a freeze again from the first app, and two copies ran](F174-switch-freezes-from-the-start-again.md)
- [F181: an app that waited for its daemon was killed before its last commit](F181-unreaped-daemon-costs-the-last-commit.md)
- [F185: an app's `PATH` chose the tools that the guard ran as root](F185-apps-path-chooses-the-guards-tools.md)
- [F188: a thaw in flight could make the next freeze late](F188-thaw-delays-the-next-freeze.md)
- [F198: an edge that had been paused refused the requests that had queued](F198-paused-edge-refuses-its-backlog.md)
- [F208: a start that a daemon finished after the freeze ran beside its heir](F208-late-start-at-a-lapse.md)
- [F210: the guard of a hung agent killed its successor's apps](F210-hung-agents-guard-kills-its-successors-apps.md)
- [F229: a request that met a stopping app was refused after 28 s, where the hold is 25 s](F229-wait-for-a-stopping-run-was-not-counted.md)
- [F246: a leftover or a neighbour held up all of a box's apps](F246-one-process-holds-up-a-whole-box.md)
- [F247: a replaced guard still killed its successor's apps](F247-replaced-guard-kills-its-successors-apps.md)
- [F264: starts that the guard held back were blamed on the apps](F264-held-back-starts-are-blamed-on-the-apps.md)
- [G10: a kill by name left an app's daemon running beside its heir](G10-kill-by-name-leaves-two-copies.md)
- [G53: a paused first process stops all wakes](G53-paused-old-process-stops-all-wakes.md)
- [G54: an app whose processes nest deeply crashed its box](G54-nested-processes-crash-the-box.md)
- [G59: a stalled disk kept a box from starting or stopping any app](G59-stalled-disk-stops-every-wake.md)
- [G92: an app under `npm start` lost its last commit](G92-npm-start-loses-its-last-commit.md)
- [G177: the tools' output could fill the guard's heap](G177-tools-output-can-fill-the-guards-heap.md)
- [G213: an app under tini got two SIGTERMs](G213-tini-doubles-the-sigterm.md)
- [G214: an app under two wrappers got two SIGTERMs](G214-second-wrapper-doubles-the-sigterm.md)
- [G321: four hung registries filled the guard's threads](G321-four-hung-registries-fill-the-guard.md)
- [G390: a piped app loses its last commit](G390-piped-app-loses-its-last-commit.md)
- [G392: a daemon gets two SIGTERMs](G392-daemon-gets-two-sigterms.md)
- [G404: a paused edge applied waiting API calls to a later customer](G404-paused-edge-applies-waiting-calls.md)
- [G510: a retired box left its app's locks in PostgreSQL](G510-retired-box-leaves-locks.md)
- [G520: the app of a daemonized supervisord gets two SIGTERMs](G520-supervisords-app-gets-two-sigterms.md)
- [G521: a late trap gives a second SIGTERM](G521-late-trap-gives-a-second-sigterm.md)
- [G522: a script that reads its app's output dies first](G522-reading-script-dies-before-its-app.md)
- [G523: a slow wrapper gives a second SIGTERM](G523-slow-wrapper-gives-a-second-sigterm.md)
- [G560: a stop dropped data that was still flowing](G560-stop-drops-flowing-data.md)
- [G570: tini with piped input doubles the SIGTERM](G570-tini-with-piped-input-doubles-the-sigterm.md)
- [G571: a log reader dies before an app whose signal was put off](G571-log-reader-dies-before-a-put-off-app.md)
- [G625: a held pipe stalled an app that logs much as it saves](G625-held-pipe-stalls-a-loud-app.md)
- [K12: a guard without privileges can freeze late, or lose a process](K12-late-freeze-without-privileges.md)
- [K16: the apps of an agent that is not root could read each other's tokens](K16-apps-of-an-ordinary-user-read-each-other.md)
- [K17: a root agent whose program only root can reach ran every app as root](K17-apps-run-as-root.md)
- [K39: a pause by cgroup v1's freezer lets apps run for an instant](K39-v1-freezer-runs-apps-for-an-instant.md)
- [K66: a new guard is given up while it warms up](K66-new-guard-is-given-up-as-it-warms-up.md)
- [N18: `GuardIT` failed now and then, and an agent that had lost its guard could wait for ever](N18-guardit-fails-now-and-then.md)
- [X19: the start of an app showed the proxy's password](X19-spawn-helper-shows-the-proxy.md)
- [A stopping box killed the neighbours of a late save with no SIGTERM](late-save-kills-a-neighbour.md)
- [Nested processes with many open files stalled the guard](nested-processes-stall-the-guard.md)
- [A process's name killed the guard](process-name-kills-the-box.md)
- [A repair did not end a failing app's pause](restored-app-is-still-refused.md)
- [A late box wrote its beat over the frozen one in a move](seed-93004222-beat-thaws-in-the-source.md)
- [A binding that the target lost was copied again from the source](seed-93106238-lost-binding-is-copied-again.md)
- [A box that shut down logged "no sandbox could be made"](shutdown-logs-no-sandbox.md)

## Placement and starts

**Open**

- [G43: a long poll darkened an app that moved between slots](G43-long-poll-darkens-apps-in-a-slot-move.md)
- [G420: a planned move holds a request past `--hold-timeout` (open)](G420-planned-move-outlasts-the-hold.md)
- [G421: late in a planned move, a new quick path waits (open)](G421-new-quick-path-waits-in-a-move.md)
- [K70, N17, N33: an innocent app is held back for good (partly open)](K70-innocent-app-is-held-back.md)
- [K71, N22: an app of unknown size outgrows a full box (partly open)](K71-unmeasured-app-outgrows-a-full-box.md)
- [N16: a slow harmful app is never held back (narrowed)](N16-slow-harmful-app-is-never-held-back.md)
- [N27: after a lost site, apps that would just fit are refused (open)](N27-apps-that-would-just-fit-are-refused.md)
- [A box whose agent is the bottleneck refuses late (open)](overloaded-agent-refuses-late.md)
- [A nearly full fleet keeps moving its apps (open)](seed-880200082-full-fleet-keeps-moving-apps.md)

**Closed**

- [F1: an addition during a move gave its app a second slot](F1-addition-during-a-move-splits-the-app.md)
- [F4: a stalled `--replace` undid a later move](F4-stalled-move-happens-twice.md)
- [F67: a draining edge displaced its successor's key](F67-draining-edge-displaces-its-successor.md)
- [F82: one moved name outlasted the hold](F82-one-moved-name-outlasts-the-hold.md)
- [F86: an evicted box served again without `undrain`, when it was the last one](F86-evicted-box-serves-when-it-is-the-last.md)
- [F94: 256 idle connections shut the admin port](F94-idle-admin-connections-fail-health-checks.md)
- [F100: one wake too many crashed the box](F100-process-limit-crashes-the-box.md)
- [F108: a stopping box stranded its slots when all others were on probation](F108-stopping-box-strands-slots.md)
- [F134: slots moved as a cut of every path healed](F134-slots-move-as-a-cut-heals.md)
- [F157: a box that handed nothing over exited 0](F157-unfinished-drain-exits-0.md)
- [F160: a fleet that moved to a lagging replica served old data](F160-lagging-replica-serves-old-data.md)
- [F178: slots moved when most reads of the roster failed](F178-roster-that-is-mostly-unreadable.md)
- [F197: a balancer's fast clock made every box look overdue](F197-balancers-clock-makes-every-box-overdue.md)
- [F204: a state that shrinks frees no room in its slot (fixed)](F204-shrunk-state-frees-no-room.md)
- [F211: a leftover that `list` named twice stopped every wake](F211-name-listed-twice-stops-all-wakes.md)
- [F217: in a move, an app's quick requests waited behind unlike ones](F217-quick-requests-wait-behind-unlike-ones.md)
- [F224: `hosts show` did not say since when a failing app was dark](F224-no-time-for-a-failing-app.md)
- [F231: a move cut quick requests that it had only just let in](F231-quick-requests-cut-at-twice-the-drain.md)
- [F232: requests that waited for a move shut out those that need not](F232-held-requests-fill-the-apps-places.md)
- [F235: `drain` waits for as long as the other boxes' probation, and did not say so](F235-drain-waits-out-a-probation.md)
- [G1 (N1): the old app gets requests after a confirmed move](G1-old-app-gets-requests-after-a-confirmed-move.md)
- [G8: a binding that is lost during a move goes back](G8-binding-lost-in-a-move-goes-back.md)
- [G110: a forced drain moved apps to boxes without room](G110-drain-moves-what-does-not-fit.md)
- [G111: one late beat emptied a box that a forced drain had left serving](G111-hiccup-darkens-a-forced-drain.md)
- [G113: a drain would not use a box that had been mended](G113-drain-shuns-a-mended-box.md)
- [G115: a health command that failed everywhere emptied boxes](G115-bad-health-command-empties-boxes.md)
- [G116: an app got 503 beside an empty box on probation](G116-empty-box-on-probation-takes-no-overflow.md)
- [G130: balancing let a harmful app escape its trial](G130-balancing-frees-a-suspect.md)
- [G160: memory that a start has reserved is not kept free](G160-reserved-memory-is-not-kept-free.md)
- [G182: a busy worker reads a request after its name has moved](G182-busy-worker-reads-a-request-after-a-move.md)
- [G187: a move whose target loses `cluster` passes for finished](G187-target-loses-cluster-in-a-move.md)
- [G188: nothing mends a move whose source has lost its record](G188-source-loses-the-record-of-a-move.md)
- [G197: a brown-out keeps a moving name dark](G197-brown-out-keeps-a-moving-name-dark.md)
- [G217: one sick box let a drain that did not fit go ahead](G217-drain-beside-a-sick-box.md)
- [G218: a quiet moment and the move after it outlast the edge's hold](G218-quiet-moment-outlasts-the-edges-hold.md)
- [G312: a move that is taken up again empties the app](G312-move-adopts-twice.md)
- [G340: a lasting request kept an app where it cannot start](G340-lasting-request-keeps-a-failing-app.md)
- [G352: a box on probation restarts bystanders for any move](G352-box-on-probation-cuts-requests.md)
- [G363: an overfull pool refuses another pool's drain](G363-overfull-pool-refuses-another-drain.md)
- [G391: a long stop timeout makes a move refuse visitors](G391-long-stop-timeout-refuses-visitors.md)
- [G432: a slot is given up for a drained peer, and goes dark](G432-slot-is-given-up-for-a-drained-peer.md)
- [G441: a write arrives late after a planned move](G441-late-write-after-a-planned-move.md)
- [G451: an app was held back for a death that it slept through](G451-sleeping-app-is-held-back.md)
- [G457: a drained app that could start nowhere else stayed dark](G457-drained-app-never-comes-back.md)
- [G491: an abandoned call undid a confirmed drain, or a setting](G491-late-call-undoes-a-drain.md)
- [G580: visitors who left kept a moved name dark](G580-leaving-visitors-keep-a-moved-name-dark.md)
- [G584: a stalled old process delivered messages after a confirmed move](G584-stalled-old-process-delivers-after-a-move.md)
- [G593: a mover's probe blocked new slots until the move ended](G593-movers-probe-blocks-a-key.md)
- [G594: a move rewrote objects that were not the cluster's](G594-move-rewrites-foreign-objects.md)
- [G601: a move answered 404 for a living app](G601-move-answers-404-for-a-living-app.md)
- [K31: a planned move of a hot app failed requests](K31-move-of-a-hot-app-fails-requests.md)
- [K35: growth in the soaks, which was no leak](K35-untraced-growth.md)
- [K36: an app that did not start failed for 3 s longer under --app-prepare](K36-failing-app-waits-for-the-prepare-lead.md)
- [K45: an app that is added just as its slot gets another's pools is restarted twice](K45-new-app-meets-a-new-class.md)
- [K46: placement leaves an app dark that could run](K46-placement-leaves-an-app-dark.md)
- [K53: a pool with a bad link puts off every seal](K53-lossy-pool-puts-off-every-seal.md)
- [K81: a gap in followed logs is marked in the wrong place](K81-gap-in-logs-is-misplaced.md)
- [N15: a storm of wakes on shared cores never ends](N15-wake-storm-collapses.md)
- [X7: a repeated restart or move acted twice](X7-repeated-restart-acts-twice.md)
- [The SQLite example's prepare step held up a drain](example-prepare-holds-a-drain.md)
- [A late last save kept a neighbour dark](late-save-darkens-a-neighbour.md)
- [A late last save held its app's visitors without end](late-save-holds-visitors-for-ever.md)
- [The logs hide a gap after a change of pool](logs-hide-a-gap-after-a-change-of-pool.md)
- [A moved app's start starved among busy apps (fixed)](moved-app-starves-among-busy-ones.md)
- [A pending move cost an orphan its early run](pending-move-costs-the-early-run.md)
- [A request that met a second move waited only 10 s for room](second-move-shortens-the-hold.md)
- [A warden that slept doubts a dead box's beat after a move (fixed)](seed-92003490-sleeper-doubts-a-beat-after-a-move.md)

## Leases and failover

**Open**

- [F55: throttled writes got live boxes sealed](F55-throttled-writes-seal-live-boxes.md)
- [G503: short cuts from the bucket count against an app (partly open)](G503-short-cuts-count-against-an-app.md)
- [G531: slots whose keys hang together leave their box in turn (open)](G531-hanging-keys-go-in-turn.md)
- [K21: 16,384 slots are not all claimed within 60 s in a brown-out (that setting is now refused)](K21-many-slots-in-a-brown-out.md)
- [K27: short of CPU, healthy boxes miss their beats (open)](K27-boxes-short-of-cpu.md)
- [K34: at 3,000 boxes, a storm of commits stretches leases and times out (open)](K34-commits-at-3000-boxes.md)
- [K72: a huge fleet with no edge congests the bucket (open)](K72-huge-fleet-with-no-edge-congests-the-bucket.md)
- [N23: a commit that hangs on one key keeps its slot (partly open)](N23-one-key-hangs.md)
- [X6: a mistyped `--app` makes a new app](X6-mistyped-app-is-made.md)
- [X10 and X11: orphans are slow to come back on full boxes (open)](X11-orphans-are-slow-on-full-boxes.md)
- [X20: a fleet takes 17 to 26 s to serve after a power cut (open)](X20-power-cut-is-slow.md)
- [An app that has only just started does not start early (partly open)](young-run-does-not-start-early.md)

**Limits**

- [G561: a lapse dropped what a stopped app had yet to send](G561-lapse-drops-a-stopped-apps-data.md)
- [K15: an owner discards the only copy of its state](K15-owner-discards-the-only-copy.md)

**Closed**

- [F26: an owner adopts an older state](F26-owner-adopts-an-older-state.md)
- [F37: a refused `cluster set` raises `slots` for good](F37-refused-cluster-set-raises-slots.md)
- [F63: orphans stay with a second unwell box](F63-orphans-stay-with-an-unwell-box.md)
- [F64: a slot stays closed behind a release that cannot land](F64-release-that-cannot-land.md)
- [F68: a dead box's requests failed a live box's](F68-dead-box-fills-the-edge.md)
- [F80: `retry-reads` missed some deaths](F80-reads-are-not-retried.md)
- [F89 and F90: failing apps were reported as healthy](F89-failing-app-is-forgotten-when-it-moves.md)
- [F91: `hosts show` said that a box which had exited "has yet to claim it"](F91-stopped-fleet-is-said-to-be-about-to-claim.md)
- [F93: commits to many large slots made the lease lapse](F93-large-commits-lapse-a-box.md)
- [F96: a busy app starved the operator's write](F96-busy-app-starves-the-operator.md)
- [F97: a box is sealed when a gateway drops its idle connections](F97-dead-idle-connections-seal-a-box.md)
- [F106: a standby never gives its slots up](F106-standby-never-gives-its-slots-up.md)
- [F135: a box whose reads alone were throttled kept its slots dark](F135-throttled-reads-keep-slots-dark.md)
- [F136: an unreachable box kept its slots, in two cases](F136-unreachable-box-keeps-its-slots.md)
- [F138: while nobody could read the roster, one warden sealed every other box](F138-unreadable-roster-seals-live-boxes.md)
- [F141: an owner whose apps had committed nothing never checked its binding](F141-stateless-owner-never-checks.md)
- [F153: a warden that woke to an empty disk made the roster again, and served](F153-woken-warden-makes-the-roster-again.md)
- [F159 and F165: a warden waits for twelve verdicts in a row that never come](F159-twelve-verdicts-keep-dead-boxes.md)
- [F166: a throttled beat now and then kept a slot dark](F166-throttled-beat-excuses-a-release.md)
- [F169: a site that beats and cannot write bindings keeps orphans for over 60 s (fixed)](F169-site-that-cannot-write-bindings.md)
- [F177: requests waited 30 to 50 s, where the hold is 25 s](F177-requests-outlast-the-hold.md)
- [F193: a box that stopped cleanly did not compare the bindings that it remembered](F193-released-binding-is-never-compared.md)
- [F222: heavy boxes that were stopped together took no turns](F222-heavy-boxes-stop-all-at-once.md)
- [F223: after one slow read of the roster, a warden cannot date the last beats (fixed)](F223-slow-read-dates-no-beat.md)
- [F225: a new warden's first mark restarts the watch of a displaced member (fixed)](F225-first-mark-drops-a-watch.md)
- [F243: a claim that landed unanswered kept its slot dark](F243-unanswered-claim-keeps-a-slot-dark.md)
- [F245: a dead app's requests went to the next holder of its port](F245-dead-apps-requests-reach-the-next-app.md)
- [F249: a commit that hangs keeps a sleeping app dark (fixed)](F249-hanging-commit-keeps-an-app-dark.md)
- [F259: wardens of two releases undo each other's standbys](F259-mixed-wardens-flip-standbys.md)
- [G216: the slot limit doubled by itself as a split ended](G216-slot-limit-doubles-by-itself.md)
- [G291: a box that cannot read beats once too often](G291-deaf-box-beats-once-too-often.md)
- [G292: a hint that overtakes its receipt leaves a standby to read the roster](G292-hint-overtakes-its-receipt.md)
- [G299: a lone survivor read the same pages hundreds of times](G299-lone-survivor-reads-the-same-pages.md)
- [G311: one hung write holds every slot's commits](G311-hung-write-holds-other-commits.md)
- [G350: a disowned slot is not claimed while no box is fit](G350-disowned-slot-is-never-claimed.md)
- [G403: one unreadable page keeps an unreachable box's slot dark](G403-unreadable-page-keeps-a-slot-dark.md)
- [G431: a box that loses its lease drops the only copies of its pages](G431-copies-end-with-the-incarnation.md)
- [G433: a key whose writes are never answered restarts its apps for ever](G433-unanswered-key-restarts-its-apps.md)
- [G440: an app's data reached its database after the lease](G440-data-leaves-after-the-lease.md)
- [G450: a box that had only lost the bucket counted against its apps](G450-cut-off-box-counts-against-an-app.md)
- [G452: a box that could not write kept its slot for 30 s, not 20](G452-stuck-box-gives-up-late.md)
- [G468: a resend ended the copy that would have saved a distant box's lease](G468-resend-ends-a-copy-that-is-connecting.md)
- [G530: two failed beats put off a takeover](G530-two-failed-beats-put-off-a-takeover.md)
- [G541: a slot stayed dark beside the box that had given it up](G541-slot-stays-dark-beside-its-former-owner.md)
- [G563: a busy box never told a dead app's database](G563-redial-finds-its-port-taken.md)
- [K19: a rejoined heir claims its oldest orphans too late](K19-rejoined-heir-is-late.md)
- [K20: a third of 3,000 boxes are replaced late in a brown-out (shows in few draws)](K20-third-of-3000-boxes.md)
- [K26: an orphan's requests wait before they are refused](K26-orphans-requests-wait.md)
- [K50: a wrong bit on an edge's disk starts a second copy](K50-wrong-bit-on-an-edges-disk.md)
- [K55: a second disowning takes back the first](K55-second-disowning-takes-back-the-first.md)
- [K59: a read that was sent again is called refused](K59-resent-read-is-called-refused.md)
- [K62: a stand-in keeps a slot whose apps it may not run](K62-stand-in-keeps-a-slot-dark.md)
- [K80: a box bills for time without its lease](K80-box-bills-without-its-lease.md)
- [A box exited as it started, while another cleared up after a dead one](box-exits-as-another-clears-up.md)
- [The busiest box inherited the second busiest app](busiest-box-inherits-a-busy-app.md)
- [The busiest orphan waited behind quiet ones](busiest-orphan-misses-its-early-run.md)
- [A box that is cut off keeps its apps' database locks](cut-off-box-keeps-its-database-locks.md)
- [A dead link takes working connections with it](dead-link-takes-working-connections.md)
- [A write lease on a mapped file killed the app](file-lease-kills-a-mapped-app.md)
- [An heir was called slow for its orphans, and their starts were thrown away](heir-is-called-slow.md)
- [Heirs that die in turn on a long lease miss the 60 s (fixed)](heirs-die-in-turn-on-a-long-lease.md)
- [Three chance deaths in a small fleet left an innocent app dark](innocent-app-waits-or-is-held-back.md)
- [Some losses of unsaved writes went unreported](loss-of-writes-goes-unreported.md)
- [A box that one hot app had saturated was never relieved](saturated-box-is-never-relieved.md)
- [A throttled warden sealed a dead box 2 s late (fixed, where an edge finds the box silent)](seal-is-late-in-a-storm-of-saves.md)
- [An agent crashes if it must stop while an app waits to leave its slot (fixed)](seed-770100962-kill-meets-a-leaving-app.md)
- [Writes that were seen vanished with their new folder](seen-writes-in-a-new-folder-vanish.md)
- [A shrinking fleet holds back every app of a slot](shrinking-fleet-holds-back-a-whole-slot.md)
- [A slow app's backlog took far longer than ten seconds](slow-backlog.md)
- [One refusal kept an app's line narrow for good](stuck-room.md)
- [The visitors who wait for an orphan kept it from starting](visitors-starve-the-start.md)
