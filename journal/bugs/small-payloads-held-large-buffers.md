# Small payloads held large buffers

**How it showed.** The script of [an earlier bug](kept-payloads-outrun-the-disk.md) failed again. With `memory_mib = 512`, a batch that only read large rows took one node to between 1,250 and 1,900 MiB, in proportion to the batch. It stayed there after the epoch.

**The cause.** To save copies, an executor reserved room in each return for one and a half times the rows that it had borrowed. With no row changed, a return of 200 bytes held 2 MB.
The mesh keeps returns until a later checkpoint, and counts their lengths. The unused room was resident, because the allocator had reused the buffers of loans.

**Wrong guesses.** The memory was full of rows, so we first suspected that loans were kept, then that the allocator delayed frees from other threads, and then huge pages.
Collecting on every thread freed nothing. A search of the heap for pointers into those blocks then found buffers with a length of 205 and a capacity of two million.

**The fix.** `Payload::new` copies any body that fills less than half of its buffer. That covers every kind of payload, and keeps the reservation, which pays where rows are written.

**The test** is `a_payload_holds_little_more_memory_than_its_length`. It was written with the fix, so only the script was seen to fail.
