# A web page could read and delete the checkpoints of `local up`

**How it showed.** Requests with a foreign `Host` and `Origin` read and deleted `ledger.json`, even with `--secure`. And while that command formatted its controllers, `ps` showed Kafka's password.

**The cause.** S3Proxy runs without credentials, and looks at neither header. The password was an argument of Kafka's storage tool.

**The fix.** Our launcher puts a handler in front of S3Proxy, with the rules that a ledger without tokens has, except that it refuses every `Origin`. The storage tool gets its users from a file of arguments that only its owner can read, and that is then deleted.

**What it costs.** The launcher reads a private field of S3Proxy, whose version is pinned. Other programs on the machine can still use the S3 server, as docs/how-to/security.md says.

**The tests.** `s3_serves_no_web_page`, `no_command_line_shows_the_password_of_a_secured_kafka`.
