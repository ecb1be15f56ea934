# `chaos` called a rightly refused `kafka sideline` a broken promise

**How it showed.** On starved cores, with seed 7355742871921760, the fault `sideline-broker` ended the trial with `Progress`.

**The cause.** `chaos` waits until all brokers are in sync, and then gives the command. On a busy machine another broker can drop out in between, and the command must then refuse, as two copies are all that is left.

**The fix.** After a refusal for want of a copy, `chaos` waits for the brokers again and repeats the command, within the trial's patience. Any other failure still breaks `Progress`, and so does a refusal that lasts.

**What it costs.** Nothing.

**The test.** `a_sideline_that_is_refused_for_want_of_a_copy_is_given_again`, in which the first such command is refused.

**The attack.** The test passed at a load average of about 200. A refusal that lasts still fails the trial.
