# Alert rules for a scrape job named "tenure". `runbook` is a section of docs/operations/runbook.md.
# increase() misses an event before a process's first scrape, so a young process is judged by its count.
groups:
  - name: tenure
    rules:
      - alert: TenureLossDeclared
        expr: >
          increase(tenure_events_total{event=~"loss_declared|loss_reported|salvage_uploaded|salvaged_message_skipped"}[1h]) > 0
          or tenure_events_total{event=~"loss_declared|loss_reported|salvage_uploaded|salvaged_message_skipped"} > 0
          and ignoring (event) tenure_process_uptime_seconds < 3600
        labels: { severity: page }
        annotations:
          summary: Acknowledged writes may be missing.
          runbook: Declared loss
      - alert: TenureUnverifiedPosition
        expr: increase(tenure_events_total{event="client_position_unknown"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A client has presented a position that is not in the history. It may have invented it.
          runbook: Unverified position
      - alert: TenureBucketLost
        expr: tenure_bucket_lost == 1
        labels: { severity: page }
        annotations:
          summary: The bucket no longer holds the cluster, and the node is paused. Keep it running.
          runbook: Lost bucket data
      - alert: TenureHeadDeleted
        expr: >
          increase(tenure_events_total{event="head_recreated"}[1h]) > 0
          or tenure_events_total{event="head_recreated"} > 0
          and ignoring (event) tenure_process_uptime_seconds < 3600
        labels: { severity: page }
        annotations:
          summary: Something else deletes keys in the bucket. An owner has written a head again.
          runbook: Lost bucket data
      - alert: TenureRecoveryStuck
        expr: tenure_recovery_waiting_seconds > 30
        labels: { severity: page }
        annotations:
          summary: A recovery waits for a damaged segment, or for disks until it declares a loss.
          runbook: Stuck recovery
      - alert: TenureNodePaused
        expr: tenure_paused == 1
        labels: { severity: page }
        annotations:
          summary: The lease has expired, and the node's objects wait.
          runbook: Bucket outage
      - alert: TenureBucketFailing
        expr: >
          sum by (instance, operation) (rate(tenure_bucket_requests_total{result="failed"}[2m]))
          / sum by (instance, operation) (rate(tenure_bucket_requests_total[2m])) > 0.2
          and sum by (instance, operation) (increase(tenure_bucket_requests_total[2m])) >= 5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: More than a fifth of one operation's bucket requests fail.
          runbook: Bucket outage
      - alert: TenureNodeDown
        expr: up{job="tenure"} == 0 or tenure_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The node does not answer, or takes no traffic.
          runbook: Lost node
      - alert: TenureNodeLost
        expr: max by (job) (tenure_nodes_down) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: A node is gone without a clean shutdown. `tenure status` names it.
          runbook: Lost node
      - alert: TenureNodeNotScraped
        expr: max by (job) (tenure_members) > count by (job) (up{job="tenure"}) or absent(up{job="tenure"})
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Service discovery lacks a member of the cluster, or finds no node at all.
          runbook: Lost node
      - alert: TenureSchemaRefused
        expr: >
          increase(tenure_events_total{event="schema_refused"}[10m]) > 0
          or tenure_events_total{event="schema_refused"} > 0
          and ignoring (event) tenure_process_uptime_seconds < 600
        labels: { severity: page }
        annotations:
          summary: Objects are refused, because no node runs their schema version.
          runbook: Refused schema version
      - alert: TenureEnsembleIncomplete
        expr: tenure_ensemble_size < clamp_max(tenure_members, 3) and tenure_ready == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The node's log has fewer copies than the cluster allows.
          runbook: Lost node
      - alert: TenureRepeatedFencing
        expr: increase(tenure_events_total{event="incarnation_fenced"}[30m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: A running node is repeatedly taken for dead.
          runbook: Lost node
      - alert: TenureDiskFull
        expr: >
          tenure_disk_failing == 1 or tenure_disk_usable_bytes / tenure_disk_size_bytes < 0.05
          or increase(tenure_events_total{event="journal_write_failed"}[10m]) > 0
          or tenure_events_total{event="journal_write_failed"} > 0
          and ignoring (event) tenure_process_uptime_seconds < 600
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: The journal cannot be written, or the disk is nearly full.
          runbook: Full disk
      - alert: TenureDamagedData
        expr: >
          increase(tenure_events_total{event=~".*_damaged|journal_corrupt"}[1h]) > 0
          or tenure_events_total{event=~".*_damaged|journal_corrupt"} > 0
          and ignoring (event) tenure_process_uptime_seconds < 3600
        labels: { severity: page }
        annotations:
          summary: Stored data is missing, rolled back or corrupt. The log and `tenure status` name it.
          runbook: Damaged data
      - alert: TenureOverloaded
        expr: rate(tenure_events_total{event=~"activation_refused|gateway_overloaded|session_throttled|shard_overloaded|request_window_exceeded"}[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The node refuses work.
          runbook: Overload
      - alert: TenureConnectionsRefused
        expr: increase(tenure_client_refused_connections_total[5m]) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node is at its limit of connections, or has no memory for more.
          runbook: Overload
      - alert: TenureHandlersSlow
        expr: rate(tenure_events_total{event="turn_slow"}[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Handlers keep taking more than 500 ms. `tenure status` names the objects.
          runbook: Slow object
      - alert: TenureBackgroundWorkFailing
        expr: rate(tenure_events_total{event=~"delivery_retried|task_retried"}[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Messages between objects, or tasks, keep being retried.
          runbook: Slow object
      - alert: TenureContinuationsDropped
        expr: >
          increase(tenure_events_total{event="continuation_dropped"}[1h]) > 0
          or tenure_events_total{event="continuation_dropped"} > 0
          unless tenure_events_total{event="continuation_dropped"} offset 1h
        labels: { severity: ticket }
        annotations:
          summary: A handler failed or lacked memory while continuations waited, so they did not run. The node's log names the object.
          runbook: Slow object
      - alert: TenureCommitsSlow
        expr: histogram_quantile(0.99, rate(tenure_commit_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The 99th percentile of commits is above 50 ms.
          runbook: Overload
