#!/bin/bash
# Runs `rootbook bench cluster` on a machine of 32 cores, with each node kept to cores of its own:
# 8 for each ledger node, 4 for the proof server, and 4 for the relay, the auditor and the load.
#
#   bench/cluster/pinned.sh target/release/rootbook --seconds 20 [more flags of `bench cluster`]
#
# ENTRIES sets the size. FAR="100 500" puts the auditor 100 ms away on a link of 500 Mbit/s; run
# that under `unshare --net`, as root.
set -eu
rootbook=$1
shift
scratch=$(mktemp -d)
cluster=$scratch/cluster
started=()
trap 'kill "${started[@]}"; wait; rm -r "$scratch"' EXIT

[ -z "${FAR:-}" ] || ip link set lo up
"$rootbook" bench init "$cluster" --entries "${ENTRIES:-20000000}" --max-rows 500000 \
    --provers 1 --relays 1 --auditors 1 ${BASE_PORT:+--base-port "$BASE_PORT"} >/dev/null

if [ -n "${FAR:-}" ]; then
    python3 "$(dirname "$0")/far_link.py" $FAR &
    started+=($!)
    port=$(grep -A4 '"relay-1"' "$cluster/relay-1/roster.toml" | sed -n 's/^address.*:\([0-9]*\)"/\1/p')
    sed -i '/^listen/s/127.0.0.1/0.0.0.0/' "$cluster/relay-1/node.toml"
    sed -i "s/127.0.0.1:$port/10.9.0.2:$port/" "$cluster/auditor-1/roster.toml"
fi

start() {
    sed -i 's/^share = .*/share = 1.0/' "$cluster/$1/node.toml"
    taskset -c "$2" ${3:-} "$rootbook" node "$cluster/$1" 2>"$scratch/$1.log" &
    started+=($!)
}
start ledger-1 0-7
start ledger-2 8-15
start ledger-3 16-23
start prover-1 24-27
# These give way to the load generator, whose delays would be charged to the cluster.
start relay-1 28-31 "chrt --idle 0"
start auditor-1 28-31 "chrt --idle 0"
until [ "$("$rootbook" status -c "$cluster" --json | grep -o '"ready"' | wc -l)" -ge 6 ]; do
    [ "$SECONDS" -lt 600 ] || { tail -n 3 "$scratch"/*.log; exit 1; }
    sleep 0.2
done
taskset -c 28-31 "$rootbook" bench cluster -c "$cluster" "$@"
