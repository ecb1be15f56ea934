# Three spellings of decimals and times were misread

**Who found it.** An independent test of the connectors, by a model. Its scripts are
`google_decimal_with_an_exponent_is_malformed`, `short_year_is_applied_as_antiquity` and
`result_loses_nanoseconds_without_a_header`.

**How it showed.** A `google.type.Decimal` of `1.5E+3` was `malformed`, `27-01-08 15:04:05Z` was applied as the year 27,
and a result's time lost its nanoseconds with no header.

**The cause.** The decimal was read by the rule for spreadsheets. chrono takes a year of any length. The writers did not
ask whether parsing had dropped digits.

**The fix.** The Protobuf reader spells the exponent out, a year needs four digits in new batches, and the dropped
digits are named in `ledgerline-left-out`.

**What it costs.** A short scan of each such value.

**The test.** `googles_decimal_may_have_any_exponent_or_be_empty`,
`new_events_are_exact_and_older_ones_keep_their_answers` and
`a_member_that_is_left_out_or_rounded_is_named_unless_that_is_allowed`. All failed before.
