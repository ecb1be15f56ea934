# A removed token worked for 30 s on a new Kafka connection

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`revoked_token_lasts_30_s_on_kafka`.

**How it showed.** Transfers were applied 29 s after HTTP had begun to refuse their token.

**The cause.** A connection's first check of its token came after 30 s, and only the later ones every 7.5 s.

**The fix.** The first comes after 7.5 s too.

**What it costs.** Nothing.

**The test.** `a_new_connection_gets_no_answer_once_its_token_is_removed`.
