# A repeated `version activate` ignored its `--start`

**Who found it.** An independent test of deploys, by a model. Its script is `repeated_activation_ignores_start`.

**How it showed.** An operator passed `--start latest`, pressed Ctrl-C, and repeated the command with `earliest`. It reported success, and the records in the new stream's topic never got a result.

**The cause.** The repeat resumed the stored proposal with its positions, and never read its own argument.

**The fix.** The proposal records the choice. A repeat with another replaces a proposal that is not approved, and otherwise fails and names the choice that stands. A repeat with the same choice, or none, keeps the first positions, as producers may have written since.

**What it costs.** Nothing.

**The test.** `a_repeated_activation_never_succeeds_with_another_start_than_its_own`, and the end of `a_new_stream_whose_source_holds_records_needs_a_start`.
