groups:
  - name: lockcell
    rules:
      - alert: LockcellNoPrimary
        expr: count by (job) (up{job=~"lockcell.*"}) unless on (job) (lockcell_is_primary * lockcell_has_primary == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The cell has no serving primary. Run "lockcell status".
      - alert: LockcellReplicaNotReady
        expr: up{job=~"lockcell.*"} == 0 or lockcell_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica is down or not ready. Run "lockcell status".
      - alert: LockcellNoFaultTolerance
        expr: sum by (job) (lockcell_member_healthy) - 1 <= count by (job) (lockcell_member_healthy) / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cell loses its majority if one more replica fails.
      - alert: LockcellFrequentElections
        expr: min by (job) (changes(lockcell_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The primary changes often. Look for "stalled" and "lost the primary" in the logs.
      - alert: LockcellStorageFailure
        expr: increase(lockcell_storage_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The disk is full or returns errors.
      # The counter usually rises at startup, before the first scrape, where increase() would miss it.
      - alert: LockcellDataSetAside
        expr: lockcell_data_losses_total > 0 unless (changes(lockcell_data_losses_total[1h]) == 0 and time() - process_start_time_seconds > 3600)
        labels: {severity: warning}
        annotations:
          summary: The replica found its data damaged or outdated and set it aside. Check its disk.
      - alert: LockcellRequestsFailing
        expr: sum by (job) (rate(lockcell_request_duration_seconds_count{code=~"unavailable|outcome_unknown|overloaded"}[5m]))
          / sum by (job) (rate(lockcell_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the requests are refused or time out.
      - alert: LockcellSlowWrites
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lockcell_request_duration_seconds_bucket{operation="transaction"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 write latency is over 250 ms. Check the disks and the CPU.
      - alert: LockcellSlowDisk
        expr: histogram_quantile(0.9, rate(lockcell_stage_duration_seconds_bucket{stage="fsync"}[5m])) > 0.032
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the log syncs take longer than 32 ms. Check the disk.
      - alert: LockcellSlowLink
        expr: histogram_quantile(0.9, rate(lockcell_peer_round_trip_seconds_bucket[5m])) > 0.128
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the round trips to {{ $labels.member }} take longer than 128 ms. Run "lockcell status".
      - alert: LockcellReplicaStalls
        expr: rate(lockcell_stall_duration_seconds_sum[5m]) > 0.05
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: The process is stalled for over 5% of the time. Check its CPU quota, swapping and steal time.
      - alert: LockcellClientsPaced
        expr: rate(lockcell_client_pacing_seconds_total[5m]) > 0.1
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: The link to the clients is full, so they delay their requests. Run "lockcell top".
      - alert: LockcellShardsUnowned
        expr: min by (job) (lockcell_shards_unowned and lockcell_ready == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} shards have no owner. "lockcell shards ls" names their groups.'
      # A shard can count as failing for a minute after a single failure.
      - alert: LockcellShardsUnserved
        expr: min by (job) ((lockcell_shards_unserved - lockcell_shards_unowned) and lockcell_ready == 1) > 0
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} shards fail or have an unresponsive owner. "lockcell shards owners GROUP --unserved" lists them.'
      - alert: LockcellShardMovesStuck
        expr: min by (job) (lockcell_shards_stuck and lockcell_ready == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} revoked shards are not being released. "lockcell shards show" names their workers.'
      # A worker counts as failing for a minute after a single failure.
      - alert: LockcellShardHandlersFailing
        expr: min by (job) (lockcell_shard_workers_failing and lockcell_ready == 1) > 0
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: The shard handlers of {{ $value }} workers keep failing. "lockcell shards show" has their errors.
      # The primary keeps reporting a standby member that is stopped or unreachable.
      - alert: LockcellStandbyLagging
        expr: max by (job, member) (lockcell_standby_lag_seconds) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The standby member {{ $labels.member }} is {{ $value }} s behind, so a promotion could lose those writes.
      # One alert for each condition, however many replicas report it.
      - alert: LockcellRefusesRequests
        expr: count by (job, name) (lockcell_condition{severity="refusing"})
        for: 45s
        labels: {severity: critical}
        annotations:
          summary: The cell refuses requests because of {{ $labels.name }}. "lockcell status" names the remedy.
      - alert: LockcellCondition
        expr: count by (job, name) (lockcell_condition{severity="warning",name!~"shard.*|standby_lagging"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cell warns of {{ $labels.name }}. "lockcell status" names the remedy.
