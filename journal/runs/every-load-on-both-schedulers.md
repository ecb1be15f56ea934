# Every load on both schedulers, beside b4edeaf4

b4edeaf4 and 9b37729c ran alternately, three times each, on one fresh 32-core AMD EPYC VM that ran nothing else. 9b37729c has both the planner and the hub, and each of its
turns ran the hub first. RocksDB was compiled from source. **All 27 runs were verified,** and none was discarded.

The runs are very short, and all were overloaded. They rank the schedulers, and are no top rates. In each turn of three to seven minutes the VM's CPUs waited for their host:
99, 263 and 6 s for b4edeaf4, and 553, 114 and 48 s for 9b37729c. That explains much of the spread.

```sh
scripts/benchmark.sh --native --embedded --wallets 10000000 --warmup 1 --seconds 2 --rate 3600000 \
  --load standard,uniform,hot-merchant,zipf-wallets,all-fx,one-group,moving,uneven
examples/statements/benchmark.sh --wallets 1000000 --lines 10 --seconds 3 --rate 350000
examples/tpcc/benchmark.sh --warehouses 8 --rates 20000 --seconds 3 --clients ""
```

Those are the hub's rates, and its ledgers had `--tune 'scheduler="hub"'`. b4edeaf4 was offered 2,000,000 and 10,000 a second, and the planner 2,300,000 and 12,000. The eight loads
ran in turn on one ledger, whose final snapshot was streamed.

| thousands a second, in the order of the runs | b4edeaf4 | the planner | the hub | the hub's median over b4edeaf4's |
| --- | --- | --- | --- | --- |
| standard | 947; 888; 1,200 | 1,443; 1,547; 1,320 | 2,126; 2,391; 2,543 | 2.5 |
| uniform | 1,595; 1,250; 1,600 | 1,560; 1,857; 1,604 | 2,992; 2,986; 3,287 | 1.9 |
| hot-merchant | 1,576; 1,356; 1,475 | 2,084; 2,113; 1,565 | 3,123; 3,054; 3,570 | 2.1 |
| zipf-wallets | 816; 757; 823 | 1,122; 1,124; 1,094 | 1,596; 1,616; 1,489 | 2.0 |
| all-fx | 645; 549; 675 | 826; 859; 802 | 913; 1,111; 1,051 | 1.6 |
| one-group | 1,008; 642; 777 | 998; 1,041; 1,024 | 1,130; 1,552; 1,285 | 1.7 |
| moving | 1,182; 848; 1,224 | 1,529; 1,200; 1,460 | 1,222; 1,457; 2,319 | 1.2 |
| uneven | 1,103; 895; 1,300 | 1,486; 1,307; 1,499 | 1,156; 2,322; 1,664 | 1.5 |
| statements, 2 × 2 | 201; 178; 232 | 201; 282; 248 | **191; 192; 198** | **0.96** |
| TPC-C | 5.7; 5.3; 6.3 | 6.7; 9.6; 9.2 | 14.7; 15.7; 14.3 | 2.6 |

| medians | b4edeaf4 | the planner | the hub |
| --- | --- | --- | --- |
| µs of CPU an event: standard, all-fx, one-group | 10.7, 9.8, 7.8 | 7.3, 6.4, 6.2 | 7.8, 8.0, 7.0 |
| peak MiB after all eight loads | 4,537 | 3,671 | 5,224 |

**The hub won everywhere but on statements, and tied with the planner on `moving`.** [scopes-on-the-hub](../scopes-on-the-hub.md) has what was done about statements.
It takes more CPU and memory than the planner, though it was also sent more events. `moving` and `uneven` come last, each after the backlog of a slower load, and their spread is not explained.
