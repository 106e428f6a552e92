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
  - name: StorageQuota
    interval: 1m
    input_series:
      - {series: 'lockcell_stored_bytes{job="lockcell",instance="r1"}', values: 70x15 90x24}
      - {series: 'lockcell_max_stored_bytes{job="lockcell",instance="r1"}', values: 100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellStorageQuota",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: SessionQuota
    interval: 1m
    input_series:
      - {series: 'lockcell_sessions{job="lockcell",instance="r1"}', values: 70x15 90x24}
      - {series: 'lockcell_max_sessions{job="lockcell",instance="r1"}', values: 100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellSessionQuota",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: ConnectionLimit
    interval: 1m
    input_series:
      - {series: 'lockcell_connections{job="lockcell",instance="r1"}', values: 50x15 70x24}
      - {series: 'lockcell_max_connections{job="lockcell",instance="r1"}', values: 100x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellConnectionLimit",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: CertificateExpiry
    interval: 1m
    input_series:
      - {series: 'lockcell_certificate_expiry_timestamp_seconds{job="lockcell",instance="r1"}', values: 2593200x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m}
      - {expr: 'count(ALERTS{alertname="LockcellCertificateExpiry",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
