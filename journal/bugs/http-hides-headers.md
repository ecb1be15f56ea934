# Records lost the ledger's headers over HTTP

**Found by** an independent test of the connectors, by a model. Its script is `http_hides_the_ledgers_headers`.

**How it showed.** A dead letter came without its reason, and a record whose schema lacks a field came without `ledgerline-left-out`.

**The cause.** A page left out every header that begins with `ledgerline-`.

**The fix.** It leaves out only the publisher's three. That costs the bytes of the others.

**Test.** `the_sink_touches_only_its_own_tables` reads a dead letter.
