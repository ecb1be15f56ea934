# A SQL reason put events' values into the metrics

**Found by** an independent test, by a model.

**How it showed.** `_reason := 'no account for ' || _email` gave a series for each address, and after 64 the engine's own reasons had none.

**The cause.** A Rust reason is a constant, and SQL's may be any text.

**The fix.** Only a literal of the file, a constraint's name or a built-in reason is a label. The rest are `other`.

**The cost.** One look-up for each rejection of a procedure with `OUT _reason`.

**Tests.** `only_a_reason_that_is_not_made_from_data_labels_a_metric`.
