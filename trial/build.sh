#!/bin/bash
set -e; T=/tmp/trial; mkdir -p $T; cd ../candidate; scripts/setup.sh; scripts/prebuilt-rocksdb.sh true
b() { cd ../$1; CARGO_PROFILE_RELEASE_DEBUG=0 scripts/prebuilt-rocksdb.sh cargo build -q --release --package ledgerline-cli --bin ledgerline $3; cp target/prebuilt/release/ledgerline $T/$2; }
(b start old) & (b candidate new "--package bank --bin bank"; cp target/prebuilt/release/bank $T; go build -o $T/load trial/load.go || true); wait
scripts/prebuilt-rocksdb.sh $T/new local fetch & scripts/prebuilt-rocksdb.sh $T/new generate --wallets 40000000 --out /dev/shm/tables; wait; sync
