# Alerts for a scrape job named `ledgerline`, one job per ledger. Each has a runbook of its own name in
# docs/operations.md. The thresholds are starting points.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineNodeDown
        expr: up{job="ledgerline"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: LedgerlineNodeNotReady
        expr: ledgerline_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} runs, but is not ready." }

      - alert: LedgerlineShardAtRisk
        # Remove this one if shards have a single replica on purpose.
        expr: sum by (job, shard) (ledgerline_node * on (job, instance) group_left ledgerline_ready) == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Shard {{ $labels.shard }} has only one ready replica." }

      - alert: LedgerlineStalled
        expr: min by (job) (ledgerline_waiting_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No node can finish its epoch." }

      - alert: LedgerlineReplicaLagging
        expr: ledgerline_replica_lag_epochs > 100
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is far behind the ledger." }

      - alert: LedgerlineSourceLagging
        expr: max by (job, topic) (ledgerline_source_lag_seconds) > 30
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Events wait in {{ $labels.topic }} for over 30 s." }

      - alert: LedgerlineInputAboutToExpire
        expr: max by (job, subject) (ledgerline_alert{kind="input_at_risk"}) == 1
        labels: { severity: critical }
        annotations: { summary: "Unread events in {{ $labels.subject }} have used a quarter of their retention." }

      - alert: LedgerlineSourceHeld
        expr: |
          max by (job, kind, subject) (ledgerline_alert{kind=~"source_(deleted|damaged|unsupported|unreadable)"}) == 1
        labels: { severity: critical }
        annotations: { summary: "Source partition {{ $labels.subject }} cannot be read, and its events wait." }

      - alert: LedgerlineSourceGap
        expr: max by (job, subject) (ledgerline_alert{kind="source_gap"}) == 1
        labels: { severity: warning }
        annotations: { summary: "Kafka has lost or removed records of {{ $labels.subject }}." }

      - alert: LedgerlineUnsafeTopic
        expr: max by (job, subject) (ledgerline_alert{kind="unsafe_topic"}) == 1
        labels: { severity: critical }
        annotations: { summary: "Topic {{ $labels.subject }} has a setting that can lose records." }

      - alert: LedgerlineUnsyncedTransactions
        expr: max by (job, subject) (ledgerline_alert{kind="unsynced_transactions"}) == 1
        labels: { severity: warning }
        annotations: { summary: "A power cut can undo producers' committed transactions." }

      - alert: LedgerlineSourceNotTrimmed
        expr: max by (job, subject) (ledgerline_alert{kind="source_not_trimmed"}) == 1
        labels: { severity: warning }
        annotations: { summary: "Source {{ $labels.subject }} grows without limit." }

      - alert: LedgerlineForeignResults
        expr: max by (job, subject) (ledgerline_alert{kind="foreign_results"}) == 1
        labels: { severity: warning }
        annotations: { summary: "Somebody else writes to {{ $labels.subject }}." }

      - alert: LedgerlineResultsHeld
        expr: max by (job, subject) (ledgerline_alert{kind="results_held"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No result is published to {{ $labels.subject }} until it is released." }

      - alert: LedgerlineCheckpointsLate
        # An idle ledger needs none.
        expr: |
          ledgerline_checkpoint_age_seconds > 300 and ledgerline_done_epoch > ledgerline_complete_epoch + 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has seen no checkpoint complete for 5 minutes." }

      - alert: LedgerlineBackpressure
        expr: max by (job) (ledgerline_backpressure) == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "New events are held back." }

      - alert: LedgerlineSlowEpochs
        expr: histogram_quantile(0.99, rate(ledgerline_epoch_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Epochs take over 500 ms at {{ $labels.instance }}." }

      - alert: LedgerlinePoisonEvent
        expr: max by (job, subject) (ledgerline_alert{kind="poison_event"}) == 1
        labels: { severity: critical }
        annotations: { summary: "The application hangs or crashes on event {{ $labels.subject }}." }

      - alert: LedgerlineApplicationFaults
        # A reason's series starts with its first rejection, which `increase` would miss.
        expr: |
          sum by (job, reason) (ledgerline_rejections_total{reason=~"panicked|undeclared_access|encoding_failed"}
            unless ledgerline_rejections_total == ledgerline_rejections_total offset 15m)
        labels: { severity: warning }
        annotations: { summary: "The application has rejected events as {{ $labels.reason }}." }
