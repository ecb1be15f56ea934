#!/bin/bash
n=$(cat /var/tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /var/tmp/n
[ $n = 0 ] && grep -m1 'model name' /proc/cpuinfo && timeout 60 python3 -c "
import mmap
m=mmap.mmap(-1,40<<30,mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS); m.madvise(mmap.MADV_HUGEPAGE)
for i in range(0,40<<30,4096): m[i]=1"
SH="-XX:+UseShenandoahGC -XX:+UseTransparentHugePages"
o() { bash trial/one.sh "$@"; }
case $n in
0) o base; LL_JAVA="$SH" o shen; LL_JAVA="-XX:+UseG1GC -XX:MaxGCPauseMillis=10 -XX:ParallelGCThreads=4 -XX:+UseTransparentHugePages" o g1;;
1) LL_FLUSH=1000000000 o nosync; LL_BROKER="num.io.threads=3" o io3; LL_BROKER="num.replica.fetchers=2" o fetchers2;;
2) LL_FETCH=5 UP="--tune epoch_interval_ms=10" o slow10; LL_IO=1 o tokio1; LL_IO=2 o tokio2;;
3) PIN=4 o pin4; o base; LL_FETCH=10 UP="--tune epoch_interval_ms=20" o slow20;;
4) LL_BROKER="num.replica.fetchers=8" o fetchers8; LL_BROKER="num.replica.fetchers=1" LL_FLUSH=1000000000 o fetchers1nosync; S=2 UP="--lanes 2" o shards2lanes2;;
5) LL_JAVA="$SH" LL_IO=2 LL_FETCH=5 UP="--tune epoch_interval_ms=12" o combo; UP="--lanes 1" o lanes1; o base;;
esac
