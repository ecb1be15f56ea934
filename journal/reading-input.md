# Which input is taken, and which is refused

## The problem

At `cf65cf9` the ledger was strict where a file had one meaning, and lenient where it had two. It refused columns in another order, `t`, and Spark's folders.
It loaded a flipped bit in a Parquet page that had a checksum, and `123456789` cut to `1234`. It left a table empty beside `public.wallets/`. A gzipped batch got 200 and ran as fragments.
All of that was found by using it as a new user would.

The rule now is that input with one meaning loads, and input with two is refused with its cause.

## Starting tables

**A last line without a line end.** RFC 4180 allows it, and some editors and spreadsheets write it.

| option | verdict |
| --- | --- |
| load it with a warning | A wrong balance still loads, and a deployment's `init` has no reader |
| refuse it always | It also refuses files that cannot have been cut |
| **refuse it unless the row is provably whole** | Chosen. A boolean's beginning means the same boolean. Gzip's checksum counted as proof at first, wrongly: `dump \| gzip` writes a good one when `dump` dies within a number. The message gives the one-line cure |

**The `csv` crate was not taken.** It does not tell an empty field from `""`, which is null from empty text here. It also reads on after a stray quote mark, which is a sign of damage.
The splitter that was there only got a separator. No column's name can hold a separator, so the header's first one decides, and nothing is guessed from the rows.

**`public.wallets` is refused and not loaded,** because `backup.wallets` has the same form.

**Numbers.** `5.0` is how pandas writes an integer in a column that has a null. It loads below 2^53, where a float is exact. `5.000` and `5E+15` do not load: the first may be five thousand,
and a spreadsheet writes the second after it has dropped digits.

Two guesses were wrong.

- That verifying pages' checksums would catch every flipped bit in a page. The checksum leaves out the page's header. A test that flips a bit in each byte of a file from pyarrow
  changed the length of a page's definition levels from 2 to 3, and the balances 5, 7 and 123456789 loaded as 5, 5 and 5. That length, the page's encoding and the footer's counts of rows are now checked against the data.
  Flipping each of the 7,864 bits of two small files then left one misread, where the footer called a nullable column required. That is checked too, for plain numbers. The footer has no checksum, so there may be more.
- That pandas' index is a column. After `set_index("id")`, ids that are evenly spaced are saved only as a range in the file's metadata. The reader now makes that column.

Reading the types also showed that a timestamp in nanoseconds, which is what pandas long wrote, loaded as a plain integer. Other units were refused already.

Of about 190 variants of three sample tables, as spreadsheets and people save them, one loads wrongly: a last row `Total,643`, in a table whose key is any text. Nothing tells it from an item of that name.

## Requests

**Compressed bodies get 415, and are not decoded.** A request's room is reserved from its declared length before it is read, and a decoder would need a second bound.

**Frames have a route of their own, and not a content type.** A node of `cf65cf9` ignores content types, so during a rolling upgrade it would run frames as lines. It answers 404 to the route.
The clients use frames only for a batch that needs them, so that they keep working with such nodes.

**A batch of lines cannot simply be refused for not being UTF-8,** because one bad line among JSON is promised a rejection of its own. It is refused only if no line is a JSON object either.
Binary events whose bytes happen to be all printable still pass for lines.

**Query parameters** are checked against the OpenAPI document, in one place, so a new route cannot forget it.

## `init`

Deleting the topics after a refusal would race with producers and with a second `init`. So the order changed: the topics that exist are checked and claimed, their starting positions are taken, the tables are loaded,
and only then are topics created. The positions come before the load so that `--start latest` does not pass over what arrives during it.

Each S3 location is tried on a scratch object before it is claimed. Objects were always deleted one at a time, so turning off `DeleteObjects` costs nothing.

## What the dialects cost

On a busy machine, loading clean CSV seemed to take up to 23% more CPU, and `check_shape` and `cell` were suspected. That was noise. On an idle AMD EPYC, `init` loaded `generate --wallets 40000000`
on 8 cores into a folder in memory, five times with each build in turn:

| build | user CPU, median (range) | wall time |
| --- | --- | --- |
| cf65cf9 | 35.8 s (33.0 to 37.8) | 5.9 s (5.4 to 6.5) |
| e3c8ad65 | 35.9 s (33.4 to 40.0) | 6.1 s (5.4 to 6.5) |

Pair by pair, the new build took from 4% less to 6% more, so nothing was changed.

## `verify`

The model has its own reader of plain CSV, which is what checks the ledger's. It took `wallets.csv.gz` or `wallets/` for no file, and so called a right ledger wrong.
Using the ledger's reader always would have lost that check. So the model's reader refuses what it does not know, and `verify` then says so and uses the ledger's.
