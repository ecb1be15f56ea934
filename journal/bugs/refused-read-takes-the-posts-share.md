# A large read that was refused could cost a large post a 504

**How it showed.** It was found by reading [an earlier fix](busy-readers-hold-every-place.md). With two threads that ask for large reads, a post was refused its quarter of the pool for large answers within a second.

**The cause.** A read took its bytes first, then looked whether the posts' quarter was left, and gave them back if not. A post that asked in between found no room.

**The fix.** A read looks first, and takes only what leaves that quarter. Reads do both under one lock, so that no two count on the same free bytes.

**What it costs.** One more short lock for each row of a read that has outgrown its typical size. That was not timed.

**The test.** `reads_that_are_refused_do_not_take_the_posts_share_even_for_a_moment`. It is a race, which failed three times in three without the fix, and which no order of its threads can fail now.

**The cap on one answer** was read too, and holds. It never strikes a read, which gets 413 before it could reach the cap, and a post can grow exactly as far as before the pool did.

**The attack.** By reading, the locks are always taken in one order, and no order of the test's threads can fail it.
