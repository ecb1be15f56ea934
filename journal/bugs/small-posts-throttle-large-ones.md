# Small posts held a large one to their own rate

**How it showed.** Beside one single post for each batch, a post of 20,000 lines got 256 of them into 200 batches, which had room for up to 1,000 each.

**The cause.** Only a batch's first request could be split. That was enough while requests went oldest first. With turns between flows the single post came first, and the large one did not fit behind it.

**The fix.** A request is also split if it is its flow's first in the batch, and there is any room left.

**What it costs.** A full batch may end in a small piece, which takes a key's room.

**The test.** `a_large_post_goes_on_though_every_batch_has_another_clients_single_post`, which fails without the fix.
