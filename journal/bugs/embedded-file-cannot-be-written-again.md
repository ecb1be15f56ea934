# An embedded ledger's lost `ledgerline.toml` could not be written again

**How it showed.** `serve` called the folder no ledger's. With a file that was written from the documents, the node stood by for ever.

**The cause.** The node has to be named `embedded`, and nothing said so.

**The fix.** `serve` prints the lines to write. It does not write them itself, since the lost file may have had tokens. If the file gives the only node another name, `serve` corrects it.

**What it costs.** Correcting the name rewrites the file, which drops its comments.

**The test.** `a_lost_configuration_file_can_be_written_again_as_the_error_says_or_with_any_name`.
