#!/bin/bash
n=$(cat /var/tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /var/tmp/n
[ $n = 0 ] && grep -m1 'model name' /proc/cpuinfo && timeout 60 python3 -c "
import mmap
m=mmap.mmap(-1,40<<30,mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS); m.madvise(mmap.MADV_HUGEPAGE)
for i in range(0,40<<30,4096): m[i]=1"
SH="-XX:+UseShenandoahGC -XX:+UseTransparentHugePages"
o() { bash trial/one.sh "$@"; }
case $((n%2)) in
0) o base; LL_RHYTHM=1 LL_DEAL=1 LL_APART=1 o all4;;
1) LL_RHYTHM=1 LL_DEAL=1 o deal; LL_RHYTHM=1 LL_DEAL=1 LL_APART=1 LL_BROKER="num.replica.fetchers=6" o all6;;
esac
