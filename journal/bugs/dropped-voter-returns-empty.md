# A dropped voter that returned on an empty disk was ignored

**Who found it.** An independent test of the order log, by a model, with the script
`dropped_voter_with_an_empty_disk_is_ignored`.

**How it showed.** With one voter dead, the lanes waited for it for ever, though the other had every commit and the
dropped server ran.

**The cause.** Only voters were asked to open an empty copy, so the dropped server never reported.

**The fix.** A group of two asks its assigned servers too. That would have let `recover --without` give up a voter which
had gone on with the now empty server, so the command asks the arbiter, and refuses then.

**What it costs.** Nothing.

**The test.** `one_voter_goes_on_with_a_dropped_server_that_returns_empty` and
`a_voter_that_went_on_alone_is_not_given_up_beside_an_empty_disk`.
