# Naming histories, so that no reader skips a record

A restore, an accepted loss, `results accept-changes` and `topics replace` all give old offsets a new meaning. Independent tests showed readers, the sink and the publisher going on regardless.

## What names a history

Kafka's leader epoch has 31 bits and must rise.

| option | verdict |
| --- | --- |
| Count histories | Two ledgers with one past count alike. |
| Draw a number | Clients refuse a leader epoch that falls. |
| Reserve a number in the backup | A drill may only read the backup, and the original would not see it. |
| **The second in which it began** | Chosen. It is never below the last name, so a wrong clock cannot make it fall. |

We first thought that distinct names were enough. They are not, because a rising name suggests descent. A consumer of a restore at an early moment would be told that it shares all up to a later restore's moment. So a ledger lists its own histories, and shares nothing with any other.

An HTTP page's name adds the topic: the founding ledger for a native one, and the ledger and replacement for an outside one. Requiring it would break every existing reader, so it is optional.

## Outputs in Kafka after accepted changes

| option | verdict |
| --- | --- |
| Publish the whole replay after Kafka's end | Every record since the checkpoint would appear twice, also in partitions that did not change. |
| Have the publisher shift its counts | The shift is known only during the replay, both replicas must keep it for ever, and markers' counts would no longer be offsets. |
| Copy Kafka's records into the store, and replay those | Exact, but the engine would hold a whole checkpoint interval of them. |
| **Note Kafka's ends, and renumber in the engine** | Chosen. The next checkpoint's counts are right, and nothing later knows of it. |

Kafka may hold only the first part of its last epoch. The digest of its last record finds that place in the replay. If no record matches, the count decides.

## When a page may be empty

A node's readiness is cheap to consult, but it is seconds old, and a reader that has just had a result expects its records. So an empty page needs a fresh proof.

The first form ordered a read, as the Kafka port's end offsets do. But every epoch leads to a checkpoint, and that to a marker, and the independent check found that a polled ledger never came to rest (seed 22775). We first blamed the sink, which that run did not have. A node now asks one lane's leader for its end, and waits until it has read that far and done every epoch that it then knows of.

None of these options was measured.
