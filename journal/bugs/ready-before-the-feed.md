# `serve` was ready before its change feed was on

**Who found it.** An independent test of deploys, by a model, with the script `serve_is_ready_before_its_feed`.

**How it showed.** An export that was taken once `/readyz` passed was older than the feed's first change, so a copy made
of both was wrong. After a stop in that time, the feed never came on.

**The cause.** `serve` turned the feed on in the background, and only if that start had the flag.

**The fix.** An embedded node reports a problem, and so is not ready, until the feeds in its file are on. `serve` and
`local up` turn missing feeds on at every start. Without the flag they turn none off.

**Its cost.** A start that turns a feed on is ready a few checkpoints later.

**The test.** `serve_turns_on_the_feeds_in_its_file_before_it_is_ready_and_turns_none_off_unasked`.
