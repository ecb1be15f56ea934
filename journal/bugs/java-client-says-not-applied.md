# The Java client said `NotApplied` of an event that was applied

**How it showed.** With `-Djdk.httpclient.enableAllMethodRetry=true`, a node died between an event's result and its answer. The library said that the event was safe to send again.

**The cause.** With that setting the JDK resends a POST whose connection broke, and reports only the last try. The library took that try's refused connection for proof that nothing had been sent.
It would have believed a 429, 503 or 403 to the second try too.

**The fix.** Each copy's body counts how often the JDK sends it. An answer speaks for one sending and a failure to connect for none, so any further sending leaves the outcome unknown. That depends on no setting.

**What it costs.** Nothing.

**The test.** `test_a_node_that_dies_with_the_request_leaves_a_doubt_though_the_jdk_resends_it` and `test_a_refusal_of_what_the_jdk_resends_by_itself_leaves_the_doubt`, in `checks/operations/clients`.

**The attack.** The first case was run again, and reading found no path that sends the body without counting it.
