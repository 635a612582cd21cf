# promtool test rules alerts-test.yml
# In each case all is well for ten minutes or more, and the alert must then fire by minute 30.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: lamplighter_edge_orphan_age_seconds
        values: 0x10 90x20
    alert_rule_test:
      - {alertname: LamplighterHostnamesDark, eval_time: 10m}
      - alertname: LamplighterHostnamesDark
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A hostname has been dark for over a minute. See `lamplighter hosts list --dark`.

  - interval: 1m
    input_series:
      - series: lamplighter_events_total{event="damage_found"}
        values: 0x24 1x6
    alert_rule_test:
      - {alertname: LamplighterDamage, eval_time: 10m}
      - alertname: LamplighterDamage
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The bucket lost or corrupted an object. Read the nodes' logs before `lamplighter recover`.

  - interval: 1m
    input_series:
      - series: lamplighter_bucket_requests_total{outcome="rejected"}
        values: 0x10 0+60x20
    alert_rule_test:
      - {alertname: LamplighterBucketRejects, eval_time: 10m}
      - alertname: LamplighterBucketRejects
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The bucket rejects requests. Check credentials and policies; the nodes' logs give the cause.

  - interval: 1m
    input_series:
      - series: lamplighter_bucket_requests_total{outcome="ok"}
        values: 0+600x31
      - series: lamplighter_bucket_requests_total{outcome="throttled"}
        values: 0+1x10 10+300x20
    alert_rule_test:
      - {alertname: LamplighterBucketFailing, eval_time: 10m}
      - alertname: LamplighterBucketFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over a tenth of the bucket's requests fail or are throttled.

  - interval: 1m
    input_series:
      - series: lamplighter_bucket_request_seconds_bucket{kind="put",le="0.5"}
        values: 0+100x10 1000x20
      - series: lamplighter_bucket_request_seconds_bucket{kind="put",le="1.0"}
        values: 0+100x31
      - series: lamplighter_bucket_request_seconds_bucket{kind="put",le="+Inf"}
        values: 0+100x31
    alert_rule_test:
      - {alertname: LamplighterBucketSlow, eval_time: 10m}
      - alertname: LamplighterBucketSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A tenth of writes take over half a second, so leases lengthen and failover is slower.

  - interval: 1m
    input_series:
      - series: lamplighter_lease_remaining_seconds{instance="a"}
        values: 6x10 0x20
    alert_rule_test:
      - {alertname: LamplighterBoxWithoutLease, eval_time: 10m}
      - alertname: LamplighterBoxWithoutLease
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: This box has had no lease for minutes. Its /readyz says why.

  - interval: 1m
    input_series:
      - series: lamplighter_events_total{event="lapsed",instance="a"}
        values: 0x4 1x6 1+1x20
    alert_rule_test:
      - {alertname: LamplighterBoxLapsing, eval_time: 10m}
      - alertname: LamplighterBoxLapsing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: This box keeps losing its lease. Look for pauses, or a poor path to the bucket.

  - interval: 1m
    input_series:
      - series: lamplighter_events_total{event="lease_overrun",instance="a"}
        values: 0x10 1x10
    alert_rule_test:
      - {alertname: LamplighterLeaseOverrun, eval_time: 10m}
      - alertname: LamplighterLeaseOverrun
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: This box was paused past its lease, and its apps may have run beside their successors. Check their other storage.

  - interval: 1m
    input_series:
      - series: lamplighter_edge_boxes{instance="e"}
        values: 600x31
      - series: lamplighter_edge_silent_boxes{instance="e"}
        values: 1x10 200x20
    alert_rule_test:
      - {alertname: LamplighterEdgeCutOff, eval_time: 10m}
      - alertname: LamplighterEdgeCutOff
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, instance: e}
            exp_annotations:
              summary: This edge hears nothing from over a tenth of the live boxes.

  - interval: 1m
    input_series:
      - series: lamplighter_edge_refusals_total{reason="overloaded",instance="e"}
        values: 0x10 0+60x20
    alert_rule_test:
      - {alertname: LamplighterEdgeOverloaded, eval_time: 10m}
      - alertname: LamplighterEdgeOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, instance: e}
            exp_annotations:
              summary: This edge is shedding requests. Add an edge, or raise its limits.

  - interval: 1m
    input_series:
      - series: lamplighter_edge_requests_total
        values: 0+1000x31
      - series: lamplighter_edge_failures_total{status="502"}
        values: 0+1x10 10+100x20
    alert_rule_test:
      - {alertname: LamplighterRequestsFailing, eval_time: 10m}
      - alertname: LamplighterRequestsFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 1% of requests end in a 502 or 504 at the edge.

  # The app is tried on a second box, which must not restart the clock. One that recovers within a minute raises nothing.
  - interval: 1m
    input_series:
      - series: lamplighter_app_failing{instance="a"}
        values: 0x20
      - series: lamplighter_app_failing{instance="a",app="shop"}
        values: _x10 1 stale
      - series: lamplighter_app_failing{instance="b",app="shop"}
        values: _x11 1x9
      - series: lamplighter_app_failing{instance="a",app="blog"}
        values: _x4 1 stale
    alert_rule_test:
      - {alertname: LamplighterAppFailing, eval_time: 7m}
      - alertname: LamplighterAppFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, app: shop}
            exp_annotations:
              summary: App shop hangs, does not start or finds no room. See `lamplighter apps show shop`.
      - {alertname: LamplighterBoxFailsApps, eval_time: 20m}

  - interval: 1m
    input_series:
      - series: lamplighter_app_hangs_total{instance="a"}
        values: 0x5 1x40 2+1x5
    alert_rule_test:
      - {alertname: LamplighterAppHangs, eval_time: 20m}
      - alertname: LamplighterAppHangs
        eval_time: 52m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: This box keeps restarting apps that hang. Its log names them.

  - interval: 1m
    input_series:
      - {series: 'lamplighter_app_failing{instance="a",app="1"}', values: 1x20}
      - {series: 'lamplighter_app_failing{instance="a",app="2"}', values: 1x20}
      - {series: 'lamplighter_app_failing{instance="a",app="3"}', values: 1x20}
      - {series: 'lamplighter_app_failing{instance="a",app="4"}', values: 1x20}
      - {series: 'lamplighter_app_failing{instance="a",app="5"}', values: _x10 1x10}
    alert_rule_test:
      - {alertname: LamplighterBoxFailsApps, eval_time: 9m}
      - alertname: LamplighterBoxFailsApps
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: Five apps or more fail on this box, so the box is the likely cause. See `lamplighter status`.

  - interval: 1m
    input_series:
      - series: lamplighter_edge_unreachable_boxes{instance="e"}
        values: 0x8 1 0 1x20
    alert_rule_test:
      - {alertname: LamplighterBoxUnreachable, eval_time: 10m}
      - alertname: LamplighterBoxUnreachable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: e}
            exp_annotations:
              summary: This edge's requests cannot reach a box that beats. `lamplighter status` and `boxes` say which is at fault.

  - interval: 1m
    input_series:
      - series: lamplighter_edge_ready{instance="e"}
        values: 0 1x9 0x20
    alert_rule_test:
      - {alertname: LamplighterEdgeUnready, eval_time: 10m}
      - alertname: LamplighterEdgeUnready
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page, instance: e}
            exp_annotations:
              summary: This edge should get no traffic. Its /readyz says why.

  - interval: 1m
    input_series:
      - {series: lamplighter_edge_slow_boxes, values: 0x5 1 0x4 1x20}
      - {series: 'lamplighter_pool_cpu_used_cores{pool="a"}', values: 5x10 9x20}
      - {series: 'lamplighter_pool_cpu_cores{pool="a"}', values: 10x31}
      - {series: 'lamplighter_pool_cpu_used_cores{pool="b"}', values: 1x31}
      - {series: 'lamplighter_pool_cpu_cores{pool="b"}', values: 0x31}
      - {series: 'lamplighter_pool_share_after_loss{pool="a"}', values: 0.9x10 1.2x20}
      - {series: 'lamplighter_pool_share_after_loss{pool="b"}', values: Inf+0x31}
    alert_rule_test:
      - {alertname: LamplighterBoxSlow, eval_time: 10m}
      - alertname: LamplighterBoxSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A box is far slower than the others of its pool. `lamplighter boxes` names it, and its log says how.
      - {alertname: LamplighterPoolFull, eval_time: 20m}
      - alertname: LamplighterPoolFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, pool: a}
            exp_annotations:
              summary: Pool a has little CPU left. Add boxes.
      - {alertname: LamplighterPoolLossWouldNotFit, eval_time: 20m}
      - alertname: LamplighterPoolLossWouldNotFit
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, pool: a}
            exp_annotations:
              summary: Without pool a, the apps that are awake would not fit. Add boxes to the others.

  - interval: 1m
    input_series:
      - {series: lamplighter_volumes_stuck, values: 0x5 1 0x4 1x20}
      - {series: lamplighter_volume_failures_total, values: 0x5 1x14 2+2x10}
      - {series: lamplighter_volumes_nearly_full, values: 0x10 1x20}
    alert_rule_test:
      - {alertname: LamplighterVolumesStuck, eval_time: 10m}
      - alertname: LamplighterVolumesStuck
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This box cannot save a volume, so that app answers nothing. See `lamplighter status`.
      - {alertname: LamplighterVolumesFailing, eval_time: 10m}
      - alertname: LamplighterVolumesFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: This box keeps finding a volume lost or overtaken, or its keeper fails. Its log names the apps.
      - {alertname: LamplighterVolumeNearlyFull, eval_time: 10m}
      - alertname: LamplighterVolumeNearlyFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A volume on this box has used 90% of its quota. `lamplighter status` names the app; raise its `volume-size`.

  - interval: 1m
    input_series:
      - {series: 'lamplighter_app_responses_total{app="shop", app_id="1", status="2xx"}', values: 0+90x30}
      - {series: 'lamplighter_app_responses_total{app="shop", app_id="1", status="5xx"}', values: 0x10 10+10x20}
      - {series: 'lamplighter_app_responses_total{app="blog", app_id="2", status="2xx"}', values: 0+1x30}
      - {series: 'lamplighter_app_responses_total{app="blog", app_id="2", status="5xx"}', values: 0x4 50x26}
      - {series: lamplighter_usage_unwritten, values: 0x5 3 0x4 3x20}
    alert_rule_test:
      - {alertname: LamplighterAppReturnsErrors, eval_time: 9m}
      - {alertname: LamplighterAppReturnsErrors, eval_time: 11m}
      - alertname: LamplighterAppReturnsErrors
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, app: shop, app_id: "1"}
            exp_annotations:
              summary: App shop answers over 5% of its requests with 5xx.
      - {alertname: LamplighterUsageUnwritten, eval_time: 7m}
      - alertname: LamplighterUsageUnwritten
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: This box cannot write its apps' usage, which a restart would lose. Its log says why.
