#!/bin/bash
# Usage: age-box.sh BINARY [small]
n=$(( $(cat /var/tmp/age1-count 2>/dev/null || echo 0) + 1 )); echo $n > /var/tmp/age1-count
w=$(mktemp -d -p "${TMPDIR:-/var/tmp}"); age=10_000_000; backlog=2_000_000; s=25
[[ -z $2 ]] || { age=300_000; backlog=60_000; s=4; }
if ((n % 3 == 1)); then
  cp scenarios/replacement.toml $w/s.toml
  [[ -z $2 ]] || sed -i 's/25_000_000/300_000/; s/3_000_000/30_000/; s/count = 7/count = 3/; s/seconds = 1[05]/seconds = 3/' $w/s.toml
else
  sed "s/^\[load\]/[load]\ntransfers_per_second = 3000\ncross_region_percent = 15\nlocal_reads_per_second = 500/; s/600_000/$backlog/; 0,/seconds = 3/s//seconds = $s/" scenarios/drain-cost.toml > $w/s.toml
  ((n % 3 == 2)) || printf '[age]\ntransfer_count = %s\nscaled_to_transfer_count = 30_000_000_000\nevicts_index = true\n' $age >> $w/s.toml
fi
timeout 200 $1 bench $w/s.toml --dir $w/d > $w/log 2>&1
echo "run $n (1,4 replacement; 2,5 new; 3,6 aged) exit $?"
sed -n '/^Phases/,/^$/p; /^Drain/,/^$/p' $w/log | tr -s ' ' | cut -c1-110 | head -c 900
sed -n '/^Usage/,/^$/p' $w/log | grep 'baseline.*sg.*leader' | tr -s ' '
grep -h 'install.* a snapshot [ho]' $w/d/replicas/*/server.log | sed 's/INFO.*installer//'
grep -E '^(INVALID|PASSED|FAILED|MISSED|error)' $w/log | cut -c1-100 | head -5
grep '^\[' $w/log | tail -1
rm -rf $w
