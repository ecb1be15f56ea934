# A reader could move any consumer group's offsets

**Who found it.** The project's threat model listed it. An independent reading, by a model, found the second part.

**How it showed.** A `read` token committed an offset for a group that it was not in, so that group skipped results
(`read_token_moves_any_groups_offsets`). A token for the stream `orders` could join the groups of the change feed
`orders.changes`.

**The cause.** Groups needed only the role `read`, and a group's stream was any prefix of its name.

**The fix.** A `read` token commits only as a member, and cannot enter the groups of limited tokens. A limited token may
list groups of any name, which closes them to all others but `admin`. That is also how a consumer that commits without
joining keeps its group. We did not bind a group to the token that first used it: a token is renewed by adding another
to its file, so the holders of one file cannot be told apart.

**What it costs.** Consumers that call `assign` and commit need another token than `read`. A `read` token can still join
a group that no limited token has, where it shows as a member.

**The test.** `a_reader_moves_no_offsets_from_outside_a_group_and_enters_no_other_tokens_group`.
