# A product that fitted was rejected as an overflow

**Found by** an independent test of the engine, by a model. Script: `decimal_product_that_fits_is_rejected`.

**How it showed.** With `Decimal<18>`, 20 times 10 was rejected as `panicked`, and so was 200 divided by 2.

**Cause.** `times` and `divided_by` multiplied in 128 bits before they scaled down. `sum` had the same mistake: a
partial sum could overflow although the total fitted.

**Fix.** An intermediate result that outgrows 128 bits is computed with `num-bigint`. Events of older batches still
panic, by [their rules](../rules-of-a-batch.md).

**Cost.** Only such wide products allocate. The others take the same path as before.

**Test.** `a_product_or_quotient_is_exact_whenever_it_fits` and `only_the_whole_of_a_sum_has_to_fit` in
`crates/api/tests/values/exact.rs`.
