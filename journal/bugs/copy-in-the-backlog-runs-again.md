# A keyed request ran twice, as one copy had waited in the listen backlog

**How it showed.** While busy clients held every connection's place, two copies of a request with a key and no time reached a node together. One ran at once. The other lay in the
kernel's backlog until the key was forgotten, and then ran too.

**The cause.** A node took a request's age from the moment when it read it. It allowed for its own pauses, but not for the backlog. A request that is pipelined behind slow ones had the same flaw.

**The fix.** A node accepts one connection beyond its bound and holds it, which tells since when clients have been waiting. Running out of files counts as waiting too. Each connection also notes when its
socket was last empty. Both go into the age of a request that has a key and no time, and the existing bound of 10 s then refuses it with 503.

**What it costs.** Nothing tells the connections in a backlog apart. So once it has not been empty for 10 s, the first such request on each of them gets 503, though the connection stays usable.
So can one on a connection whose pipeline has not run dry for 10 s.
A read from a socket now reads the clock, which was not timed.

**The test.** `a_request_that_has_lain_long_in_the_listen_backlog_does_not_run`, and `holds_up_a_connection_and_a_request_that_has_long_waited_on_it_does_not_run` for pipelining.

**The attack.** At first the wait counted for every post. A stranger who kept 2,200 connections open then had every post on a new connection refused, and a healthy client with eight posts in flight on one connection got 13 refusals in 25 s,
though none had waited a second. A time protects its request by itself, and a request without a key has no copies, so both are now exempt. The test of pipelining has one of each.
