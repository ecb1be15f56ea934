# A registry's denial, or a batch's size, rejected valid events

**How it showed.** A registry that denied an id for 90 s made acknowledged transfers `malformed` for good. With ids from 2^24
on, one second was enough, and so was a batch with over 256 of them.

**Cause.** Two guesses stood in for evidence: that no registry lags for 90 s, and that none gives out high ids.

**Fix.** Both are deleted. A denial only makes events wait. After 90 s of it, a native topic refuses such a batch with
`INVALID_RECORD`, which no producer takes for success. An outside partition waits until the registry has the id, or an operator
runs `reject-schemas`. That gives each such record its `malformed` result, where `skip-input` would have left it without one, and
would be needed again for each record. The word lapses after an hour, because the registry may give the id out later.

A look-up now ends after 90 s, and is begun again only if an event still waits. Otherwise stray ids would have filled a lane's
1,024 open look-ups for ever.

**Cost.** A stray record that begins with a zero byte holds its partition in an outside Kafka until an operator acts.

**What one batch may decode** had lost its bound, since the earlier one rejected events for their neighbours. The gateway now
adds up each record's own limit, and refuses a batch over 1 GiB before it is logged. That is down from over 4 GiB. A lower sum would
refuse franz-go's default batch of small records. An exact count would decode each batch twice, on the engine's thread.

**Tests.** `a_denial_rejects_no_event_however_long_it_lasts_unless_an_operator_names_the_id`, two in
`crates/kafka-server/tests/requests/produce.rs`, and `checks/formats`. They use the new interfaces, so they were not run without
the fix; the expected failure that they replace was.
