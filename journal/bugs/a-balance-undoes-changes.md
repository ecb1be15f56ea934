# A balance with an old file undid later changes

**Who found it.** An independent test of deploys, by a model, with the script `balance_with_an_old_file_undoes_changes`.

**How it showed.** Once a version had added an output, `layout apply --balance` with a former file shrank the ledger. A
file from before `[schemas]` turned them off.

**The cause.** `describes` compared whole layouts, so the application's own outputs made every earlier layout look
different. It ignored schemas.

**The fix.** It compares only nodes and lanes. A balance also refuses any file whose streams, schemas or feeds differ
from the ledger's. A plain `layout apply` says what it turns off, and refuses to do so along with a change of nodes or
lanes.

**Its cost.** Resizing and turning something off take two commands.

**The test.** `neither_a_balance_nor_a_change_of_lanes_with_an_outdated_file_turns_a_feed_off`.
