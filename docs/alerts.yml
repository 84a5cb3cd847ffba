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
        expr: meridel_held_by_reason_messages{reason="lost"} > 0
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
          summary: "{{ $labels.instance }} has not confirmed the second copies of its custody."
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
      - alert: MeridelCertificateExpiring
        expr: meridel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
