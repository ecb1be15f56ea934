# Half an emoji made a retry pass for a reused id

**Found by** a model that sent odd but accepted JSON to the bank example, before `id_reused` was released.

**How it showed.** A transfer had a `memo` that the stream does not read, cut within an emoji: `"\ud83d"`. It was applied. Its retry, with other
spacing or another `attempt`, was rejected as `id_reused`. A client that believed that would pay again under a new id.

**The cause.** Serde skips an unread member without decoding it, but [the likeness](../reused-ids.md) decodes every member. It failed on a lone
surrogate, on `1e999` and on 128 levels of nesting, and then only the event's bytes were compared.

**The choice.** If the event does not parse whole, its members are parsed one by one, and the text of one that fails stands for its value.
Doing so always would scan each event once more. Calling such events alike would answer `applied` to another amount.

**Bytes that are not UTF-8** had the same effect, as serde cannot hand over such a member's text. The members are now split in a copy that has a
stand-in for each such byte, and hashed from the original. Escaping those bytes instead would have made `\xff` equal a written `\udcff`.

**So had `{"x":null}` against `{}`.** An only member's name counts, as it may be an enum's variant. `{"Card":null}` and `{"Wallet":null}` must
both match `{}` and yet not each other, which no single digest can say. So a field with such names gets two, and the second counts only if both
events have one. Two such objects in one field, of which only one is emptied, still differ: a digest for each would push long lists over the limit.

**Tests.** `an_unread_member_that_no_type_could_hold_does_not_make_a_retry_another_event` and the two after it, which were seen to fail.
