# A key with an escaped comma read another row, or none

**How it showed.** `GET /v1/tables/accounts/rows/Acme%2CInc,main` gave 404 for a row that existed, and later the row whose columns were `Acme` and `Inc,main`.

**The cause.** The router decoded the path before the key was split at its commas.

**The fix.** The key is split as the URL spells it, and each column is decoded afterwards. Libraries that escape the separators too still work while the key has only one reading. Otherwise the answer is 400, and never a guess.

**What it costs.** A client that escapes every comma, and whose last column holds one, now gets 400. It must leave the separators plain, or use `POST /v1/reads`.

**The test.** `an_escaped_comma_in_a_url_belongs_to_its_column`.

**The attack.** The first case was run again. Reading found no spelling of a whole key that reaches another row.
