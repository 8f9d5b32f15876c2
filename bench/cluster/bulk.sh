#!/bin/bash
# A ledger that allows batches of 500,000 rows, under the usual load and then a million changes a
# second in small batches and in large. One ledger node and a proof server have 8 of 32 cores each,
# and are told that they have MEMORY_MIB. Nothing holds them to it.
#
#   ENTRIES=300000000 bench/cluster/bulk.sh target/release/rootbook [more flags for the last load]
. "$(dirname "$0")/rig.sh"

found --max-rows 500000 --ledgers 1 --provers 1 --relays 0 --auditors 0
for node in ledger-1 prover-1; do
    printf '[settings.replica.store]\nmemory_mib = %s\n' "${MEMORY_MIB:-32000}" >>"$cluster/$node/node.toml"
done
start ledger-1 0-7
start prover-1 8-15
until_ready

# measure NAME [flags of `bench cluster`]
measure() {
    load 16-31 --json --proof-rate 5000 "${@:2}" >"$scratch/report" 2>/dev/null || echo -n "FAILED "
    echo "$1: $(brief <"$scratch/report") $(jq -r '"at \(.batch) \(.root[:8])"' "$scratch/report")"
}

measure usual --seconds 10 --skip-final-root
measure small --seconds 15 --interval-ms 50 --skip-final-root
measure large --seconds "${LARGE_SECONDS:-65}" --changes 500000 "$@"
for node in ledger-1 prover-1; do
    echo "$node $(grep RssAnon "/proc/${pids[$node]}/status")"
done
