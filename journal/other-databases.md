# Running Tallyway on PostgreSQL and TigerBeetle

**The problem.** A reader cannot judge our figures without those of the databases that they would otherwise choose, and a careless set-up would flatter us.
`tools/compare` gives both our generator and a fixed schedule. [The runs](runs/benchmarks-0.2.md) are logged apart.

## PostgreSQL

The hot merchant is in 9% of events, and its row stays locked until the commit is synced.

| option | events/s |
| --- | --- |
| a transaction for each event, on 32 connections | about 11,000 |
| batches that lock all their rows first | Not run. Nearly every batch has the hot merchant, so they would run one at a time. One connection did 10,000 on a busy machine. |
| **batches that lock wallets first, and update each merchant and position once at the end** | 53,000 to 97,000 |
| splitting busy accounts into several rows | Not built. It should be faster, but a refund or an exchange must then check a sum. |

Trials of 3 s chose the connections × batch: 8 × 200 gave 50,933 and later 66,000; 16 × 100 gave 40,700; 8 × 400, 43,467; 16 × 250, 55,250; and 6 × 1,000, 18,000. The server was still warming up, so another shape may be better.
On four million wallets, 8 × 200 spent two thirds of its time locking wallets.

With one connection, 200,000 answers equal the serial model's, and a test keeps that so. With several there is no known order, so the client sums what it was told, and compares that with the rows:
the money in each currency, each table's balances weighted by id, and the count of entries. Both checks caught a planted error of one unit.

## TigerBeetle

An event is one transfer, or two linked ones across currencies, as its recipe for exchanges has it. Daily limits would take more linked transfers, and refunds a look-up, so both are left out, in its favour.
Accounts have consecutive ids in both modes. Its check is the same, without the count.

## Wrong guesses

- That larger batches would help PostgreSQL. Batches of 1,000 were the slowest.
- That ordered ids would help it. With a million or two entries, all in memory, they made no difference that we could see. They doubled TigerBeetle's rate.
