#!/bin/bash
# x.sh start|candidate
speed="tools/speed.py --seed 11 --bin $(realpath ../$1/build/bin)"
$speed rated faults
[ $1 = start ] && exit
echo >> /var/tmp/turns; turn=$(wc -l < /var/tmp/turns)
$speed rated,wal.always=false
echo plain $(X_PLAIN=1 $speed rated)
hangs=(- hang=a,no-arbiter hang=b hang=a) switches=(- X_NONE=1 X_PLAIN=1 X_GRACE=0)
tests/drills/disk_figures.py --seed 11 hang=b,no-arbiter ${hangs[turn]} both-killed
echo ${switches[turn]}; env ${switches[turn]} build/bin/hitless-drill workloads/rated.toml --cores 4 --seed 11 | grep -A3 -E "^(PASSED|FAILED|INCON)"
