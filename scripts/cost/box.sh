#!/bin/bash
# Runs 1 and 3 measure a drain. The others print more of their results.
n=$(( $(cat /var/tmp/cost$1-count 2>/dev/null || echo 0) + 1 )); echo $n > /var/tmp/cost$1-count
export OUT=/var/tmp/cost-out DATA=/var/tmp/cost-data KILL=1 HZ=500; x=scripts/cost; b=$PWD/target/release/zledger
python3 $x/mk.py ${SIZE:-3 7 3_000_000 6_550_000} 3000 4 scenarios/reference.toml > /var/tmp/cost$1.toml
f="python3 $x/fold.py $OUT/b 6.5e6"
case $n in
1) PACER_MIN_RATE=5000000 python3 $x/run.py a $b /var/tmp/cost$1.toml; grep "final at" $OUT/a/stderr; python3 $x/trace.py $OUT/a 400 02,20,12 | tr -s ' ' | cut -c1-100;;
2) python3 $x/trace.py $OUT/a 400 01,10 | tr -s ' ' | cut -c1-100; grep -h x1 $OUT/a/rounds | head -9;;
3) PACER_MIN_RATE=1600000 PACER_INITIAL_RATE=1600000 python3 $x/run.py b $b /var/tmp/cost$1.toml all; grep "final at" $OUT/b/stderr; python3 $x/trace.py $OUT/b 600 02,20 | tr -s ' '| cut -c1-100; grep -h x1 $OUT/b/rounds | head -9;;
4) $f; FLAT=1 $f F/executor 4 | cut -c1-1200;;
5) $f F/executor,F/maintenance 9 | cut -c1-60 | head -c 1950;;
6) FLAT=1 $f F/node,F/log,L/node,L/wan,L/gateway,B/relay 4 | cut -c1-325;;
esac 2>&1
