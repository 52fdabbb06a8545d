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
      - { series: 'tenure_bucket_requests_total{instance="a",status="412"}', values: 0+60x20 }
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
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="0.05"}', values: 0+0x20 }
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="0.1"}', values: 0+9x20 }
      - { series: 'tenure_commit_seconds_bucket{instance="a",le="+Inf"}', values: 0+9x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{ labels: '{}', value: 10 }]
  - name: failing bucket requests
    interval: 15s
    input_series:
      - { series: 'tenure_bucket_requests_total{instance="a",status="503"}', values: 0+5x20 }
      - { series: 'tenure_bucket_requests_total{instance="a",status="200"}', values: 0+5x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureBucketFailing",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{}', value: 1 }]
