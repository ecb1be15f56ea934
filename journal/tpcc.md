# TPC-C, and why it is slow

The target was 100,000 transactions/s, and twice a tuned PostgreSQL. **Nothing here comes near the first, and the second is not measured.**
These figures are from single runs of 8 s, of an embedded ledger with 8 warehouses, in a build with little optimization on a busy machine. They only guided the work.

| finding a customer's latest order by | offered 4,000/s: p50 and p99 | offered 20,000/s: finished |
| --- | --- | --- |
| a local index of `orders` | 1,151 and 1,541 ms | 3,300/s |
| **a table that New-Order writes blindly** | 34 and 69 ms | 5,100/s |

An index must look up the row that a computed key replaces, so every New-Order missed once, and ran at least twice. The second row has two more changes, which were not timed apart:
a payment by name fetches one customer and not all namesakes, and a remote order line also declares its home stock row, which a later Stock-Level would miss.

## Where the time goes

- **One group, by estimate.** A payment writes its warehouse's row, and an order reads it. About one transaction in eleven touches a second warehouse. So once an epoch has about ten for each warehouse, most of it is one group.
- **In overload, executors took 46% of the CPU, and fetches 24%.** That was about 130 µs of an executor for each transaction. No function had more than a tenth: comparing keys, copying, checking UTF-8 and hashing lead.
- `stock` and `customer` are ordered, so that an event can declare one warehouse's or district's rows. They are therefore never resident.
- An epoch with scopes has no decoded rows and no forwarding, and each of its rounds scouts again every event that missed in the round before.

## Not tried

- Hundreds of warehouses, which would split the group.
- Keeping a scout's effects when nothing that it read has changed.
- A lower bound for Delivery's scan, which steps over the deleted rows of `new_order`.
