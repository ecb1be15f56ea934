# Decimals, times, UUIDs, bytes, lists and structs as columns

## The problem

A column was a boolean, an integer of 64 bits or text. Money was an integer of unknown scale in every export, times and UUIDs were strings there, and a list needed a second table.
Postcard could store all of these already. What was missing was a way to learn their types, and their forms in files.

## Choices

**Our own `Decimal<PLACES>`.** Parquet and SQL need one scale for a column. `rust_decimal` keeps a scale in each value, and so `1.0` and `1.00` would also be two keys.
With the places in the type, a value is one integer, which sorts and adds exactly.

**Our own `Timestamp`,** parsed and printed by chrono. A `DateTime` has nanoseconds and serializes as text even in postcard. Parquet's nanoseconds end in 2262, so no Parquet type holds all its values.

**The `uuid` crate's `Uuid`.** Applications use it already. It asks serde for a string as any type may, so the trace knows it by the type that its visitor makes. Type names are not stable,
so nothing stored depends on that: the fingerprint counts a UUID as text, as it always did. A test pins the fingerprint that cf65cf9's own code gives such a table.

**128-bit integers in Parquet.**

| option | against |
| --- | --- |
| `DECIMAL(39, 0)` | DuckDB reads it as a double. |
| always text | Sums of money need a cast. |
| `DECIMAL(38, 0)`, or fail | Seven in ten random `u128` ids have 39 digits, and an export must not fail. |
| **`DECIMAL(38, 0)`, or else write the file again with that column as text** | The type depends on the data. |

**Nested values are put together from Parquet's levels by our own code.** The library's record reader would bypass our checks of pages, and Arrow would be a large dependency for this alone.

**What is refused.** A time without a zone is how pandas and PostgreSQL often save one, but taking it for UTC could move every row by hours. Bytes in CSV need `\x`, because `deadbeef` is valid hexadecimal, base64 and text.

## A wrong guess

Reading each row back seemed enough to catch `skip_serializing_if` in a nested struct. It is not: without its first field, `{count: 1, code: [7, 0]}` has the bytes of `{discount: 2, count: 7, code: []}`, and was stored as that.
The check for skipped fields now goes to every depth.

## Cost

The new scalar types pass through their text on the way to a cell, since a wrapper's compact form need not be its inner type's. That concerns imports, exports and HTTP reads, and no transaction.
