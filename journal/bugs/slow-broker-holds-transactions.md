# A broker that always took 2 s to answer held every transaction

**How it showed.** It was found by looking for the like of [another bug](slow-broker-gets-no-results.md). Behind a relay with a round trip of just over 2 s, a committed record was not read in 120 s.

**The cause.** Transactions are read only once every broker has said which Kafka it runs, and one has described the log of transactions. A node gave each question 2 s, and then asked anew.
That is harmless once it has an earlier answer, but the first one never came.

**The fix.** An answer that transactions wait for gets as long as any request to Kafka, about 10 s. The others keep their 2 s, and no answer is trusted for longer than before.

**What it costs.** While a broker that is not fenced stays silent, and transactions are held for it anyway, the others are asked about every 10 s, and not every 2.5 s.

**The test.** `transactions_are_read_from_a_broker_that_is_always_slow`, which failed without the fix. A node that starts under that delay was tried by hand. The same change for a broker that was downgraded is only reasoned.

**The attack.** It was by reading. A round is long only while transactions are held anyway, a dead or fenced broker ends its wait at once, and no answer counts for over 15 s.
The test retries every step for two minutes, and passed on one core of a busy machine.
