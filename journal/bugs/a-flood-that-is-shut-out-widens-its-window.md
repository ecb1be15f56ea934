# A flood's window grew while the flood was shut out

**How it showed.** It was found by reading. While a node's memory is nearly full, batches take only light flows. In the lane's model, a flood came back from three seconds
of that to a window that held nothing back, and epochs took 735 ms.

**The cause.** A batch without room for heavy flows counted as one in which they had used up their window. Their rate was then far below the usual, so the window grew by a quarter every 50 ms.

**The fix.** A span in which heavy flows were shut out moves no estimate.

**The test.** `a_flood_that_was_shut_out_comes_back_to_the_window_that_it_had`, which failed first. It was not tried on real nodes.
