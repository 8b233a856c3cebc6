#!/bin/bash
# member.sh NAME SECONDS, in a network namespace: a devnet that 50,000 synthetic members join. One member restarts at the end.
ip link set lo up; S=$(dirname $(readlink -f $0))/..; D=$S/run-$1; rm -rf $D; export GOMAXPROCS=2
$S/$1 devnet --dir $D --members 3 --full 1 --blobs 48 > $D.log 2>&1 & DEV=$!
until [ -f $D/devnet.json ]; do sleep 1; done; sleep 30
field() { python3 -c "import json;v=json.load(open('$D/devnet.json'))['nodes'][-1]['$1'];print(' '.join(v) if isinstance(v,list) else v)"; }
PID=$(field pid); URL=$(field api_url)
report() { echo "$(date +%s) $1 $(grep -E 'VmHWM|VmRSS' /proc/$PID/status | tr -s ' \t\n' ' ') wchar $(awk '/^wchar/{print $2}' /proc/$PID/io) directory_bytes $(find $(field data_dir) -name 'directory*' -type f -printf '%s\n' | awk '{s+=$1} END{print s, NR}') $(curl -s $URL/v1/coverage | python3 -c "import json,sys;print(json.load(sys.stdin)['members'])") $(curl -s $URL/metrics | grep -E '^go_memstats_(next_gc|heap_alloc)_bytes' | tr '\n' ' ')"; curl -s $URL/v1/status > $D.status; curl -s $URL/v1/health > /dev/null; }
report start
GOMAXPROCS=4 $S/$1-synthetic -mode member -dir $D > $D.synthetic.log 2>&1 & SYN=$!
for i in $(seq $(($2/20))); do sleep 20; report running; done
curl -s -H "Authorization: Bearer $(cat $(field token_file))" $URL/v1/profiles/heap > $D.heap
kill -9 $PID; sleep 1; $(field command) > $D.restart.log 2>&1 & PID=$!
for i in 1 2 3; do sleep 20; report restarted; done
kill $PID $SYN $DEV; wait
