#!/usr/bin/env bash
# Times genesis, and a restore from the store alone, with each process's peak of anonymous memory.
# 300 million entries take 80 GB in the temporary folder.
#
#   bench/history/restore.sh ENTRIES BATCHES [BASE_PORT]
#
# CORES, such as 0-7, are those of the two commands, whose memory goes by their cores. MEMORY_MIB is
# what each node is told that it has. With SNAPSHOT=1 the keeper first makes a snapshot, which needs
# over 128 batches. CHANGES are those of each batch.
set -euo pipefail
entries=$1 batches=$2 port=${3:-17000}
rootbook=${ROOTBOOK:-$(dirname "$0")/../../target/release/rootbook}
folder=$(mktemp -d) && c=$folder/c
declare -A pids
trap 'kill -KILL "${pids[@]}" 2>/dev/null && wait; rm -rf "$folder"' EXIT

# measure WHAT COMMAND...: leaves its output in $folder/out.
measure() {
    local began=$SECONDS name kib
    local -A most
    "${@:2}" >"$folder/out" 2>"$folder/errors" &
    pids[command]=$!
    while kill -0 $! 2>/dev/null; do
        for name in "${!pids[@]}"; do
            kib=$(awk '/RssAnon/ { print $2 }' "/proc/${pids[$name]}/status" 2>/dev/null) || true
            ((${kib:-0} <= ${most[$name]:-0})) || most[$name]=$kib
        done
        sleep 0.1
    done
    wait $! || { tail -n 3 "$folder"/{out,errors,*.log} | cut -c -300; exit 1; }
    unset "pids[command]"
    echo -n "$1 $((SECONDS - began)) s, MiB:"
    for name in "${!most[@]}"; do echo -n " $name $((most[$name] / 1024))"; done
    echo
}
# until_shown COMMAND CONDITION, in jq.
until_shown() {
    until [ "$("$rootbook" "$1" -c "$c" --json | jq "$2")" = true ]; do
        kill -0 "${pids[ledger-1]}" && sleep 0.5 || return
    done
}
start() {
    for node in ledger-1 prover-1; do
        "$rootbook" node "$c/$node" &>>"$folder/$node.log" &
        pids[$node]=$!
    done
    for node in ledger-1 prover-1; do
        measure "$node ready" until_shown status ".nodes[] | select(.name == \"$node\") | .state == \"ready\""
    done
}
# load BATCHES: it fails if any proof differs from its model.
load() {
    "$rootbook" bench cluster -c "$c" --seconds $(($1 / 2)) --changes "${CHANGES:-50000}" \
        --proof-rate 100 --skip-final-root
}

on_cores=(taskset -c "${CORES:-0-7}" "$rootbook")
measure genesis "${on_cores[@]}" bench init "$c" --entries "$entries" --ledgers 1 --provers 1 \
    --relays 0 --auditors 0 --base-port "$port"
echo "the entries take $(du -sm "$c/ledger-1/data" | cut -f1) MiB"
for node in ledger-1 prover-1; do
    printf '[settings.replica.store]\nmemory_mib = %s\n' "${MEMORY_MIB:-32000}" >>"$c/$node/node.toml"
done
start
measure load load "$batches"
until_shown status '.stored == .batch'
if [ -n "${SNAPSHOT:-}" ]; then
    "$rootbook" retention -c "$c" --keep 1s --drop-older >/dev/null
    measure snapshot until_shown retention '.from > 0'
    "$rootbook" retention -c "$c" --keep 7years >/dev/null
fi
root=$("$rootbook" status -c "$c" --json | jq .root)

{ kill -KILL "${pids[@]}" && wait; } 2>/dev/null
pids=()
rm -r "$c"/{ledger,prover}-1/data
# So that the store is read from its disk.
find "$c/store" -type f -exec dd if={} iflag=nocache count=0 status=none \;
measure restore "${on_cores[@]}" restore -c "$c"
start
[ "$("$rootbook" status -c "$c" --json | jq .root)" = "$root" ]
measure "checked load" load 10
