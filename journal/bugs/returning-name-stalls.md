# A name that came back at another address stalled the ledger

**How it showed.** A ledger shrank, and grew again with the same name on another machine. The node that had stayed dialled the old
address, and no event got a result.

**The cause.** A node prefers its own file's addresses, since they may name a proxy or be newer than the ledger's. It could not
tell that one was older.

**The fix.** When a name joins, the proposal lists the addresses that the name had in earlier ones. A file's address that is among
those gives way to the ledger's. For addresses that the ledger never had, a node is not ready for the switch while its file has a
new peer elsewhere and nothing answers there. A proposal is no longer resumed with a file that has a new node at other addresses,
which would have stalled the ledger in the same way; that case was only reasoned about.

**What it costs.** A member has a new optional field. A name that has come back cannot be moved to one of its earlier addresses
without leaving again. A wrong mesh address beside a right HTTP address, which was in no proposal, is still believed, as it looks
like a proxy.

**The test.** `a_name_that_comes_back_at_another_address_is_found_by_a_node_with_the_old_file` and
`no_node_joins_while_another_would_look_for_it_on_the_wrong_machine`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
