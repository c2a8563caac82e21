#!/bin/bash
B=$PWD/target/release; H=$(dirname $0); E=
grep -q /tmp/eager crates/volume/src/writing/gathering.rs 2>/dev/null && E="randwrite:32K:d16:1:e randwrite:64K:d4:1:e randwrite:64K:d4:16:e"
VS=256M taskset -c 0-15 python3 $H/count2.py $B target/c randread:4K:d1:1 randread:4K:r5000:16 mix::r5000:16 provider::r2500:16 randwrite:32K:d64:1 randwrite:32K:d16:1 randwrite:64K:d4:1 randwrite:64K:d4:16 $E 2>&1 | tail -n 12
$B/stonework-lab bench --data 4G --fill 84 --duration 3 --age 1 --max-age-duration 16 --json r.json --rows write-64k,one-volume >log 2>&1 || tail -n 3 log
python3 - <<P
import json
r=json.load(open('r.json'))['columns'][0]['results']
for k in ['write-64k','volume-write-4k','volume-write-32k','volume-read-4k']: print('aged',k,round(r[k]['iops']),'cpu',round(1e6/r[k]['ios_per_cpu_second']))
print('disk',r['write-64k-disk'])
P
