# A `float` of 19.99 arrived as 19.989999771118164

**Found by** an independent test of the connectors, by a model.

**How it showed.** A `numeric` took those digits, and a `numeric(9,2)` or a `Decimal` refused the event.

**The cause.** The float was widened to a double, which was then printed.

**The fix.** A decoded float says that it had 32 bits, and is read as the number that it prints as. Its bits stay, so a retry still matches
an id from before the upgrade.

**The cost.** Each float that is read or skipped is printed and parsed. It needs the fourth rules.

**Tests.** `a_float_arrives_with_the_digits_that_it_prints` and `a_float_that_the_third_rules_have_read_is_still_repeated`.

**The first fix missed a retry** that also differed in a field which is no input, as an independent test, by a model, found. SQL then goes by the digest of
the arguments, which had changed. Such an event now also carries the digest that the third rules would have made.
