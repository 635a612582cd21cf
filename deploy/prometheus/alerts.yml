# Scrape /metrics on the admin port of every box and edge, at least every 30 s.
# These rules assume one fleet for each Prometheus.
groups:
  - name: lamplighter
    rules:
      - alert: LamplighterHostnamesDark
        expr: max(lamplighter_edge_orphan_age_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: A hostname has been dark for over a minute. See `lamplighter hosts list --dark`.

      - alert: LamplighterDamage
        expr: sum(increase(lamplighter_events_total{event=~"damage_found|slot_damaged|slot_restored|bucket_unusable"}[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: The bucket lost or corrupted an object. Read the nodes' logs before `lamplighter recover`.

      - alert: LamplighterBucketRejects
        expr: sum(rate(lamplighter_bucket_requests_total{outcome="rejected"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The bucket rejects requests. Check credentials and policies; the nodes' logs give the cause.

      - alert: LamplighterBucketFailing
        expr: >-
          sum(rate(lamplighter_bucket_requests_total{outcome=~"throttled|unavailable"}[2m]))
          / sum(rate(lamplighter_bucket_requests_total[2m])) > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over a tenth of the bucket's requests fail or are throttled.

      - alert: LamplighterBucketSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(lamplighter_bucket_request_seconds_bucket{kind="put"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A tenth of writes take over half a second, so leases lengthen and failover is slower.

      - alert: LamplighterBoxWithoutLease
        expr: max_over_time(lamplighter_lease_remaining_seconds[2m]) <= 0
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: This box has had no lease for minutes. Its /readyz says why.

      - alert: LamplighterBoxLapsing
        expr: sum by (instance) (increase(lamplighter_events_total{event="lapsed"}[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: This box keeps losing its lease. Look for pauses, or a poor path to the bucket.

      - alert: LamplighterLeaseOverrun
        expr: sum by (instance) (increase(lamplighter_events_total{event="lease_overrun"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: This box was paused past its lease, and its apps may have run beside their successors. Check their other storage.

      - alert: LamplighterEdgeCutOff
        expr: lamplighter_edge_silent_boxes / lamplighter_edge_boxes > 0.1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: This edge hears nothing from over a tenth of the live boxes.

      - alert: LamplighterBoxUnreachable
        expr: lamplighter_edge_unreachable_boxes > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: This edge's requests cannot reach a box that beats. `lamplighter status` and `boxes` say which is at fault.

      - alert: LamplighterBoxSlow
        expr: max(lamplighter_edge_slow_boxes) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A box is far slower than the others of its pool. `lamplighter boxes` names it, and its log says how.

      - alert: LamplighterPoolFull
        expr: max by (pool) (lamplighter_pool_cpu_used_cores / (lamplighter_pool_cpu_cores > 0)) > 0.85
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Pool {{ $labels.pool }} has little CPU left. Add boxes.

      # The share is infinite in a fleet of one pool, and for a pool that some app is confined to. Both are choices.
      - alert: LamplighterPoolLossWouldNotFit
        expr: max by (pool) (lamplighter_pool_share_after_loss < Inf) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Without pool {{ $labels.pool }}, the apps that are awake would not fit. Add boxes to the others.

      - alert: LamplighterEdgeUnready
        expr: lamplighter_edge_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: This edge should get no traffic. Its /readyz says why.

      - alert: LamplighterEdgeOverloaded
        expr: sum by (instance) (rate(lamplighter_edge_refusals_total{reason="overloaded"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: This edge is shedding requests. Add an edge, or raise its limits.

      - alert: LamplighterRequestsFailing
        expr: sum(rate(lamplighter_edge_failures_total[2m])) / sum(rate(lamplighter_edge_requests_total[2m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of requests end in a 502 or 504 at the edge.

      - alert: LamplighterAppFailing
        expr: max by (app) (lamplighter_app_failing) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: App {{ $labels.app }} hangs, does not start or finds no room. See `lamplighter apps show {{ $labels.app }}`.

      - alert: LamplighterAppReturnsErrors
        expr: >-
          sum by (app, app_id) (rate(lamplighter_app_responses_total{status="5xx"}[5m]))
          / sum by (app, app_id) (rate(lamplighter_app_responses_total[5m])) > 0.05
        for: 6m # Longer than the window, so that one burst raises no alert.
        labels: {severity: ticket}
        annotations:
          summary: App {{ or $labels.app "beyond --metrics-apps" }} answers over 5% of its requests with 5xx.

      - alert: LamplighterUsageUnwritten
        expr: lamplighter_usage_unwritten > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: This box cannot write its apps' usage, which a restart would lose. Its log says why.

      - alert: LamplighterAppHangs
        expr: sum by (instance) (increase(lamplighter_app_hangs_total[30m])) > 2
        labels: {severity: ticket}
        annotations:
          summary: This box keeps restarting apps that hang. Its log names them.

      - alert: LamplighterBoxFailsApps
        expr: sum by (instance) (lamplighter_app_failing) >= 5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Five apps or more fail on this box, so the box is the likely cause. See `lamplighter status`.

      - alert: LamplighterVolumesStuck
        expr: lamplighter_volumes_stuck > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: This box cannot save a volume, so that app answers nothing. See `lamplighter status`.

      - alert: LamplighterVolumesFailing
        expr: increase(lamplighter_volume_failures_total[15m]) > 2
        labels: {severity: page}
        annotations:
          summary: This box keeps finding a volume lost or overtaken, or its keeper fails. Its log names the apps.

      - alert: LamplighterVolumeNearlyFull
        expr: lamplighter_volumes_nearly_full > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A volume on this box has used 90% of its quota. `lamplighter status` names the app; raise its `volume-size`.
