# On a slow ledger, `layout apply` ran round after round

**Who found it.** A full check in a fresh clone, on a busy host.

**How it showed.** In `every_promise_holds_while_an_operator_replaces_machines_by_the_probes`, with the seed 5871827836044236, `layout apply` was in its twelfth round after 300 s. Rounds took 7 to 74 s for 2,000 wallets. Three runs of the independent check had timed out likewise.

**The causes.** The command ended its rounds only at one that was about as short as the shortest so far. A ledger that has become slower never has another, so it ran all twelve.

The check also starved itself. It ran one test for each core, but a test of the suites `cluster` and `native` is a whole cluster under a fixed load, which needs two or three. With eight of those on 17 shared cores, we counted about 280 of their threads waiting for a core. Lanes change their leader after 50 ms of silence, so they then do that all the time.

**The fix.** Once the rounds after the first have taken 20 s, they go on only while each is a quarter shorter than any before. The check runs half as many tests of those two suites at once. No test's limits, load or seed have changed.

**What it costs.** A switch may follow a round that happened to be slow, and its events then wait for a larger delta. The check takes longer on an idle machine.

**The test.** `long_rounds_end_once_they_cease_to_shrink`.
