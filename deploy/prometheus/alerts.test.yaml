# For `promtool test rules`: each alert is silent on a sound ledger, and fires once its fault has lasted.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - series: up{job="ledgerline",instance="a"}
        values: 1x5 0+0x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineNodeDown"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_ready{job="ledgerline",instance="a"}
        values: 1x5 0+0x30
      - series: ledgerline_ready{job="ledgerline",instance="b"}
        values: 1x36
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineNodeNotReady"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_node{shard="0",job="ledgerline",instance="a"}
        values: 1x36
      - series: ledgerline_ready{job="ledgerline",instance="a"}
        values: 1x36
      - series: ledgerline_node{shard="0",job="ledgerline",instance="b"}
        values: 1x5 stale
      - series: ledgerline_ready{job="ledgerline",instance="b"}
        values: 1x5 stale
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineShardAtRisk"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_waiting_seconds{job="ledgerline",instance="a"}
        values: 0+0x5 60+60x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineStalled"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_replica_lag_epochs{job="ledgerline",instance="a"}
        values: 3x5 900x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineReplicaLagging"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_source_lag_seconds{topic="transfers",job="ledgerline",instance="a"}
        values: 0+0x5 60+60x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineSourceLagging"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="input_at_risk",subject="transfers",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="unsafe_topic",subject="transfers",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="unsynced_transactions",subject="transfers",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="unused_partitions",subject="notices",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="certificate_expiring",subject="node.pem",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="certificate_expired",subject="node.pem",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="renewal_refused",subject="node.pem",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_not_trimmed",subject="transfers",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineInputAboutToExpire"}', value: 1 }
          - { labels: '{alertname="LedgerlineUnsafeTopic"}', value: 1 }
          - { labels: '{alertname="LedgerlineUnsyncedTransactions"}', value: 1 }
          - { labels: '{alertname="LedgerlineUnusedPartitions"}', value: 1 }
          - { labels: '{alertname="LedgerlineCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="LedgerlineCertificateExpired"}', value: 1 }
          - { labels: '{alertname="LedgerlineRenewalRefused"}', value: 1 }
          - { labels: '{alertname="LedgerlineSourceNotTrimmed"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_checkpoint_age_seconds{job="ledgerline",instance="a"}
        values: 1000+60x36
      - series: ledgerline_complete_epoch{job="ledgerline",instance="a"}
        values: 7x36
      - series: ledgerline_done_epoch{job="ledgerline",instance="a"}
        values: 7x5 900x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineCheckpointsLate"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="foreign_results",subject="transfers.results-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="results_held",subject="transfers.results-1",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="topic_lost",subject="transfers.posted",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="results_refused",subject="transfers.results-2",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="kafka_unavailable",subject="kafka",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineForeignResults"}', value: 1 }
          - { labels: '{alertname="LedgerlineResultsHeld"}', value: 1 }
          - { labels: '{alertname="LedgerlineResultsRefused"}', value: 1 }
          - { labels: '{alertname="LedgerlineTopicLost"}', value: 1 }
          - { labels: '{alertname="LedgerlineKafkaUnavailable"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="wrong_clock",subject="log-1",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="wrong_clock",subject="log-1",job="ledgerline",instance="b"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="split_store",subject="b",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="time_held_back",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="timers_held",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="settings_differ",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="schema_awaited",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="schema_misfit",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="client_clock",subject="a",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineSplitStore"}', value: 1 }
          - { labels: '{alertname="LedgerlineWrongClock"}', value: 1 }
          - { labels: '{alertname="LedgerlineTimeHeldBack"}', value: 1 }
          - { labels: '{alertname="LedgerlineTimersHeld"}', value: 1 }
          - { labels: '{alertname="LedgerlineSettingsDiffer"}', value: 1 }
          - { labels: '{alertname="LedgerlineSchemaAwaited"}', value: 1 }
          - { labels: '{alertname="LedgerlineSchemaMisfit"}', value: 1 }
          - { labels: '{alertname="LedgerlineClientClock"}', value: 1 }

  - interval: 1m
    input_series:
      - series: ledgerline_backpressure{job="ledgerline",instance="a"}
        values: 0+0x5 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineBackpressure"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_epoch_seconds_bucket{le="0.4096",job="ledgerline",instance="a"}
        values: 0+100x5 500x30
      - series: ledgerline_epoch_seconds_bucket{le="0.8192",job="ledgerline",instance="a"}
        values: 0+100x36
      - series: ledgerline_epoch_seconds_bucket{le="+Inf",job="ledgerline",instance="a"}
        values: 0+100x36
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineSlowEpochs"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="poison_event",subject="812:17",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlinePoisonEvent"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="checkpoint_store_damaged",subject="s3://ledger",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineCheckpointStoreDamaged"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="rollout_unfinished",subject="a",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineRolloutUnfinished"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="stored_keys_lost",subject="a",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineStoredKeysLost"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="tables_corrupt",subject="a",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineTablesCorrupt"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="stored_results_lost",subject="s3://ledger",job="ledgerline",instance="a"}
        values: _x19 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineStoredResultsLost"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_rejections_total{reason="panicked",job="ledgerline",instance="a"}
        values: _x19 1x16
      - series: ledgerline_rejections_total{reason="encoding_failed",job="ledgerline",instance="a"}
        values: _x6 2x30
      - series: ledgerline_rejections_total{reason="insufficient_funds",job="ledgerline",instance="a"}
        values: 0+9x36
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineApplicationFaults"}', value: 1 }]

  - interval: 1m
    input_series:
      - series: ledgerline_alert{kind="source_deleted",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_damaged",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_unsupported",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_unreadable",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_transaction_unsafe",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_restored",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_gap",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="producer_gap",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="source_lost_tail",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
      - series: ledgerline_alert{kind="open_transaction",subject="transfers-0",job="ledgerline",instance="a"}
        values: _x6 1x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineSourceHeld"}', value: 7 }
          - { labels: '{alertname="LedgerlineSourceLostTail"}', value: 1 }
          - { labels: '{alertname="LedgerlineProducerGap"}', value: 1 }
          - { labels: '{alertname="LedgerlineOpenTransaction"}', value: 1 }

  - interval: 15s
    input_series:
      - series: ledgerline_alert{kind="backup_behind",subject="s3://far",job="ledgerline",instance="a"}
        values: _x19 1x20
    promql_expr_test:
      - { eval_time: 5m, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineBackupBehind"}', value: 1 }]

  - interval: 15s
    input_series:
      - series: ledgerline_alert{kind="sink_behind",subject="reports",job="ledgerline",instance="a"}
        values: _x19 1x20
      - series: ledgerline_alert{kind="unmended_broker",subject="Kafka",job="ledgerline",instance="a"}
        values: _x23 1x16
    promql_expr_test:
      - { eval_time: 5m, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineSinkBehind"}', value: 1 }
          - { labels: '{alertname="LedgerlineUnmendedBroker"}', value: 1 }

  - interval: 15s
    input_series:
      - series: ledgerline_alert{kind="slow_broker",subject="broker 4",job="ledgerline",instance="a"}
        values: _x40 1 stale _x40
      - series: ledgerline_alert{kind="slow_broker",subject="broker 4",job="ledgerline",instance="b"}
        values: _x40 1 stale _x40
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="LedgerlineSlowBroker"}', value: 1 }]
      - { eval_time: 15m, expr: ALERTS, exp_samples: [] }

  - interval: 1m
    input_series:
      - series: ledgerline_ready{job="ledgerline",instance="a"}
        values: 1x5 0x30
      - series: ledgerline_ready{job="ledgerline",instance="b"}
        values: 1x5 0x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineNoNodeReady"}', value: 1 }
          - { labels: '{alertname="LedgerlineNodeNotReady"}', value: 2 }

  - interval: 1m
    input_series:
      - series: up{zone="x",job="ledgerline",instance="a"}
        values: 1x5 0x30
      - series: up{zone="y",job="ledgerline",instance="b"}
        values: 1x5 0x30
      - series: up{zone="y",job="ledgerline",instance="c"}
        values: 1x36
      - series: up{job="ledgerline",instance="d"}
        values: 1x5 0x30
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineZoneDown"}', value: 1 }
          - { labels: '{alertname="LedgerlineNodeDown"}', value: 3 }

  - interval: 1m
    input_series:
      - series: ledgerline_node{shard="0",job="ledgerline",instance="a"}
        values: 1x36
      - series: ledgerline_node{shard="0",job="ledgerline",instance="b"}
        values: 1x36
      - series: ledgerline_node{shard="1",job="ledgerline",instance="c"}
        values: 1x36
      - series: ledgerline_node{shard="1",job="ledgerline",instance="d"}
        values: 1x36
      - series: ledgerline_timers_overdue_seconds{job="ledgerline",instance="a"}
        values: 0x5 90x30
      - series: ledgerline_timers_overdue_seconds{job="ledgerline",instance="b"}
        values: 0x5 90x30
      - series: ledgerline_timers_overdue_seconds{job="ledgerline",instance="c"}
        values: 0x5 90x30
      - series: ledgerline_timers_overdue_seconds{job="ledgerline",instance="d"}
        values: 0x36
    promql_expr_test:
      - { eval_time: 5m, expr: ALERTS, exp_samples: [] }
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlineTimersLate"}', value: 1 }
