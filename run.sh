#!/bin/sh
d=$(mktemp -d /tmp/membership-v/r.XXXX); cp /tmp/membership-v/net/* $d; cd $d
/tmp/membership-v/colonnade registry import "$1" --network network.toml >/dev/null 2>err || { cat err >&2; exit 1; }
/tmp/membership-v/colonnade registry list --network network.toml
