#!/bin/bash
# How long an empty auditor, 100 ms away, takes to restore, for each number of pieces at once.
#
#   ENTRIES=3000000 bench/cluster/join.sh target/release/rootbook MBIT_S [flags of `bench cluster`]
. "$(dirname "$0")/rig.sh"
cores=${CORES:-0-31}
auditor=$cluster/auditor-1
log=$scratch/auditor-1.log

found --provers 1 --relays 1 --auditors 2
port=$(sed -n '/^listen/s/.*:\([0-9]*\)"/\1/p' "$cluster/relay-1/node.toml")
sed -i "/^listen/s/$host/0.0.0.0/" "$cluster/relay-1/node.toml"
taskset -c "$cores" python3 "$(dirname "$0")/far_link.py" 100 "$1" 1 &
pids[link]=$!
sed -i "s/$host:$port/10.9.1.2:$port/" "$auditor/roster.toml"
for node in ledger-{1,2,3} prover-1 relay-1 auditor-2; do start_sharing $node "$cores"; done
until_ready auditor-2
taskset -c "$cores" "$rootbook" bench cluster -c "$cluster" --seconds 3600 --proof-rate 0 "${@:2}" &>/dev/null &
pids[load]=$!

cp "$auditor/node.toml" "$scratch/node.toml"
for pieces in ${PIECES:-3 8 3 8 3 8}; do
    rm -rf "$auditor/data"
    : >"$log"
    { cat "$scratch/node.toml"; printf '[settings.replica]\npieces_at_once = %d\n' "$pieces"; } >"$auditor/node.toml"
    began=$SECONDS
    start_sharing auditor-1 "$cores"
    until grep -q restored "$log"; do sleep 0.2; done
    echo "$pieces at once: restored in $((SECONDS - began)) s, held up $(grep -c 'held up' "$log") times"
    stop auditor-1
done
