# Busy connections with the `read` token kept writers and probes out for good

**How it showed.** 400 connections with the `read` token each read a row twice a second, from a node with TLS and 512 MiB. No post and no probe was answered while that lasted.
By reading, readers with large answers could also take all the room for those, so that posts with large results ran and then got 504.

**The cause.** [Reads had got a pool of their own](readers-starve-the-writers.md), but two things were still shared. Any request with a valid token kept its connection's place. And one pool held all unusually large answers.

**The fix.** A request whose token has only the role `read` gets its answer, but does not save its connection from the next sweeps. So while every place is taken, readers take turns with those who wait.
The pool for large answers has a further quarter, which reads must leave free. Posts and probes now get in after 0.7 to 2.4 s.

**What it costs.** While every place is taken, a reader must connect again every two seconds, and a read that crosses the closing must be sent again. A node may use 8 to 64 MiB more for answers.
A client with the role `write`, or any client of a ledger without tokens, still keeps its place for as long as it is busy.

**The tests.** `busy_readers_in_every_place_let_a_writer_in` and `reads_with_large_answers_leave_room_for_large_results`.

**The attack.** By reading only. A reader's request that is under way still gets its answer, and the largest read still fits. A read that is refused holds the posts' quarter for an instant, in which a post with large results could still get 504.

**A bug of the fix.** The larger pool also let one post's answer grow a quarter past its limit, which `answers_that_outgrow_their_share_are_refused_and_give_their_room_back` caught. Each answer is now capped at that limit again.
