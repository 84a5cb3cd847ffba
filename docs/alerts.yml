# Example Prometheus alert rules. Adjust the thresholds to your load.
groups:
  - name: meridel
    rules:
      - alert: MeridelServerDown
        expr: up{job="meridel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. It holds back stability until it returns or is retired."
      - alert: MeridelSendsRefused
        expr: meridel_refusing_sends == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses sends with {{ $labels.reason }}."
      - alert: MeridelDeliverySlow
        expr: histogram_quantile(0.99, rate(meridel_delivery_latency_seconds_bucket[2m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of delivery at {{ $labels.instance }} is {{ $value | humanizeDuration }} (slow_delivery)."
      - alert: MeridelStoreSlow
        expr: histogram_quantile(0.99, rate(meridel_store_latency_seconds_bucket[2m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of acknowledgements at {{ $labels.instance }} is {{ $value | humanizeDuration }} (slow_store)."
      - alert: MeridelSubscriptionSlow
        expr: meridel_subscription_max_lag_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A live subscription at {{ $labels.instance }} lags by {{ $value | humanizeDuration }} (slow_subscription)."
      - alert: MeridelLastPath
        expr: meridel_warning{code="last_path"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} depends on one remaining link (last_path)."
      - alert: MeridelLinkStalled
        expr: meridel_warning{code="link_stalled"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A link of {{ $labels.instance }} connects but carries no data (link_stalled)."
      - alert: MeridelPartialView
        expr: count(meridel_view_servers < meridel_roster_servers)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers have a view that is smaller than the roster (partial_view)."
      - alert: MeridelLogDamaged
        expr: meridel_warning{code="damaged"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} has damage that is not repaired (damaged)."
      - alert: MeridelSiteUnreachable
        expr: count by (peer_site) (meridel_site_reachable == 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers have no path to site {{ $labels.peer_site }}."
      - alert: MeridelCatchUpSlow
        expr: meridel_site_catch_up_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizeDuration }} for the backlog of {{ $labels.peer_site }}."
      - alert: MeridelBacklogNotShrinking
        expr: (meridel_site_backlog_messages > 100000 and meridel_site_reachable == 1) unless meridel_site_catch_up_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not catching up with {{ $labels.peer_site }}."
      - alert: MeridelPredecessorLost
        expr: meridel_warning{code=~"lost|missing"}
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds messages whose predecessor no known server has."
      - alert: MeridelUnderReplicated
        expr: meridel_log_under_replicated_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is the only known custodian of {{ $value | humanize1024 }}B. Replace no other disk."
      - alert: MeridelCustodyAuditIncomplete
        expr: meridel_log_custody_audited == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not confirmed that all on its disk has a second copy."
      - alert: MeridelStabilityStalled
        expr: meridel_delivered_messages_total offset 15m > meridel_stable_messages_total
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Messages that {{ $labels.instance }} delivered 15 minutes ago are not stable. The status names the blockers."
      - alert: MeridelLogFillingUp
        expr: meridel_log_pinned_bytes / meridel_log_budget_bytes > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the log budget of {{ $labels.instance }} is pinned."
      - alert: MeridelLogFullSoon
        expr: meridel_log_until_full_seconds < 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}."
      - alert: MeridelRetainedState
        expr: meridel_warning{code=~"retained_filling|retained_incomplete"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}."
      - alert: MeridelCertificateExpiring
        expr: meridel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
