#!/bin/bash
# client.sh NAME [AUDIT_SECONDS], in a network namespace: client commands against 50,000 synthetic members, of which 10% are down.
ip link set lo up; S=$(dirname $(readlink -f $0))/..; D=$S/client-$1; rm -rf $D; mkdir $D
$S/$1-synthetic -home-link -dir $D > $D.log 2>&1 & SYN=$!
until [ -f $D/counters ]; do sleep 1; kill -0 $SYN || exit; done
run() { read b0 n0 < $D/counters; t0=$(date +%s.%N); GOMAXPROCS=2 timeout $LIMIT $S/$NAME "$@" --network $D/network.toml > $D/out.$1 2> $D/err; rc=$?; t1=$(date +%s.%N); sleep 1; read b1 n1 < $D/counters
  echo "$1 $3: exit $rc, $(python3 -c "print(round($t1-$t0,1))") s, $((b1-b0)) membership bytes, $((n1-n0)) new nodes $(head -c 200 $D/err)"; }
NAME=$1 LIMIT=100
for i in $(seq ${3:-3}); do
run fetch $(cat $D/reference) -o $D/data
run fetch $(cat $D/reference) --length 1000 -o $D/data
run sample
run list --namespace default
done
LIMIT=${2:-150}; for i in $(seq ${3:-3}); do run audit; grep Sample: $D/out.audit; done
kill $SYN
