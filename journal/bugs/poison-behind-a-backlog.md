# A poison event with a backlog behind it could not be rejected

**How it showed.** On a node with 1,024 MiB, clients went on posting after an event had hung. `poison reject` said for good that results depended on the event.

**The cause.** Lanes with empty batches go on releasing epochs, for as long as there is room to declare the others' batches. That room went to whichever lane was read first. The first run read them
epoch by epoch. A replay reads one lane at a time, so the first lanes took all the room, and it did not get as far.

**The fix.** A batch gets room if the batches before it, by epoch and lane, leave some. One that is not yet read or declared counts as the most that it can take. So the answer only ever changes to yes,
and how far a held replica gets does not depend on the order of reading.

**What it costs.** A small node may declare a batch later while an earlier lane is late. That was not measured. A node that is given less memory after the event has hung may still not get as far; give it the old amount.

**The test.** `a_backlog_behind_a_held_event_gets_as_far_in_whatever_order_its_lanes_are_read`, in `engine/tests/held_calls.rs`.

**The attack.** Its script passes with the other fixes merged. By reading, the oldest epoch always has room, so the new rule cannot stop a ledger.
