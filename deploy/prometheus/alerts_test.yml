# Each input is normal for 15 minutes and faulty afterwards.
rule_files: [alerts.yml]
tests:
  - name: NoPrimary
    interval: 1m
    input_series:
      - {series: 'up{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_is_primary{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_has_primary{job="lockcell",instance="r1"}', values: 1x15 0x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellNoPrimary",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ReplicaNotReady
    interval: 1m
    input_series:
      - {series: 'up{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_is_primary{job="lockcell",instance="r2"}', values: 1x40}
      - {series: 'lockcell_has_primary{job="lockcell",instance="r2"}', values: 1x40}
      - {series: 'lockcell_ready{job="lockcell",instance="r1"}', values: 1x15 0x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellReplicaNotReady",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: NoFaultTolerance
    interval: 1m
    input_series:
      - {series: 'lockcell_member_healthy{job="lockcell",instance="r1",member="r1"}', values: 1x40}
      - {series: 'lockcell_member_healthy{job="lockcell",instance="r1",member="r2"}', values: 1x40}
      - {series: 'lockcell_member_healthy{job="lockcell",instance="r1",member="r3"}', values: 1x40}
      - {series: 'lockcell_member_healthy{job="lockcell",instance="r1",member="r4"}', values: 0x40}
      - {series: 'lockcell_member_healthy{job="lockcell",instance="r1",member="r5"}', values: 1x15 0x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellNoFaultTolerance",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: FrequentElections
    interval: 1m
    input_series:
      - {series: 'lockcell_term{job="lockcell",instance="r1"}', values: 2x15 3+1x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellFrequentElections",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: StorageFailure
    interval: 1m
    input_series:
      - {series: 'lockcell_storage_failures_total{job="lockcell",instance="r1"}', values: 0x15 1+1x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellStorageFailure",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: DataSetAside
    interval: 1m
    input_series:
      - {series: 'lockcell_data_losses_total{job="lockcell",instance="r1"}', values: _x15 1x24}
      - {series: 'process_start_time_seconds{job="lockcell",instance="r1"}', values: _x15 900x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellDataSetAside",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: RequestsFailing
    interval: 1m
    input_series:
      - {series: 'lockcell_request_duration_seconds_count{job="lockcell",instance="r1",code="ok"}', values: 0+100x40}
      - {series: 'lockcell_request_duration_seconds_count{job="lockcell",instance="r1",code="overloaded"}', values: 0x15 5+5x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellRequestsFailing",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: SlowWrites
    interval: 1m
    input_series:
      - {series: 'lockcell_request_duration_seconds_bucket{job="lockcell",instance="r1",operation="transaction",le="0.128"}', values: 0+100x15 1500x24}
      - {series: 'lockcell_request_duration_seconds_bucket{job="lockcell",instance="r1",operation="transaction",le="0.512"}', values: 0+100x40}
      - {series: 'lockcell_request_duration_seconds_bucket{job="lockcell",instance="r1",operation="transaction",le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellSlowWrites",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: SlowDisk
    interval: 1m
    input_series:
      - {series: 'lockcell_stage_duration_seconds_bucket{job="lockcell",instance="r1",stage="fsync",le="0.004"}', values: 0+100x15 1500x24}
      - {series: 'lockcell_stage_duration_seconds_bucket{job="lockcell",instance="r1",stage="fsync",le="0.256"}', values: 0+100x40}
      - {series: 'lockcell_stage_duration_seconds_bucket{job="lockcell",instance="r1",stage="fsync",le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellSlowDisk",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: SlowLink
    interval: 1m
    input_series:
      - {series: 'lockcell_peer_round_trip_seconds_bucket{job="lockcell",instance="r1",member="r2",le="0.004"}', values: 0+100x15 1500x24}
      - {series: 'lockcell_peer_round_trip_seconds_bucket{job="lockcell",instance="r1",member="r2",le="0.256"}', values: 0+100x40}
      - {series: 'lockcell_peer_round_trip_seconds_bucket{job="lockcell",instance="r1",member="r2",le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellSlowLink",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ReplicaStalls
    interval: 1m
    input_series:
      - {series: 'lockcell_stall_duration_seconds_sum{job="lockcell",instance="r1"}', values: 0+1x15 35+20x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellReplicaStalls",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ClientsPaced
    interval: 1m
    input_series:
      - {series: 'lockcell_client_pacing_seconds_total{job="lockcell",instance="r1"}', values: 0x15 30+30x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellClientsPaced",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ShardsUnowned
    interval: 1m
    input_series:
      - {series: 'lockcell_ready{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_shards_unowned{job="lockcell",instance="r1"}', values: 0x13 3 0 3x24}
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="shards_unowned",severity="warning"}', values: _x16 1x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellShardsUnowned",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ShardsUnserved
    interval: 1m
    input_series:
      - {series: 'lockcell_ready{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_shards_unowned{job="lockcell",instance="r1"}', values: 0x40}
      - {series: 'lockcell_shards_unserved{job="lockcell",instance="r1"}', values: 0x13 3 0 3x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellShardsUnserved",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ShardMovesStuck
    interval: 1m
    input_series:
      - {series: 'lockcell_ready{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_shards_stuck{job="lockcell",instance="r1"}', values: 0x13 3 0 3x24}
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="shard_moves_stuck",severity="warning"}', values: _x16 1x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellShardMovesStuck",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ShardHandlersFailing
    interval: 1m
    input_series:
      - {series: 'lockcell_ready{job="lockcell",instance="r1"}', values: 1x40}
      - {series: 'lockcell_shard_workers_failing{job="lockcell",instance="r1"}', values: 0x13 3 0 3x24}
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="shard_handlers_failing",severity="warning"}', values: _x16 1x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellShardHandlersFailing",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: StandbyLagging
    interval: 1m
    input_series:
      - {series: 'lockcell_standby_lag_seconds{job="lockcell",instance="r1",member="s1"}', values: 0.1x15 60+60x24}
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="standby_lagging",severity="warning"}', values: _x16 1x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellStandbyLagging",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  # One brief refusal at 5 minutes, and the 2 minutes after a restore.
  - name: RefusesRequests
    interval: 15s
    input_series:
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="overloaded",severity="refusing"}', values: _x20 1 stale}
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="grants_suspended",severity="refusing"}', values: _x60 1x7 stale}
      - {series: 'lockcell_condition{job="lockcell",instance="r2",name="grants_suspended",severity="refusing"}', values: _x60 1x7 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 6m}
      - {expr: 'count(ALERTS{alertname="LockcellRefusesRequests",name="grants_suspended",alertstate="firing"})', eval_time: 16m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 18m}
  - name: Condition
    interval: 1m
    input_series:
      - {series: 'lockcell_condition{job="lockcell",instance="r1",name="storage_quota_near",severity="warning"}', values: _x15 1x25}
      - {series: 'lockcell_condition{job="lockcell",instance="r2",name="storage_quota_near",severity="warning"}', values: _x15 1x25}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: count(ALERTS), eval_time: 40m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="LockcellCondition",name="storage_quota_near",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
