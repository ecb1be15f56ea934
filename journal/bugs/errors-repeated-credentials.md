# Errors repeated the credentials in a server's refusal

**Who found it.** An independent test of the guards, by a model.

**How it showed.** A store's refusal held the session token, and the node logged it
(`store_errors_repeat_the_session_token`).

**The cause.** Errors kept the response's whole body.

**The fix.** The stores' HTTP client keeps only a refusal's code and message, and blanks every eight bytes that occur in
a credential of the request. That covers credentials from any source, on all three clouds, and the library's own log
lines. The refusals of a schema registry and of Kafka are blanked in the same way.

**What it costs.** A copy of a few headers for each request to the store.

**The test.** `no_error_holds_a_session_token_that_the_store_repeats` and
`a_secret_is_taken_out_of_an_answer_even_if_that_escapes_or_shortens_it`.
