# Fixing how events are read, without changing an answer

## The problem

Release 0.2.0 rounded some numbers, overflowed some products and misread some schemas. Its order logs and backups hold
such events, with receipts of the wrong answers. A fixed build that replayed them would disagree with those receipts, and
could never open a killed ledger or restore a backup.

## Options

Only the last was built. The others lost on reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Refuse, and ask for a clean stop with the old binary | A backup cannot be stopped cleanly, so every restore would need the old binary for ever. |
| A new configuration turns the fixes on | Wrong answers would go on until an operator acted. |
| Try the new rules, and the old ones if the receipt differs | An epoch would run twice across all shards, and a real disagreement would be harder to see. |
| **The batch's version names the rules** | Chosen. The first new batch is right, and every old one replays as it ran. |

Version 8 names `Rules::Second`. The sequencer packs the rules into each event, in a spare bit of the byte that ends its
keys. So old events keep their exact bytes and sizes, on which slices depend, and so do stored poison cases. The
application calls a decimal's arithmetic itself, so the rules cannot be an argument. They are a thread-local that is set
for the length of each call.

**A wrong guess.** The scouts' own comment says that no result depends on them, so we first meant to change them for all
batches. But they decide where a slice ends, and so which large reads wait, and receipts hash that.

## Schemas

The order log holds compiled schemas, so a fixed compiler changes no replay. The readers and writers do, and so a compiled
schema's own version names their rules. That also covers results, whose schema is in the layout. A new batch never uses a
remembered schema of the first version: its id is looked up and compiled again.
