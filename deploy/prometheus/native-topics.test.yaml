# For `promtool test rules`: the alerts of native topics.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - series: ledgerline_listener_open{job="ledgerline",instance="a"}
        values: 1x5 0x30
      - series: ledgerline_listener_open{job="ledgerline",instance="b"}
        values: 1x27 0x8
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineKafkaPortClosed"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_listener_produce_bytes{job="ledgerline",instance="a"}
        values: 10x5 95x30
      - series: ledgerline_listener_produce_bytes{job="ledgerline",instance="b"}
        values: 10x36
      - series: ledgerline_listener_produce_limit_bytes{job="ledgerline",instance="a"}
        values: 100x36
      - series: ledgerline_listener_produce_limit_bytes{job="ledgerline",instance="b"}
        values: 100x36
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineProducersHeldBack"}', value: 1 }

  - interval: 1m
    input_series:
      - series: kafka_topic_partition_current_offset{topic="t",partition="0",job="ledgerline-consumers"}
        values: 1000+1000x36
      - series: kafka_consumergroup_current_offset{consumergroup="stuck",topic="t",partition="0",job="ledgerline-consumers"}
        values: 0+1000x9 9000x26
      - series: kafka_consumergroup_current_offset{consumergroup="busy",topic="t",partition="0",job="ledgerline-consumers"}
        values: 0+1000x36
      - series: kafka_consumergroup_current_offset{consumergroup="new",topic="t",partition="0",job="ledgerline-consumers"}
        values: "-1x36"
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineConsumerLagging"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="groups_full",subject="consumer groups",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineGroupsFull"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="producers_not_idempotent",subject="transfers",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineProducersNotIdempotent"}', value: 1 }
