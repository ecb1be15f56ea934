# A second cluster's `order-log apply` stalled the first

**How it showed.** A file was copied, with other addresses and the same checkpoint store. `status` advised `order-log apply`,
which recorded the copy's empty log servers under the names of the real ones. The real nodes followed the record, and stalled.

**The cause.** The command recorded new addresses before it had seen any lane.

**The fix.** Before it records anything, it refuses an empty server whose namesake still runs with lanes at the recorded address.
It also requires that some server which it reaches holds a lane.

**What it costs.** To reuse a name at another address, the old server must be stopped first, as the runbook always said. `init`
with such a file still succeeds, since it cannot tell it from a file for new machines.

**The test.** `the_empty_servers_of_a_copied_file_do_not_take_the_places_of_those_that_run`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
