# For `promtool test rules`: the same as alerts.test.yaml, for the order log's alerts.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - series: up{job="ledgerline",role="log",instance="a"}
        values: 1x5 0+0x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLogServerDown"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_ready{job="ledgerline",role="log",instance="a"}
        values: 1x5 0+0x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLogServerNotReady"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_counts{lane="0",job="ledgerline",role="log",instance="a"}
        values: 1x36
      - series: ledgerline_log_members{lane="0",job="ledgerline",role="log",instance="a"}
        values: 2x36
      - series: ledgerline_log_counts{lane="0",job="ledgerline",role="log",instance="b"}
        values: 1x5 stale
      - series: ledgerline_log_members{lane="0",job="ledgerline",role="log",instance="b"}
        values: 2x5 stale
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLaneAtRisk"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_leader{lane="0",job="ledgerline",role="log",instance="a"}
        values: 0+0x36
      - series: ledgerline_log_leader{lane="0",job="ledgerline",role="log",instance="b"}
        values: 1x5 stale
      - series: ledgerline_log_leader{lane="1",job="ledgerline",role="log",instance="a"}
        values: 0+0x5 1x30
      - series: ledgerline_log_leader{lane="1",job="ledgerline",role="log",instance="b"}
        values: 1x5 stale
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLaneWithoutLeader"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="order_log",subject="log servers",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineOrderLogUnusable"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_lag_entries{lane="0",job="ledgerline",role="log",instance="a"}
        values: 3x5 900x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLogServerLagging"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_elections_total{lane="0",job="ledgerline",role="log",instance="a"}
        values: 1 1 3 5 7 7 9+2x30
      - series: ledgerline_log_elections_total{lane="1",job="ledgerline",role="log",instance="a"}
        values: 1x15 7x20
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineFrequentElections"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_disk_free_bytes{job="ledgerline",role="log",instance="a"}
        values: 50e9x5 48e9-1.5e9x30
      - series: ledgerline_log_disk_free_bytes{job="ledgerline",role="log",instance="b"}
        values: 50e9x5 49e9x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLogDiskFilling"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_log_disk_full{job="ledgerline",role="log",instance="a"}
        values: 0+0x5 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineLogDiskFull"}', value: 1 }]
