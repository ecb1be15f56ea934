# Alerts for a scrape job named `ledgerline`, one job per ledger, whose log servers have the label
# `role: log`. Each names its runbook in this repository. The thresholds are starting points.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineNodeDown
        expr: up{job="ledgerline", role!="log"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/reference/runbooks.md#ledgerlinenodedown

      - alert: LedgerlineNodeNotReady
        expr: ledgerline_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but is not ready."
          runbook: docs/reference/runbooks.md#ledgerlinenodenotready

      - alert: LedgerlineShardAtRisk
        # Remove this one if shards have a single replica on purpose.
        expr: sum by (job, shard) (ledgerline_node * on (job, instance) group_left ledgerline_ready) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} has only one ready replica."
          runbook: docs/reference/runbooks.md#ledgerlineshardatrisk

      - alert: LedgerlineZoneDown
        # It needs the label `zone` on the targets, as in prometheus.yaml.
        expr: max by (job, zone) (up{job="ledgerline", zone!=""}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No process in zone {{ $labels.zone }} answers."
          runbook: docs/reference/runbooks.md#ledgerlinezonedown

      - alert: LedgerlineNoNodeReady
        # A ledger whose lease has lapsed has no open epoch, and so does not count as stalled.
        expr: max by (job) (ledgerline_ready) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No node is ready, so clients get no answers."
          runbook: docs/reference/runbooks.md#ledgerlinenonodeready

      - alert: LedgerlineStalled
        expr: min by (job) (ledgerline_waiting_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node can finish its epoch."
          runbook: docs/reference/runbooks.md#ledgerlinestalled

      - alert: LedgerlineReplicaLagging
        expr: ledgerline_replica_lag_epochs > 100
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is far behind the ledger."
          runbook: docs/reference/runbooks.md#ledgerlinereplicalagging

      - alert: LedgerlineKafkaPortClosed
        expr: ledgerline_listener_open == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} turns Kafka clients away."
          runbook: docs/reference/runbooks.md#ledgerlinekafkaportclosed

      - alert: LedgerlineProducersHeldBack
        expr: avg_over_time(ledgerline_listener_produce_bytes[1m]) > 0.8 * ledgerline_listener_produce_limit_bytes
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Producers wait, because {{ $labels.instance }} has no room for their requests."
          runbook: docs/reference/runbooks.md#ledgerlineproducersheldback

      - alert: LedgerlineGroupsFull
        expr: max by (job) (ledgerline_alert{kind="groups_full"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "There is little or no room for new consumer groups."
          runbook: docs/reference/runbooks.md#ledgerlinegroupsfull

      - alert: LedgerlineProducersNotIdempotent
        expr: max by (job, subject) (ledgerline_alert{kind="producers_not_idempotent"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Events of {{ $labels.subject }} can run twice, as a producer is not idempotent."
          runbook: docs/reference/runbooks.md#ledgerlineproducersnotidempotent

      - alert: LedgerlineConsumerLagging
        # These are kafka_exporter's metrics. It reports -1 for a partition without a commit.
        expr: |
          count by (job, consumergroup, topic) (
            (kafka_consumergroup_current_offset{job="ledgerline-consumers"} >= 0)
              < ignoring (consumergroup) group_left kafka_topic_partition_current_offset offset 5m)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.consumergroup }} is over 5 minutes behind in {{ $labels.topic }}."
          runbook: docs/reference/runbooks.md#ledgerlineconsumerlagging

      - alert: LedgerlineSourceLagging
        expr: max by (job, topic) (ledgerline_source_lag_seconds) > 30
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Events wait in {{ $labels.topic }} for over 30 s."
          runbook: docs/reference/runbooks.md#ledgerlinesourcelagging

      - alert: LedgerlineInputAboutToExpire
        expr: max by (job, subject) (ledgerline_alert{kind="input_at_risk"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Unread events in {{ $labels.subject }} have used a quarter of their retention."
          runbook: docs/reference/runbooks.md#ledgerlineinputabouttoexpire

      - alert: LedgerlineSourceHeld
        expr: |
          max by (job, kind, subject) (ledgerline_alert{kind=~"source_(deleted|gap|damaged|unsupported|unreadable|restored|transaction_unsafe)"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Source partition {{ $labels.subject }} cannot be read, and its events wait."
          runbook: docs/reference/runbooks.md#ledgerlinesourceheld

      - alert: LedgerlineOpenTransaction
        expr: max by (job, subject) (ledgerline_alert{kind="open_transaction"}) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Events of {{ $labels.subject }} wait behind a producer's open transaction."
          runbook: docs/reference/runbooks.md#ledgerlineopentransaction

      - alert: LedgerlineSourceLostTail
        expr: max by (job, subject) (ledgerline_alert{kind="source_lost_tail"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Kafka has lost the last records of {{ $labels.subject }}."
          runbook: docs/reference/runbooks.md#ledgerlinesourcelosttail

      - alert: LedgerlineProducerGap
        expr: max by (job, subject) (ledgerline_alert{kind="producer_gap"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} lacks records that a producer has numbered."
          runbook: docs/reference/runbooks.md#ledgerlineproducergap

      - alert: LedgerlineUnsafeTopic
        expr: max by (job, subject) (ledgerline_alert{kind="unsafe_topic"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Topic {{ $labels.subject }} has a setting that can lose records."
          runbook: docs/reference/runbooks.md#ledgerlineunsafetopic

      - alert: LedgerlineUnsyncedTransactions
        expr: max by (job, subject) (ledgerline_alert{kind="unsynced_transactions"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A power cut can undo producers' committed transactions."
          runbook: docs/reference/runbooks.md#ledgerlineunsyncedtransactions

      - alert: LedgerlineUnmendedBroker
        expr: max by (job) (ledgerline_alert{kind="unmended_broker"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Some Kafka brokers are not patched, and can lose acknowledged events."
          runbook: docs/reference/runbooks.md#ledgerlineunmendedbroker

      - alert: LedgerlineUnusedPartitions
        expr: max by (job, subject) (ledgerline_alert{kind="unused_partitions"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Topic {{ $labels.subject }} has partitions that the ledger leaves empty."
          runbook: docs/reference/runbooks.md#ledgerlineunusedpartitions

      - alert: LedgerlineCertificateExpiring
        expr: max by (job, instance, subject) (ledgerline_alert{kind="certificate_expiring"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The certificate {{ $labels.subject }} on {{ $labels.instance }} expires soon."
          runbook: docs/reference/runbooks.md#ledgerlinecertificateexpiring

      - alert: LedgerlineCertificateExpired
        expr: max by (job, instance, subject) (ledgerline_alert{kind="certificate_expired"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The certificate {{ $labels.subject }} on {{ $labels.instance }} has expired."
          runbook: docs/reference/runbooks.md#ledgerlinecertificateexpired

      - alert: LedgerlineRenewalRefused
        expr: max by (job, instance, subject) (ledgerline_alert{kind="renewal_refused"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the renewed {{ $labels.subject }}."
          runbook: docs/reference/runbooks.md#ledgerlinerenewalrefused

      - alert: LedgerlineSourceNotTrimmed
        expr: max by (job, subject) (ledgerline_alert{kind="source_not_trimmed"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Source {{ $labels.subject }} grows without limit."
          runbook: docs/reference/runbooks.md#ledgerlinesourcenottrimmed

      - alert: LedgerlineForeignResults
        expr: max by (job, subject) (ledgerline_alert{kind="foreign_results"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Somebody else writes to {{ $labels.subject }}."
          runbook: docs/reference/runbooks.md#ledgerlineforeignresults

      - alert: LedgerlineResultsHeld
        expr: max by (job, subject) (ledgerline_alert{kind="results_held"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No result is published to {{ $labels.subject }} until it is released."
          runbook: docs/reference/runbooks.md#ledgerlineresultsheld

      - alert: LedgerlineTopicLost
        expr: max by (job, subject) (ledgerline_alert{kind="topic_lost"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Topic {{ $labels.subject }} was deleted, and is held until it is replaced."
          runbook: docs/reference/runbooks.md#ledgerlinetopiclost

      - alert: LedgerlineResultsRefused
        expr: max by (job, subject) (ledgerline_alert{kind="results_refused"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Kafka refuses the results of {{ $labels.subject }}."
          runbook: docs/reference/runbooks.md#ledgerlineresultsrefused

      - alert: LedgerlineKafkaUnavailable
        expr: max by (job) (ledgerline_alert{kind="kafka_unavailable"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A node cannot reach Kafka, or a partition lacks its brokers."
          runbook: docs/reference/runbooks.md#ledgerlinekafkaunavailable

      - alert: LedgerlineSlowBroker
        # Kafka may drop a slow broker from the in-sync replicas for moments, which ends the nodes' alert.
        expr: max by (job, subject) (max_over_time(ledgerline_alert{kind="slow_broker"}[1m])) == 1
        labels: { severity: warning }
        annotations:
          summary: "Kafka's {{ $labels.subject }} is slow, and delays every partition that it holds."
          description: "If the other brokers of its partitions are in sync, stop it with `kafka-server-stop.sh` until it is repaired."
          runbook: docs/reference/runbooks.md#ledgerlineslowbroker

      - alert: LedgerlineSplitStore
        expr: max by (job) (ledgerline_alert{kind="split_store"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The nodes use different copies of the checkpoint store, so the order log is not trimmed."
          runbook: docs/reference/runbooks.md#ledgerlinesplitstore

      - alert: LedgerlineWrongClock
        expr: max by (job, subject) (ledgerline_alert{kind="wrong_clock"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.subject }} is more than 5 s off."
          runbook: docs/reference/runbooks.md#ledgerlinewrongclock

      - alert: LedgerlineTimeHeldBack
        expr: max by (job, subject) (ledgerline_alert{kind="time_held_back"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The ledger's clocks have leapt or drifted, and {{ $labels.subject }} does not follow them."
          runbook: docs/reference/runbooks.md#ledgerlinetimeheldback

      - alert: LedgerlineTimersHeld
        expr: max by (job, subject) (ledgerline_alert{kind="timers_held"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} holds timers back until an operator confirms a long outage."
          runbook: docs/reference/runbooks.md#ledgerlinetimersheld

      - alert: LedgerlineSettingsDiffer
        expr: max by (job, subject) (ledgerline_alert{kind="settings_differ"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The file of {{ $labels.subject }} has other settings than the ledger."
          runbook: docs/reference/runbooks.md#ledgerlinesettingsdiffer

      - alert: LedgerlineTimersLate
        # One replica that keeps up is enough.
        expr: |
          min by (job, shard) (ledgerline_timers_overdue_seconds * on (job, instance) group_left (shard) ledgerline_node) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Timers of shard {{ $labels.shard }} are over a minute late."
          runbook: docs/reference/runbooks.md#ledgerlinetimerslate

      - alert: LedgerlineSchemaAwaited
        expr: max by (job, subject) (ledgerline_alert{kind="schema_awaited"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Events wait, because {{ $labels.subject }} gets no answer from the schema registry."
          runbook: docs/reference/runbooks.md#ledgerlineschemaawaited

      - alert: LedgerlineSchemaMisfit
        expr: max by (job, subject) (ledgerline_alert{kind="schema_misfit"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A record for an event of {{ $labels.subject }} did not fit its schema, and was published as JSON."
          runbook: docs/reference/runbooks.md#ledgerlineschemamisfit

      - alert: LedgerlineClientClock
        expr: max by (job) (ledgerline_alert{kind="client_clock"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A client sends an Idempotency-Time that is ahead, or from before the window."
          runbook: docs/reference/runbooks.md#ledgerlineclientclock

      - alert: LedgerlineCheckpointsLate
        # An idle ledger needs none.
        expr: |
          ledgerline_checkpoint_age_seconds > 300 and ledgerline_done_epoch > ledgerline_complete_epoch + 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has seen no checkpoint complete for 5 minutes."
          runbook: docs/reference/runbooks.md#ledgerlinecheckpointslate

      - alert: LedgerlineBackpressure
        expr: max by (job) (ledgerline_backpressure) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "New events are held back."
          runbook: docs/reference/runbooks.md#ledgerlinebackpressure

      - alert: LedgerlineSlowEpochs
        expr: histogram_quantile(0.99, rate(ledgerline_epoch_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Epochs take over 500 ms at {{ $labels.instance }}."
          runbook: docs/reference/runbooks.md#ledgerlineslowepochs

      - alert: LedgerlinePoisonEvent
        expr: max by (job, subject) (ledgerline_alert{kind="poison_event"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The application hangs or crashes on event {{ $labels.subject }}."
          runbook: docs/reference/runbooks.md#ledgerlinepoisonevent

      - alert: LedgerlineCheckpointStoreDamaged
        expr: max by (job) (ledgerline_alert{kind="checkpoint_store_damaged"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The checkpoint store has lost rows, which only the running nodes hold."
          runbook: docs/reference/runbooks.md#ledgerlinecheckpointstoredamaged

      - alert: LedgerlineStoredResultsLost
        expr: max by (job) (ledgerline_alert{kind="stored_results_lost"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The checkpoint store has lost results that retries may ask for."
          runbook: docs/reference/runbooks.md#ledgerlinestoredresultslost

      - alert: LedgerlineRolloutUnfinished
        expr: max by (job) (ledgerline_alert{kind="rollout_unfinished"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Events wait, because no build runs in every shard."
          runbook: docs/reference/runbooks.md#ledgerlinerolloutunfinished

      - alert: LedgerlineStoredKeysLost
        expr: max by (job, subject) (ledgerline_alert{kind="stored_keys_lost"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.subject }} lacks idempotency keys that the checkpoint store has lost."
          runbook: docs/reference/runbooks.md#ledgerlinestoredkeyslost

      - alert: LedgerlineBackupBehind
        expr: max by (job, subject) (ledgerline_alert{kind="backup_behind"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The backup {{ $labels.subject }} is behind."
          runbook: docs/reference/runbooks.md#ledgerlinebackupbehind

      - alert: LedgerlineSinkBehind
        expr: max by (job, subject) (ledgerline_alert{kind="sink_behind"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The sink {{ $labels.subject }} has ended or is behind."
          runbook: docs/reference/runbooks.md#ledgerlinesinkbehind

      - alert: LedgerlineTablesCorrupt
        expr: max by (job, subject) (ledgerline_alert{kind="tables_corrupt"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} has found its own tables corrupt."
          runbook: docs/reference/runbooks.md#ledgerlinetablescorrupt

      - alert: LedgerlineApplicationFaults
        # A reason's series starts with its first rejection, which `increase` would miss.
        expr: |
          sum by (job, reason) (ledgerline_rejections_total{reason=~"panicked|undeclared_access|encoding_failed"}
            unless ledgerline_rejections_total == ledgerline_rejections_total offset 15m)
        labels: { severity: warning }
        annotations:
          summary: "The application has rejected events as {{ $labels.reason }}."
          runbook: docs/reference/runbooks.md#ledgerlineapplicationfaults

  - name: ledgerline-order-log
    rules:
      - alert: LedgerlineLogServerDown
        expr: up{job="ledgerline", role="log"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Log server {{ $labels.instance }} does not answer."
          runbook: docs/reference/runbooks.md#ledgerlinelogserverdown

      - alert: LedgerlineLogServerNotReady
        expr: ledgerline_log_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Log server {{ $labels.instance }} runs, but is not ready."
          runbook: docs/reference/runbooks.md#ledgerlinelogservernotready

      - alert: LedgerlineLaneAtRisk
        expr: sum by (job, lane) (ledgerline_log_counts) < max by (job, lane) (ledgerline_log_members)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some log server of lane {{ $labels.lane }} does not count toward its majority."
          runbook: docs/reference/runbooks.md#ledgerlinelaneatrisk

      - alert: LedgerlineLaneWithoutLeader
        expr: sum by (job, lane) (ledgerline_log_leader) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Lane {{ $labels.lane }} has no leader, so the ledger waits."
          runbook: docs/reference/runbooks.md#ledgerlinelanewithoutleader

      - alert: LedgerlineOrderLogUnusable
        expr: ledgerline_alert{kind="order_log"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use the order log."
          runbook: docs/reference/runbooks.md#ledgerlineorderlogunusable

      - alert: LedgerlineLogServerLagging
        # An entry is one batch, and a busy lane takes 30 to 100 a second.
        expr: max by (job, lane) (ledgerline_log_lag_entries) > 500
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A log server is far behind in lane {{ $labels.lane }}."
          runbook: docs/reference/runbooks.md#ledgerlinelogserverlagging

      - alert: LedgerlineFrequentElections
        # A rolling restart costs a lane up to six.
        expr: max by (job, lane) (increase(ledgerline_log_elections_total[10m])) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Lane {{ $labels.lane }} keeps changing its leader."
          runbook: docs/reference/runbooks.md#ledgerlinefrequentelections

      - alert: LedgerlineLogDiskFilling
        expr: predict_linear(ledgerline_log_disk_free_bytes[10m], 1800) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of log server {{ $labels.instance }} will be full within 30 minutes."
          runbook: docs/reference/runbooks.md#ledgerlinelogdiskfilling

      - alert: LedgerlineLogDiskFull
        expr: ledgerline_log_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "The disk of log server {{ $labels.instance }} is full."
          runbook: docs/reference/runbooks.md#ledgerlinelogdiskfull
