# Alert rules for a scrape job that is named muro.
groups:
  - name: muro
    rules:
      - alert: MuroNodeDown
        expr: up{job="muro"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: MuroNodeLoopStalled
        expr: up{job="muro"} == 1 unless on (instance) muro_replicas
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has a node loop that does not respond."}
      - alert: MuroGroupsUnavailable
        expr: muro_unreachable_groups > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach the majority of some groups."}
      - alert: MuroGroupsBlocked
        expr: muro_blocked_groups > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has groups that wait for a missing voter."}
      - alert: MuroDiskFull
        expr: muro_disk_full == 1
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses new data because its disk is full."}
      - alert: MuroDiskFilling
        expr: disk_free_bytes{job="muro"} / disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% of its disk free."}
      - alert: MuroNodeDegraded
        expr: muro_degraded == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is degraded: {{ $labels.cause }}."}
      - alert: MuroLeadersUnstable
        expr: increase(muro_unplanned_elections_won_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps winning elections after lost leaders."}
      - alert: MuroReplicationLag
        expr: muro_replication_lag_entries > 10000
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} leads a group with a voter that is far behind."}
      - alert: MuroOverloaded
        expr: rate(muro_overload_refusals_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses requests with 53000."}
      - alert: MuroSlowCommits
        expr: histogram_quantile(0.99, rate(muro_commit_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a commit p99 above 500 ms."}
      - alert: MuroDescriptorsLow
        expr: process_files_open_files{job="muro"} / process_files_max_files > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 80% of its file descriptors."}
      - alert: MuroCertificateExpiring
        expr: muro_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a {{ $labels.use }} certificate that expires within 30 days."}
      - alert: MuroArchiveLags
        expr: muro_archive_lag_seconds > 120
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The archive cannot restore the last {{ $value | humanizeDuration }}; muro.jobs has the cause."}
      - alert: MuroSlotLags
        expr: muro_slot_lag_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A replication slot is {{ $value | humanizeDuration }} behind, and keeps old versions; see pg_replication_slots."}
      - alert: MuroSlotLost
        expr: muro_lost_slots > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "A replication slot can no longer be served; pg_replication_slots has the cause."}
      - alert: MuroJobStalled
        expr: muro_stalled_jobs > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A job makes no progress; muro.jobs has its error."}
      - alert: MuroJobFailed
        expr: time() - muro_job_failure_timestamp_seconds < 3600
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "A job has failed in the last hour; muro.jobs has its error."}
      - alert: MuroUnavailableErrors
        expr: rate(muro_errors_total{sqlstate=~"57P03|40003"}[1m]) > 0.1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} keeps answering with {{ $labels.sqlstate }}."}
      - alert: MuroInternalErrors
        expr: increase(muro_errors_total{sqlstate=~"XX..."}[10m]) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has answered with {{ $labels.sqlstate }}; its log has the cause."}
