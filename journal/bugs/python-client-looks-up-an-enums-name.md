# The Python client looked up an enum's name

**Who found it.** An independent test of the clients, by a model. Its script is `python_client_looks_up_an_enums_name`.

**How it showed.** `find` gave no rows for a value that `send` had just written.

**The cause.** It made the text with `str()`, which gives `Name.ADA`, while JSON has the value.

**The fix.** It takes an enum's value, and writes a `Decimal` without an exponent.

**What it costs.** Nothing.

**The test.** `test_an_enum_or_a_decimal_is_looked_up_by_its_value`, which failed before.
