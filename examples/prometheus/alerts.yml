# Example alerts. Every node reports the cluster-wide metrics, so each rule aggregates over the nodes of a scrape job.
groups:
  - name: switchyard-billing
    rules:
      - alert: SwitchyardEventsRefused
        expr: sum by (job, verdict) (rate(switchyard_events_total{verdict=~"too_late|too_early|invalid"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Usage is being refused as {{ $labels.verdict }}, and is not billed."
          action: "Check the senders' clocks and replies. GET /v1/late-events lists the late events."
      - alert: SwitchyardWindowsOverdue
        expr: max by (job, size) (switchyard_window_overdue_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A {{ $labels.size }} window should have been final {{ $value }} s ago."
          action: "switchyard status names the version or replica that holds it."
      - alert: SwitchyardSlowToFinal
        expr: histogram_quantile(0.9, sum by (job, le) (rate(switchyard_time_to_final_seconds_bucket[15m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Windows take over 2 s to turn final."
          action: "Look at worker lag and load, and add nodes if they are high."
      - alert: SwitchyardVersionStuck
        expr: max by (job, version) (switchyard_worker_stuck_partitions{role="owner"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.version }} cannot get past an event, and its windows stay pending."
          action: "switchyard status names the event and the patch command that frees it."
      - alert: SwitchyardWorkerLagging
        expr: max by (job, version) (switchyard_worker_lag_seconds{role="owner"}) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.version }} is {{ $value }} s behind."
          action: "Roll back if it is a candidate. Otherwise patch it or add nodes."
      - alert: SwitchyardCommitRefused
        expr: max by (job) (increase(switchyard_ledger_refused_commits_total[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A worker committed a row that its version does not own. The ledger refused it."
          action: "Totals are safe, but this is a bug in Switchyard. Keep the nodes' logs."
  - name: switchyard-cluster
    rules:
      - alert: SwitchyardCutOff
        expr: switchyard_control_reachable == 0 or switchyard_ledger_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach control or the ledger."
          action: "If every node says so, two replicas are down or waiting: see switchyard status."
      - alert: SwitchyardReplicasNotCurrent
        expr: min by (job) (switchyard_caught_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some replica is down or behind, so one more failure could stop ingest."
          action: "Restart no node until switchyard status says that all have caught up."
      - alert: SwitchyardOverloaded
        expr: sum by (job) (rate(switchyard_unjudged_batches_total{outcome="overloaded"}[5m])) > 0 or sum by (job) (rate(switchyard_http_requests_total{route="/v1/events", status="429"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Senders are being told to come back later. Their events turn late if this lasts."
          action: "Add nodes or memory, or free disk."
      - alert: SwitchyardMemoryFilling
        expr: switchyard_identities / switchyard_identities_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little memory left for identities. At the limit, its partitions refuse ingest."
          action: "Add nodes or memory. Leave room for the replicas of a machine that fails."
      - alert: SwitchyardClockOffset
        expr: max by (job, node) (abs(switchyard_clock_offset_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value }} s off."
          action: "Fix its time service. One wrong clock is harmless, but two can move log time."
      - alert: SwitchyardLogHeldByVersion
        expr: max by (job) (switchyard_log_held_seconds) > 1800
        labels: {severity: warning}
        annotations:
          summary: "A stuck or slow version keeps the log from being trimmed, and disks are filling."
          action: "Patch the version that switchyard status names."
      - alert: SwitchyardDiskFilling
        expr: switchyard_disk_free_bytes / switchyard_disk_total_bytes < 0.15 or predict_linear(switchyard_disk_free_bytes[30m], 2 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in 2 hours. It then refuses ingest."
          action: "Shorten the log's retention, patch a stuck version, or add disk."
