# An update that changed nothing

The feed left out a put whose row was stored as before. After a version had added a column, a row's first put stored that column's default too. So it was an update whose `before` and `after` were equal.

| option | verdict |
| --- | --- |
| The executor widens the old row before it compares | It adds a decoding to the serial step, and knows only this one cause of equal rows. |
| Skip the write | Receipts hash writes, and the row would go on taking its value from a default that a later version may change. |
| **The holder compares the two rows as it has rendered them** | Chosen. It has both at hand, and they are what a consumer sees. |

A replay must number each partition's records as the first run did, or it would publish some twice and skip others. So batches up to version 6 keep the old rule.
An upgrade can leave an epoch with batches of both versions, which is why each write carries its rule, and not the epoch.
