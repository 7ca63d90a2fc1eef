# Example alerts. Every node reports the cluster-wide metrics, so each rule aggregates over the nodes of a scrape job.
groups:
  - name: switchyard-billing
    rules:
      - alert: SwitchyardEventsRefused
        # One event is enough. A young node's whole count is new, also what came before its first scrape.
        expr: |
          sum by (job, verdict) (
            switchyard_events_total{verdict=~"too_late|too_early|invalid"}
              and on (job, instance) time() - process_start_time_seconds < 900
            or increase(switchyard_events_total{verdict=~"too_late|too_early|invalid"}[15m])
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "Usage was refused as {{ $labels.verdict }} in the last 15 minutes, and is not billed."
          action: "switchyard late and switchyard refused list the events. Those from Kafka are also dead letters."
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
      - alert: SwitchyardSealingWaits
        expr: max by (job, version) (switchyard_sealing_waits) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The windows of {{ $labels.version }} cannot seal."
          action: "switchyard status says why, and names the command that frees them."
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
      - alert: SwitchyardTaskFailed
        expr: increase(switchyard_task_failures[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A task on {{ $labels.instance }} threw, and the node went on."
          action: "This is a bug in Switchyard. Keep the node's log, and restart the node if anything waits for it."
  - name: switchyard-cluster
    rules:
      - alert: SwitchyardDown
        # A node that is down reports nothing. The second part needs no particular name for the scrape job.
        expr: max by (job) (up{job=~".*switchyard.*"}) == 0 or absent(switchyard_control_reachable)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node answers. Events that wait for longer than lateness will need a backfill."
          action: "Start the nodes. If they run, check the scrape job's token and addresses."
      - alert: SwitchyardNodeDown
        expr: up == 0 and on (job) switchyard_control_reachable
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Start it, or replace it. Restart no other node meanwhile."
      - alert: SwitchyardNodeSlow
        expr: max by (job, node) (switchyard_node_slow) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps others waiting or is hard to reach, so its leaders go elsewhere."
          action: "switchyard status says more. Check the machine's CPU, disk and link, or drain it and replace it."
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
      - alert: SwitchyardGroupsOfTwo
        expr: max by (job) (switchyard_groups_of_two) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have voted a silent replica out, and stop whenever one of the other two is down."
          action: "Bring back the node that switchyard status names, or add one on which its replicas can be rebuilt."
      - alert: SwitchyardNoRoomForReplicas
        expr: max by (job) (switchyard_groups_waiting_for_room) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas of a dead or draining node fit on no other node."
          action: "Add a node, free disk or shorten the log's retention. switchyard status gives the size."
      - alert: SwitchyardSlowAcks
        expr: histogram_quantile(0.99, sum by (job, le) (rate(switchyard_ack_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One request in a hundred waits over {{ $value | humanizeDuration }} for its ack."
          action: "The dashboard examples/grafana/acks.json names the node that they wait for, and shows its CPU, disk and link."
      - alert: SwitchyardStoredEventsWait
        expr: max by (job) (switchyard_inbox_held_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Windows have waited {{ $value | humanizeDuration }} for stored events, though their senders notice nothing."
          action: "`switchyard status` names the log that is down or full, or the inbox that has lost two replicas."
      - alert: SwitchyardInboxFilling
        expr: switchyard_inbox_backlog_bytes > 0.5 * (switchyard_inbox_limit_bytes > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An inbox on {{ $labels.instance }} is over half full. Once all are full, senders wait for the logs again."
          action: "Bring back the log that `switchyard status` names, or give the nodes more disk."
      - alert: SwitchyardOverloaded
        expr: sum by (job) (rate(switchyard_unjudged_batches_total{outcome="overloaded"}[5m])) > 0 or sum by (job) (rate(switchyard_http_requests_total{route="/v1/events", status="429"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Senders are being told to come back later. Their events turn late if this lasts."
          action: "Add nodes or memory, or free disk."
      - alert: SwitchyardIdentityRoomRunningOut
        expr: switchyard_identity_room_seconds > 0 < 2 * 86400
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "At the present rate, {{ $labels.instance }} has no room for its logs or identities in {{ $value | humanizeDuration }}. New events then get 429."
          action: "Add nodes, or shorten the span with switchyard retention --remember. If disk is short, a shorter --log helps too. Leave room for the replicas of a machine that fails."
      - alert: SwitchyardNoRoomForIdentities
        expr: switchyard_identity_room_seconds == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no memory for more identities, or no disk for its logs and identities. New events get 429, unless it is one disk alone."
          action: "Free the disk if it is full. Otherwise add nodes, or shorten the span with switchyard retention --remember, which takes effect at once. A shorter --log frees disk too."
      - alert: SwitchyardClockOffset
        expr: max by (job, node) (abs(switchyard_clock_offset_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value }} s off."
          action: "Fix its time service. Log time ignores one wrong clock and any jump, but follows most clocks as they drift."
      - alert: SwitchyardCertificateExpiring
        expr: switchyard_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in less than three weeks. Then no peer or client trusts it."
          action: "Renew it as docs/security.md describes. The node needs no restart."
      - alert: SwitchyardArchiveBehind
        expr: max by (job) (switchyard_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive is behind. The log is not trimmed meanwhile, and a restore would lack the newest events."
          action: "Mend the cause that switchyard status names."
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
