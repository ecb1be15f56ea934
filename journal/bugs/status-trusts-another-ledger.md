# `status` and `doctor` called a stopped ledger ready, when another had its port

**How it showed.** An embedded ledger was stopped, and another started on its port. `status` ended with 0.

**The cause.** Commands checked only the name of whoever answered, and every embedded ledger has the same. `results release` and `skip-input` would have recorded their decision in the other ledger (reasoned).

**The fix.** A command reads the ledger's id from the checkpoint store, and sends it in a header. A node or log server of another ledger answers 421, and does nothing. That covers `status`, `doctor`, the console's overview,
exports, reconfigurations, `poison reject` and decisions.

**What it costs.** `status` of an embedded ledger now reads its checkpoint store. While the store is out of reach or has no ledger, `status` and `doctor` still go by names. A copy of a ledger has its id. `bench` is an ordinary client, and names no ledger.

**The test.** `another_ledger_at_a_stopped_ledgers_address_passes_for_it_with_no_command`.

**The attack.** A reviewer only read the change, for a 421 that could strike a healthy ledger. A process learns its ledger's id once and refuses nobody before that, and a command that cannot read the id sends none.
