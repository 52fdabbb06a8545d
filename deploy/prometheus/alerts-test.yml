# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy node, and a cluster of one, raise nothing
    interval: 1m
    input_series:
      - { series: 'up{job="tenure",instance="a"}', values: 1+0x20 }
      - { series: 'tenure_ready{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_members{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_ensemble_size{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_events_total{instance="a",event="loss_declared"}', values: 0+0x20 }
      - { series: 'tenure_bucket_requests_total{instance="a",status="412",result="answered"}', values: 0+60x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 15m, exp_samples: [] }
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="tenure",instance="b"}', values: 0+0x20 }
      - { series: 'tenure_ready{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_members{instance="a"}', values: 60+0x20 }
      - { series: 'tenure_ensemble_size{instance="a"}', values: 2+0x20 }
      - { series: 'tenure_paused{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_disk_failing{instance="a"}', values: 1+0x20 }
      - { series: 'tenure_recovery_waiting_seconds{instance="a"}', values: 0+60x20 }
      - { series: 'tenure_events_total{instance="a",event="loss_declared"}', values: 0 1+0x19 }
      - { series: 'tenure_events_total{instance="a",event="lease_damaged"}', values: 0 1+0x19 }
      - { series: 'tenure_events_total{instance="a",event="incarnation_fenced"}', values: 0+1x20 }
      - { series: 'tenure_events_total{instance="a",event="gateway_overloaded"}', values: 0+9x20 }
      - { series: 'tenure_client_refused_connections_total{instance="a"}', values: 0+9x20 }
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="0.05"}', values: 0+0x20 }
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="0.1"}', values: 0+9x20 }
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{ labels: '{}', value: 11 }]
  - name: a position from a client raises no loss alert
    interval: 1m
    input_series:
      - { series: 'tenure_events_total{instance="a",event="client_position_unknown"}', values: 0 1+0x19 }
      - { series: 'up{job="tenure",instance="a"}', values: 1+0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="TenureUnverifiedPosition"}', value: 1 }]
  - name: failing bucket requests
    interval: 15s
    input_series:
      - { series: 'tenure_bucket_requests_total{instance="a",status="503",result="failed"}', values: 0+5x20 }
      - { series: 'tenure_bucket_requests_total{instance="a",status="200",result="answered"}', values: 0+5x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureBucketFailing",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: a crashed node disappears from service discovery
    interval: 1m
    input_series:
      - { series: 'up{job="tenure",instance="a"}', values: 1x20 }
      - { series: 'up{job="tenure",instance="b"}', values: 1x4 stale }
      - { series: 'tenure_members{job="tenure",instance="a"}', values: 2x4 1x15 }
      - { series: 'tenure_nodes_down{job="tenure",instance="a"}', values: 0x4 1x15 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureNodeLost",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count(ALERTS{alertname="TenureNodeLost",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureNodeNotScraped",alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: a drained node counts as down for one scrape
    interval: 1m
    input_series:
      - { series: 'tenure_nodes_down{job="tenure",instance="a"}', values: 0x4 1 0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureNodeLost",alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count(ALERTS{alertname="TenureNodeLost",alertstate="firing"})
        eval_time: 7m
        exp_samples: []
  - name: running nodes disappear from service discovery
    interval: 1m
    input_series:
      - { series: 'up{job="tenure",instance="a"}', values: 1x14 stale }
      - { series: 'up{job="tenure",instance="b"}', values: 1x6 stale }
      - { series: 'tenure_members{job="tenure",instance="a"}', values: 2x14 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureNodeNotScraped",alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count(ALERTS{alertname="TenureNodeNotScraped",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureNodeNotScraped",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: a salvaged message is skipped
    interval: 1m
    input_series:
      - series: 'tenure_events_total{instance="a",event="salvaged_message_skipped"}'
        values: 0 0 1 1
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureLossDeclared",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: events precede the first scrape
    interval: 1m
    input_series:
      - { series: 'tenure_process_uptime_seconds{instance="a"}', values: 10+60x70 }
      - { series: 'tenure_events_total{instance="a",event="journal_corrupt"}', values: 1x70 }
      - { series: 'tenure_events_total{instance="a",event="salvage_uploaded"}', values: 1x70 }
      - { series: 'tenure_events_total{instance="a",event="journal_write_failed"}', values: 1x70 }
      - { series: 'tenure_events_total{instance="a",event="schema_refused"}', values: 1x70 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureDamagedData",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureLossDeclared",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureDiskFull",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureSchemaRefused",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureDamagedData",alertstate="firing"})
        eval_time: 65m
        exp_samples: []
  - name: the bucket refuses or throttles writes, and answers reads
    interval: 1m
    input_series:
      - { series: 'tenure_bucket_requests_total{instance="a",operation="put",status="400",result="failed"}', values: 0+20x9 }
      - { series: 'tenure_bucket_requests_total{instance="a",operation="get",status="200",result="answered"}', values: 0+900x9 }
      - { series: 'tenure_bucket_requests_total{instance="b",operation="put",status="429",result="failed"}', values: 0+20x9 }
      - { series: 'tenure_bucket_requests_total{instance="c",operation="put",status="412",result="answered"}', values: 0+20x9 }
      - { series: 'tenure_bucket_requests_total{instance="c",operation="get",status="404",result="answered"}', values: 0+20x9 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureBucketFailing",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 2 }]
  - name: a missing bucket and a missing key both answer 404
    interval: 1m
    input_series:
      - { series: 'tenure_bucket_requests_total{instance="a",operation="get",status="404",result="failed"}', values: 0+20x9 }
      - { series: 'tenure_bucket_requests_total{instance="b",operation="get",status="404",result="answered"}', values: 0+20x9 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TenureBucketFailing",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
  - name: the bucket loses the cluster for one node, and a head for another
    interval: 1m
    input_series:
      - { series: 'tenure_bucket_lost{instance="a"}', values: 0 1x9 }
      - { series: 'tenure_bucket_lost{instance="b"}', values: 0x10 }
      - { series: 'tenure_events_total{instance="a",event="head_recreated"}', values: 0x10 }
      - { series: 'tenure_events_total{instance="b",event="head_recreated"}', values: 0 1x9 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{instance!="",alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TenureBucketLost",instance="a"}', value: 1 }
          - { labels: '{alertname="TenureHeadDeleted",instance="b"}', value: 1 }
  - name: slow handlers and retries persist on one node, and occur once on another
    interval: 1m
    input_series:
      - { series: 'tenure_events_total{instance="a",event="turn_slow"}', values: 0+1x20 }
      - { series: 'tenure_events_total{instance="a",event="task_retried"}', values: 0+1x20 }
      - { series: 'tenure_events_total{instance="b",event="turn_slow"}', values: 0x8 1x11 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{instance!="",alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TenureHandlersSlow",instance="a"}', value: 1 }
          - { labels: '{alertname="TenureBackgroundWorkFailing",instance="a"}', value: 1 }
  - name: a node drops its first continuation
    interval: 1m
    input_series:
      - { series: 'tenure_events_total{instance="a",event="continuation_dropped"}', values: _x5 1x70 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureContinuationsDropped",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="TenureContinuationsDropped",alertstate="firing"})
        eval_time: 70m
        exp_samples: []
  - name: a schema rollback leaves objects refused
    interval: 1m
    input_series:
      - { series: 'tenure_events_total{instance="a",event="schema_refused"}', values: 0x4 1+1x4 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureSchemaRefused",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count(ALERTS{alertname="TenureSchemaRefused",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{}', value: 1 }]
