# Wrong answers whose two cases cannot be told apart

Each of these known issues has two histories in which the ledger sees the same bytes, and which need different answers.
So no rule is right in both. This entry gives the pair, what was tried or weighed, and why the rule is as it is.

## All clocks are ahead at a start

A ledger that was down for two days, and one whose clocks leapt two days during a reboot, read the same log and the same
clocks. The first must fire tomorrow's timers, and the second must not. (`fast_clock_after_a_reboot_fires_timers_early`)
[One rule for clocks](one-rule-for-clocks.md) has since narrowed this to a reboot, and waits for an operator after 4 days.

| option | why not |
| --- | --- |
| Wait for an operator after a long gap | Every long outage would then need one. |
| Ask the checkpoint store's clock | A folder has the machine's own. S3 refuses a node that is 15 minutes off anyway. |
| After the correction, let `now()` count on from the wrong time | Further timers would fire early, for as long as the ledger runs. Standing still only delays them. |
| A command that sets `now()` back | It breaks the promise that `now()` never runs backwards, on which the order of enqueued events and a backup's moments rely. It was not built. |

So nothing is deleted by such a clock, and starting over remains the way out of a long wait. That last part is a choice, and no proof.

## A registry denies an id

An id that was never registered, and one that a lagging server has yet to learn, get the same 404. Waits of 1 s and of 90 s
both lost valid events, so [an operator now decides](bugs/a-denial-rejects-valid-events.md).

## A cut copy of a CSV file

A copy that lacks its last lines is byte for byte the export of a table that lacks those rows. A trailer or a count in
the header would tell them apart, and would break every program that loads an export as plain CSV. The folder's
`snapshot.json` has the counts, Parquet files have a footer, and a load says when it could check neither.
(`cut_copy_of_an_export_loads`)

## A copy or a replacement

One operator exports a running ledger, and runs `serve --from` to try something on a copy. Another runs the same two commands,
and then moves the clients. The export, the flags and the empty folder are the same bytes, and only what the clients do later
differs. The documents of 0.2.0 promise the first that an export starts a ledger. The second needs a refusal.
(`serve_refuses_the_export_of_a_cluster_that_has_not_ended`)

| option, reasoned only | why not |
| --- | --- |
| Ask whether the original still runs | A copy's original may be stopped or out of reach, and one that is being replaced may still run. |
| Compare the addresses | Copies on other machines use the default address too, and a replacement behind a proxy has another. |
| Require a flag | It stops every script that starts a copy. |

`init` does require the flag, since its documents always said that it refuses such an export. An export with `--final` or
`--accept-missing-events` says that its ledger is being replaced, and every command treats it so.

## A takeover from another backup

A ledger has two backups, and its own region is lost. A restore from the second reads the same files whether or not a ledger
has taken over from the first, which may be out of reach too. Refusing would defeat the purpose of a second backup.
(`a_takeover_from_a_backup_that_is_out_of_reach_prevents_a_second`)

That is a proof only while the other location cannot be read. If it can, [the takeover is refused](bugs/two-backups-two-heirs.md).
If it cannot, [the operator's word now decides](one-heir.md).

## An HTTP reader that sends no history

After a failover, `offset=20` from a reader of the old history is the same request as from a reader of the new one.
Refusing both would break all readers that follow the documents of 0.2.0. Letting offsets leap at a failover would
break the counts in the feed's markers. (`http_reader_without_history_skips_records`)

## A reader that joins a group

The documents of 0.2.0 let a consumer with the `read` token join a group of any name. A second instance of that consumer,
and a stranger with the same token, send the same login and the same JoinGroup.

| option, reasoned only | why not |
| --- | --- |
| Bind a group to its first token | The stranger may hold that very token. And in a documented renewal, members with the old and the new one share a group. |
| Close a group to `read` once a `write` token has used it | It strikes an application that moves to the weaker token, and protects no group of readers. |
| Bind it to a client id, user name or address | The client chooses the first two, and the last changes with each deploy. |
| Let `read` join only listed groups | It stops every documented consumer until its group is listed. |

Only the operator knows whose group it is. We first kept such consumers running, and later chose the last option, as it costs
one line: `read_groups`. Requiring a limited token would have meant a new secret for each consumer. JoinGroup's answer has no
place for a message, so the node logs the remedy.

## A delayed commit from outside a group

A group stands at 30. A request without a member or a generation sets it to 20, over a connection that is older than the commit
of 30, and that connection stays open for a time *t*. In one history a tool has held that connection, and an operator moves the group
back. In the other a consumer that calls `assign()` sent the request first, gave the connection up, and committed 30 on another.
The network has delayed the request, and delays the connection's end by *t* more.

Until *t* has passed the node has received the same bytes at the same times. The request has no sequence number or time, and the
client chooses its id. The first history needs the commit to count, and the second needs it not to. A network can make *t* longer
than any wait, so no wait separates them. Refusing both, or ending the connection, would fail an operator's request on a healthy
ledger, as a tool need not ask twice. The node waits 1 s, and drops the commit if the connection has ended.

A member's commit is refused in that case, since a member commits again. It meets that only on a connection which is older
than the group's last write, and which was therefore open while another connection or coordinator was in use.

## An equal event under a reused sequence number

A producer's record is taken, and the answer is lost. A batch comes with the same sequence number, key, value and headers, and a
later timestamp. In one history it is KafkaJS's retry, which is stamped anew. In the other KafkaJS has given the number to another
`send` of an equal event. Running it repeats an event in the first, and refusing it fails every honest retry. So it is
acknowledged. If the first `send` does retry, that comes under the next number and runs, and the two events have only swapped
places. If it has given up, its caller was told that its outcome is unknown, and the one run stands for the acknowledged `send`.
So nothing is lost but the second timestamp.

## A new epoch that begins with a known record

A producer's record is logged. In one history it hears the answer, begins an epoch for another reason, and sends an equal
record with the same timestamp. In the other the answer is lost, and it sends the first record again. The node has written the
answer in both, and no request says which answers have arrived. Running the batch would
[repeat events](bugs/renumbered-events-run-twice.md), and acknowledging it unrun would lose one. An error that leaves the
outcome open is true in both. (the test `a_new_event_just_like_the_last_can_begin_an_epoch`)

## Protobuf's message indexes

For a text with a `map` field before two nested messages, the index 1 is the second message to Confluent's Java
serializer, and the first to its Go serializer. Release 0.2.0 counted as Go does, and
[swapped Java's payer and payee](bugs/protobuf-map-shifts-messages.md). The index or the fields
[often tell the two apart](bugs/gos-message-indexes.md). They do not if the record fits both messages exactly.

| option for such a record | why not |
| --- | --- |
| Refuse it | That rejects Java's valid events, wherever sibling messages have the same wire types. A registry prints maps first, so reordering the file would not help them. |
| Take the message that the event's type fits | Messages with swapped fields both fit. And a record of another message, which is rightly `malformed`, would run. |
| Learn the counting from the schema's other records | Producers in both languages can share one schema, and the first record has no others. |

So the ledger then counts as the registry's own Java library does, and as Kafka Connect does. Messages at the top level
suit both. (`go_serializers_nested_message_is_another`)

The refusal was weighed again, since a swapped payer is worse than a rejection. It would reject the very record of
[Java's earlier bug](bugs/protobuf-map-shifts-messages.md), which is valid by the format's own definition, in ledgers that work
today. The mistake is the Go serializer's, and Confluent's Java deserializer misreads those records too.
