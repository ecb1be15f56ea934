# A start that failed could skip forgetting a rejected event's rows

**How it showed.** Only in a reading of the code.

**The cause.** A start forgets the rows that are ahead of the checkpoint if it has moved the poison fence. If it failed between the two, the next start found the fence unmoved.

**The fix.** The node remembers the fence until forgetting has succeeded.

**The test.** None fails without the fix. Every error that a node outlives also closes the state store, which drops those rows from memory. So no wrong answer is known, and the fix keeps the start from relying on that.
