# The independent check of scopes and indexes

A reader who had written none of these features listed [their promises](older-promises.md#scopes-and-indexes), and checked them with `scopes.py`.
Neither `cards` nor `tpcc` reports what it read, or has an index on rows that expire. So the check has an application of its own, `tools/desk`. Its author had read the indexes' source.

## What it found

| what | how it showed | outcome |
| --- | --- | --- |
| A refused step was reported as `not_unique`. | A look-up past its bound finds nothing, and so does an undeclared one. If the event then took the value, the reason that sorts first won. Likewise if a row's new entry was too long, and another row took its old value. | Fixed. Indexes are not kept for an event that has a fault. The simulators' model had the same order of reasons, and changed with it. |
| An HTTP page of an index that is not unique lacked rows that had the value at its point, so it could show half of an event. | Five rows in one run, once the judge demanded more than the documents did. | Narrowed, not cured. The node lists the keys again after it has read the rows. A row that enters and leaves between the two lists is still missed. A value whose first rows keep changing now gets 503. |
| The feed has an update whose `before` and `after` are equal. | Three of 6,912 changes. Each was an unchanged put of a row that was stored before a version added a column. | Open. The feed compares stored bytes. |

Two cures for the page were not built. Entries that copy their rows make every write dearer. A read that the executor runs in a scope would be exact and never refuse, but is a new kind of transaction.
The feed's cure is to compare columns. But a replay after an upgrade would then make fewer records than were published, so it needs a new format first.

## The runs

All ran on six cores of a machine whose load was about 100, so their times mean nothing.

| seed and steps | transactions | result |
| --- | --- | --- |
| 1, `--feed node@version` | 17,105 | Failed: the first bug. |
| 2, `--feed node@paused nodes@version ledger@resize log@wiped` | 18,878 | Failed through two errors of the check. It forgot that timers fire in a restored ledger, and that its own tick is a look-up. The resize was not ready for two minutes, as nodes load at the lowest priority. |
| 2, `node@version refused`, with the first fix | 3,763 | Passed, and caught all eight forgeries. |
| 4, `--feed nothing@version`, with the stricter judge | 6,920 | Failed: the second and third bugs. |
| 5, `nodes@version log@paused node@resize nodes@wiped log@wiped everything`, with both fixes | 9,036 | Passed, and caught all forgeries. No page lacked a row. |
| 9043, the short form | 5,417 | Passed. The judge now counts the third bug as known, and met it twice. |

By hand, starting tables with a repeated value, too long an entry or an index's file were refused clearly, as were malformed queries and an event with too many entries.
