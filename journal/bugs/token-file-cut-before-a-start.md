# A token file that was cut before a start became the token

**Who found it.** It was left open by [the fix for running processes](cut-and-emptied-token-files.md).

**How it showed.** After a restart, a token's first 16 characters let a client in (`token_file_cut_before_a_start`).

**The cause.** A new process had no earlier token to compare the file with.

**The fix.** Each node and log server keeps its tokens' lengths in `token-lengths.toml` in its folder. It refuses to start
if a file's last token has a new length, is shorter than an earlier one, and has no line break. Digests of the tokens'
beginnings would catch more, but would let whoever reads the folder guess a token piece by piece.

**What it costs.** A shorter token needs its line break also if the process was stopped meanwhile. A process with an empty
folder has never seen the whole token, and so takes a cut one for a short one, which the documents allow.

**The test.** `no_process_starts_with_a_token_file_that_was_cut_since_its_last_start`, which failed without the fix.
