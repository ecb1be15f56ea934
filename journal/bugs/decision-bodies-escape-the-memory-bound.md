# Unfinished bodies on `/v1/decisions` took a node to four times its memory

**How it showed.** A thousand connections each sent all but the last byte of 2 MB. A node with `memory_mib = 512` took 2,050 MiB, for as long as they stayed open.

**The cause.** That route alone let the web framework read its body, before admission and without a deadline.

**The fix.** It reads its body as the other routes do, with reserved room and within 10 s, and takes at most 16 KiB. No other route of a node or a log server reads a body.

**What it costs.** Nothing. A decision has a few hundred bytes.

**The test.** `the_body_of_a_decision_is_admitted_like_any_other`.

**The attack.** The first case now stays at 118 MiB.
