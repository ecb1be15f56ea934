# Two losses that needed no consent

## Unpatched brokers

Apache Kafka as published can lose acknowledged events. A patched broker says that it is one, but only `doctor` asked.

| option | against |
| --- | --- |
| Nodes refuse too | That stops a healthy ledger at an upgrade, and unread events are the ones at risk. |
| Refuse only with several replicas, as `doctor` did | librdkafka loses its first batch to a single broker too. |
| **Refuse where a new ledger's topics are prepared, and alert otherwise** | A restore onto such brokers needs the waiver as well. |

A broker that is down or silent during `init` is not waited for. The nodes ask every minute, and raise the alert then. `local up` sets the
waiver itself if `LEDGERLINE_KAFKA` names an unmended Kafka. The test is
`unmended_brokers_get_no_new_ledger_without_the_waiver_and_stop_no_old_one`.

## Change feeds that a file leaves out

`layout apply` with an outdated file turned a feed off, and only said so. The changes in between are never published. It now demands
`--accept-data-loss`, as `settings apply` does. A proposal that is resumed has had that consent. `--change-feed` of `serve` and `local up`
names its tables on the command line, and stays as it was. The test is `the_sink_spares_a_namesake_in_a_table_that_returns`.
