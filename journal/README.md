# The journal

Each page records one decision or measurement: the problem, the options that were tried, and their numbers. A page describes the code of its day,
so read [the manual](../README.md#manual) for what holds now. [The index of bugs](bugs/README.md) leads to a page for each, with its cause and fix.

## Leases and failure detection

- [The lease and the seal](lease-and-seal.md)
- [A lease of one period and a constant](additive-lease.md)
- [One rule for sealing](one-seal-rule.md)
- [One takeover rule](takeover.md)
- [Seals first on a strained bucket](seals-first.md)
- [Restarting everything at once](restarting-everything.md)
- [Coming back from a power cut](power-cut.md)
- [A cloud's notice, and Azure's timeouts](reclaim-notices.md)
- [Boxes that beat but cannot be reached](reachability.md)
- [Boxes that are slow, or that no edge has reached](slow-and-untried-boxes.md)

## Failover

- [What one conditional write owns](layout.md)
- [The roster, and who decides placement](roster-and-placement.md)
- [Bringing the default failover to its floor](standbys-and-aimed-beats.md)
- [Signed receipts: a relayed roster, and the claim on a seal](receipts.md)
- [Starting orphans while the lease runs out](early-runs.md)
- [Why the container fleet's heirs stood still](kernel-locks.md)
- [A fleet that loses a box every 15 s](many-deaths.md)
- [What an heir does with its orphans](starts-on-an-heir.md)
- [An independent test of early runs](early-runs-tested.md)
- [An independent test of apps' output, usage and the access log](testing-output-and-usage.md)
- [Claims that come late](late-claims.md)
- [Releasing a slot through the beat](release-through-the-beat.md)
- [Pacing a mass failover](mass-failover.md)
- [One request budget](request-budget.md)
- [Recoveries that collapse](overload.md)
- [Handing over at a quiet moment](quiet-handover.md)

## Witnesses

- [Witnessed leases](witnessed-leases.md)
- [Riding out an outage](riding-out.md)
- [Witnesses that restart, and rides that end](restarting-witnesses.md)

## Hostnames and apps

- [The catalog: pages under one head](catalog.md)
- [Ten million apps](ten-million-apps.md)
- [Apps with ids, and changes in place](changes-in-place.md)
- [A command's targets](command-targets.md)
- [Preconditions and request ids](conditions.md)
- [Where an app's definition lives](app-definitions.md)
- [Storing what a deploy meant](deploy-intent.md)
- [A version never changes](immutable-versions.md)
- [Suspending an app, and reporting those that fail](suspension-and-failing-apps.md)
- [Sealing secrets](secrets.md)
- [A call for every command](whole-api.md)
- [Taking turns on one key](taking-turns.md)
- [The work that CI refused, and what ships of it](refused-features.md)
- [Tests and scripts that were replaced for 0.6.1](replaced-tests-0.6.1.md)
- [Checks reviewed for 0.6.1](checks-reviewed-0.6.1.md)
- [Checks reviewed for 0.7.0, and an independent test of its moves](checks-reviewed-0.7.0.md)
- [Tests and checks that were changed for 0.7.1](checks-reviewed-0.7.1.md)
- [The manual against the promises of 0.6.0](manual-checked-0.6.1.md)
- [Undoing 0.6.1's damage to a mass failover](lost-site.md), and [leaving only the claim after the seal](only-the-claim.md)
- [One pace for a lost site, and standbys that have read ahead](one-pace.md)
- [An outside record of 0.7.0, and an independent test of its failover](outside-record-0.7.0.md)
- [The outside audit of 0.7.0](outside-audit-of-the-release.md)
- [What the fixes of 0.6.1 cost](costs-0.6.1.md), and [leads that nobody has followed](leads-0.6.1.md)
- [A history of events](events.md), which did not ship

## Placement

- [One function that places](one-placement-function.md)
- [Balance against churn](balance-and-churn.md)
- [Slots with classes](slot-classes.md)
- [Heirs that wake apps with no visitor](ready-heirs.md)
- [Heirs that are ready before they are needed](prepared-heirs.md)
- [Choosing heirs by their traffic](heirs-by-traffic.md)
- [Admitting starts](admitting-starts.md), and [orphans first](orphans-first.md)
- [Who gives way on a full box](giving-way.md)
- [Wake storms and sick apps](sick-apps.md)
- [Apps that bring their box down](harmful-apps.md)

## Running apps

- [The guard](guard.md)
- [A deadline is never brought forward](late-guard.md)
- [The kernel stops apps](cgroups.md)
- [Who gets SIGTERM, and when](stopping.md)
- [Stopping as Docker does, and then some](stopping-as-docker-does.md)
- [Keeping apps apart and below the guard](isolation.md)
- [Containers without a script](containers.md)
- [A command in a running container, and archives in the API](exec.md)
- [An independent test of exec, archives and suspension](exec-tested.md)
- [Sharing layers: folders or EROFS, and which fetcher](shared-layers.md)
- [The kernel routes containers' traffic](routing-containers.md)
- [What a customer controls, and where an exception stops](what-a-customer-controls.md)
- [Ordinary images run unchanged](ordinary-images.md)
- [Measuring the machine, and keeping the box's own share of it](measuring-the-machine.md)
- [An app's life in the protocol](app-life-in-the-protocol.md)
- [An app's phases, and scheduled jobs](app-phases-and-jobs.md)
- [Stopping a library box's apps](library-lease.md)
- [The box's unit, read against systemd's and the kernel's manuals](box-unit.md)
- [What an agent costs](runtime-footprint.md)
- [Starts that starved their own agent](starved-agents.md), and [a fleet that is short of CPU](short-of-cpu.md)
- [Healthy boxes under strain](under-strain.md)
- [An app's output, across boxes](app-output.md)
- [Each app's usage and health, and the access log](usage-and-health.md)
- [Apps' output, the access log and usage](logs-and-usage.md), as first built

## Volumes

- [A volume's head and its objects](volume-protocol.md)
- [A volume's file system](volume-file-system.md)
- [Looking after volumes: snapshots, imports, backups and deletion](looking-after-volumes.md)
- [A hosting operator's work with volumes, and what it found](hosting-with-volumes.md)
- [Volumes in the runner: the keeper's process, mounts and limits](volumes-in-the-runner.md)
- [Holding packets, and writes that show too early](volume-gates.md)
- [Output that waits for stores into mapped files](mapped-stores.md)
- [Why unsent data does not wait on the disk](unsent-data.md)
- [Volumes in the agent: folders, gates, failover and the budget](volumes-in-the-agent.md)
- [Taking back the writes of a version that failed](provisional-writes.md)
- [Waiting for a volume: last saves, time limits and freezes](waiting-for-volumes.md)
- [How long a stopped app waits for a slow neighbour](waiting-for-a-slow-neighbour.md)
- [Deleting a volume that may be wanted again](deleting-volumes.md)
- [Telling heirs how far a volume had come](forgotten-saves.md)
- [The speed of volumes: filling, uploads in the budget, cold wakes and memory](volume-speeds.md)
- [The path of writes, for real databases: overwrites, caching and write-back](volume-writes.md)
- [Filling a cold volume: what to fetch, and what it gives way to](filling-a-volume.md)
- [An outside record of volumes](outside-record-of-volumes.md)

## The edge and HTTP

- [The edge's proxy](edge-proxy.md)
- [The request path in 0.6.0](request-path.md)
- [A busy box's relay, and the optimising compiler](busy-relay.md)
- [Giving the core back to the apps](giving-the-core-back.md)
- [Standing in for a client that has left](standing-in.md)
- [Requests that end before their app is done](unfinished-requests.md)
- [Holding a silent box's requests](holding-requests.md)
- [One connection to the app for each request](one-connection-per-request.md)
- [The relay: framing, reuse and shares](relay-containment.md)
- [When an edge may shed](shedding.md)
- [Waiting at the edge](waiting-at-the-edge.md)
- [A death at the edges' peak](deaths-at-peak.md)
- [The admin server and the store's XML stay as they are](admin-server-and-xml.md)
- [A cursor that any edge can take](route-feed.md), which did not ship
- [What a box believes of a user's proxy](trusting-a-proxy.md), which did not ship
- [Boxes that only dial out](dial-out.md)

## Stores, backups and upgrades

- [The S3 client: slow clocks, sick addresses and XML](s3-client.md)
- [Azure Blob Storage as a second back end](azure.md)
- [The store's engine](store-engine.md)
- [Backups, and what a recovery may assume](backup-and-recovery.md)
- [A restore into another bucket](restoring-elsewhere.md)
- [Edges remember what visitors saw](edges-remember.md)
- [Raising the format with no stop](format-4.md)
- [Which of two copies a recovery keeps](two-copies-in-a-recovery.md)
- [Sleeping through a recovery](sleeping-through-recovery.md)
- [Moving to another bucket](moving-buckets.md)
- [Format 2: the upgrade, spare copies and full slots](upgrade.md)
- [Converting a bucket in one stop](converting-a-bucket.md)
- [Upgrading without restarting apps](upgrade-in-place.md)

## Testing

- [Simulation: what it found](simulation.md)
- [Simulating changes in place](simulating-changes.md)
- [Simulating real apps](simulating-real-apps.md)
- [Simulated rollbacks](simulated-rollbacks.md)
- [Telling heirs how far a binding had come](sequences-in-beats.md)
- [Modelling format 3](format-3-models.md)
- [Probing without disturbing the fleet](drill-probing.md)
- [Counting failed requests, and 0.3.0's figures](failed-requests.md)
- [One launcher for real fleets, and one report](one-launcher.md)
- [Running the tests side by side](test-tiers.md)
- [One judge for audits and drills](one-judge.md)
- [Fuzzing the parsers of 0.6.0](fuzzing.md)
- [Seeds that failed while 0.7.0 was built](traced-seeds-0.7.0.md)

## Checks of releases

- [The Azure client and the store's certificate, checked for 0.6.1](connectors-checked-0.6.1.md)
- [What 0.6.0 missed, and what was left out](release-0.6.0.md)
- [The release check of 0.6.0](release-check-0.6.0.md)
- [Campaigns of fresh seeds for 0.6.1](campaigns-0.6.1.md)
- [Campaigns of fresh seeds for 0.6.0](campaigns-0.6.0.md)
- [The outside cases on 0.6.0](outside-cases-0.6.0.md)
- [The outside cases on 0.6.1](outside-cases-0.6.1.md), and [on 0.7.0](outside-cases-0.7.0.md)
- The flaky tests [of 0.6.1](flaky-tests-0.6.1.md), [of 0.7.0](flaky-tests-0.7.0.md) and [of 0.7.1](flaky-tests-0.7.1.md)
- [The tests that 0.6.0 replaced](replaced-tests-0.6.0.md)
- [The audit of 0.4.0](audit.md)
- [The release check of 0.4.0](release-check.md)
- [Where 0.4.0's documents promised less than the requirements](weaker-than-required.md)
- [Simplifying 0.6.0](simplifying-0.6.0.md)

## Measurements

- [The container fleet at its limits, before and after](at-the-limits.md)
- [What the fixes of 0.7.1 cost](costs-0.7.1.md)
- [The release figures of 0.7.0](release-figures-0.7.0.md)
- [The release figures of 0.6.0](release-figures-0.6.0.md)
- [What 0.6.0 costs](costs-0.6.0.md)
- [The container fleet, and judging format 3](container-fleet.md)
- [The container fleet with real images and volumes](honest-container-fleet.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [A lost site and the container fleet, on many machines](many-machines-0.7.0.md)
- [A lost site at the dense size, on many machines](many-machines-0.6.0.md)
- [The figures from 0.4.0 to 0.6.0](figures-0.4.0-to-0.6.0.md)
- [What 0.5.0 costs](costs-0.5.0.md)
- [600 boxes through outages and a brown-out](outage-drills.md)
- [0.4.0 against 0.3.0 on one large machine](release-benchmarks.md)
- [Measuring 0.4.0 against 0.3.0](release-measurements.md)
- [The edge's speed in 0.4.0](edge-speed-0.4.0.md)
- [The figures of 0.3.0](figures-0.3.0.md)
- [The baseline](baseline.md)

## Records

- [The fixes of 0.6.1, one by one](release-notes-0.6.1.md)
- [The protocol of 0.6.0, with its numbers](protocol-0.6.0.md)
- [The limits and thresholds of 0.6.0](limits-0.6.0.md)
- [The release notes of 0.1.0 to 0.5.0](release-notes-before-0.6.0.md)
