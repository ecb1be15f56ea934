# Securing every connection

**Problem.** The mesh, HTTP and Kafka were open to anyone who could reach them, and a node would listen
anywhere without a word. Checksums stopped damage, but nothing had tried the decoders behind them.

The choices below were reasoned, not measured. `scripts/benchmark.sh --up --secure` measures their cost. At 250,000 events/s on a
32-core EPYC VM (`fb9ebb9`, one verified run), nodes took 5% more CPU and brokers 30% more, and the p99 was 121 ms against 102 to 118.

| question | options | choice |
| --- | --- | --- |
| plain and TLS sockets | a boxed stream; generic code; an enum | an enum: one branch a call, and a plain socket keeps its vectored writes and lock-free halves |
| who is a peer | any certificate from one authority; one certificate for each node's name | the authority. A node is trusted with the whole ledger anyway, and two processes may share a name |
| SASL | librdkafka; a SASL library; our own on aws-lc's primitives | our own, about 100 lines, as the client is ours. `verify` logs in through librdkafka, which is why the build needs OpenSSL |
| secrets | in the configuration; by reference | by reference, so the file can be shared and shown. TOML's errors quote the line, so we print our own |
| licences | `cargo deny`; a script over `cargo tree` | the script, which needs no build |

## Fuzzing

Random bytes die at the first checksum, so each fuzzer changes real bytes and seals them again.

| fuzzer | found |
| --- | --- |
| forged messages and batches in the simulation | at 5,000 seeds, three panics: two from a shard that does not exist, one from a batch with another lane's partition. After the fixes, none in 60,000 |
| forged documents, row files and results in the archive | one panic: a manifest whose layout lacks a stream. After the fix, none in 16,000 cases |
| a real broker's responses, changed by a relay | none in 4,000. Reading `kafka-protocol` had shown that it reserves whatever a count claims, so `Guarded` came first |

## A web page that moved money

We took loopback for private. But the API ignores content types, so a browser will post to it for any page, without
asking first. In Chromium, a page from another origin made a transfer on a ledger without tokens.

Demanding a JSON content type would have broken `curl -d`. Browsers add an `Origin` to every post, other clients don't,
and the console never posts. So a ledger without tokens now refuses any post that has one (`331660c`).

That left reads. A page can point its own name at loopback, and its browser then shows it the answers; a request with such a
`Host` got the row. Those are now refused too. Names without a dot pass, as no site can own one and hand-written clients use them.

## An event that ran twice

Posted events were retried under a producer id, on the belief that the broker drops the repeat. It does
only while it remembers the first copy, and an unsynced source can lose that after a home has read it.

Dropping repeated tickets in the engine would keep the retry, but needs state in every checkpoint. So a
batch is now sent again only if it certainly was not appended. The price is that requests under way when
a leader dies or moves may wait 30 s and end in `outcome_unknown`.

## The rights of sidelining

We took each right away in turn on three brokers with ACLs, and read the brokers' logs of denials to see that the listed ones suffice
(`tools/cli/tests/deployment/rights.rs`). Four are needed, as two that we had listed are implied. Reading the code for this, and running it, found three faults.

- **`kafka restore` did not check its rights.** With `AlterConfigs` on the topics but not on the cluster, it would have lifted the throttles and then failed,
  leaving the rates and the demotion. Both commands now ask Kafka for their rights first.
- **Nodes without the rights said nothing** when an administrator had sidelined a broker, though they could not bring it back. They now raise `cannot_sideline`.
- **A secured broker 200 ms away was claimed, and never left the in-sync replicas.** TLS and a login take several round trips, a call gave up after 700 ms,
  and its connection was dropped with it, so no call ever got through. A new connection is now kept for 5 s. No test without TLS could have shown this.
