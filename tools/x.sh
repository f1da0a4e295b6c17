#!/bin/bash
# x.sh SEED SWITCHES...: one `rated` for each list of switches, such as DIRECT=1,STOCK=24.
seed=$1
shift
for v; do
  trial=rated
  [ "$v" = MEMORY=1 ] && trial=rated,wal.always=false
  : > /var/tmp/xstats
  echo "$v" $(env X_STATS=/var/tmp/xstats $(echo "X_$v" | sed 's/,/ X_/g') tools/speed.py --seed "$seed" $trial | cut -d' ' -f4-11,14-17) $(cat /var/tmp/xstats)
done
