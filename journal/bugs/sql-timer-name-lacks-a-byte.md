# A SQL timer's name of 1,019 bytes was `too_large`

**Found by** an independent test, by a model.

**How it showed.** The limits allow that length.

**The cause.** Room was always left for a doubled `~`.

**The fix.** That byte counts only if the name begins with one.

**The cost.** It needs the fourth rules.

**Tests.** `a_timers_name_may_have_1019_bytes_as_it_is_stored`.
