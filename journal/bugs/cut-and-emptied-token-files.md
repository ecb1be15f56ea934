# A cut token file became the token, and an emptied one revoked nothing

**Who found it.** The project's own review of renewals. An independent test, by a model, showed both.

**How it showed.** After a write that stopped at 16 characters, those 16 let a client in
(`cut_token_file_becomes_the_token`). A token still worked after its file was emptied
(`emptied_token_file_revokes_nothing`). `layout apply` and `poison reject` kept their first token through a renewal.

**The cause.** A token has no mark of its end, and an empty file was taken for a failed renewal.

**The fix.** A renewal is judged by the tokens before it. The beginning of an earlier token is refused, and so is a
shorter last token that no line break ends. Demanding a line break always would have broken secrets that Kubernetes
writes. An empty file has no tokens, also at a start, so that a revocation cannot keep a process from restarting. Other
secrets refuse their own beginning too. Long commands make a new client after each renewal.

**What it costs.** A shorter token must end with a line break. A process that starts with a file that is already cut has
nothing to compare it with, so `status` calls no restart safe until the file is mended.

**The test.** The tests in `crates/config/src/security/token_files.rs`, and
`a_secret_whose_file_is_cut_short_stays_in_use`.
