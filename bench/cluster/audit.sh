#!/bin/bash
# A crowd at a published audit: whole checks at one pinned batch, on two proof servers of a machine of
# 32 cores, while the usual load goes on. Times are p50/p99/worst, and every answer is checked.
#
#   bench/cluster/audit.sh target/release/rootbook [STEP...]
#
# The steps are `usual`, `serve`, `crowd`, `page`, `cold`, `restart` and `power`. A crowd before `serve` meets
# a plain pin. `cold` is a crowd whose copy is evicted twice a second, as if memory had no room for it.
# `power` kills both servers under the usual load, and starts them with none of their files in the page cache.
#
#   CHECKS     whole checks a second
#   PROOFS     proofs a second of the usual load
#   GENERATOR  another build to make the checks with
#   CORES      those of each server, of the other nodes, and of the generators
. "$(dirname "$0")/rig.sh"

read -r first second others generator <<<"${CORES:-0-7 8-15 16-21 22-31}"
seconds=${SECONDS_EACH:-20} batch=40 asker=$(realpath "${GENERATOR:-$rootbook}")
ulimit -n "$(ulimit -Hn)"

usual_load() { load "$generator" --json --skip-final-root --traffic skewed --proof-rate "${PROOFS:-20000}" "$@"; }
servers_busy_ms() { echo $(($(busy_ms prover-1) + $(busy_ms prover-2))); }

usual() { echo "usual load alone: $(usual_load --seconds "$seconds" 2>/dev/null | brief)"; }

serve() {
    local began=$SECONDS busy
    busy=$(servers_busy_ms)
    "$rootbook" pin -c "$cluster" --batch $batch --serve &>"$scratch/pin" &
    pids[pin]=$!
    echo "usual load while copying: $(usual_load --seconds "$seconds" 2>/dev/null | brief)" >"$scratch/beside" &
    wait "${pids[pin]}" || { cat "$scratch/pin"; exit 1; }
    echo "pin --serve: $((SECONDS - began)) s, $((($(servers_busy_ms) - busy) / 2000)) CPU s a server," \
        "$(du -m "$cluster/prover-1/data/served-$batch" | cut -f1) MiB"
    wait $!
    cat "$scratch/beside"
}

# ask NAME [flags]
ask() {
    local begin=$(($(date +%s) + ${LEAD:-8})) busy
    usual_load --seconds "$seconds" --start-at $begin >"$scratch/usual" 2>/dev/null &
    local usual=$!
    rootbook=$asker load "$generator" --json --proofs-only --batch $batch --whole-checks --proof-rate "${CHECKS:-5000}" \
        --traffic uniform --connections 2500 --seconds "$seconds" --start-at $begin "${@:2}" \
        >"$scratch/crowd" 2>"$scratch/crowd.log" &
    sleep $((begin - $(date +%s)))
    busy=$(servers_busy_ms)
    wait $! || [ -s "$scratch/crowd" ] || tail -n 3 "$scratch/crowd.log"
    busy=$(($(servers_busy_ms) - busy))
    wait $usual || true
    jq -r --arg name "$1" --argjson cores "$((busy / seconds / 20))" '"\($name): answered \(.proofs)"
        + " failed \(.failed_proofs) wrong \(.wrong) in "
        + ([.proof_p50_ms, .proof_p99_ms, .proof_max_ms] | map(round) | join("/"))
        + ", \($cores / 100) cores a server"' "$scratch/crowd"
    echo "  beside it: $(brief <"$scratch/usual")"
}

crowd() { ask crowd; }
page() { ask page --page; }

evict() { for file; do dd if="$file" iflag=nocache count=0 status=none; done; }

cold() {
    while sleep 0.5; do evict "$cluster"/prover-{1,2}/data/served-$batch; done &
    pids[evicting]=$!
    ask cold
    stop evicting
}

restart() {
    local began=$SECONDS
    stop prover-1 KILL
    start prover-1 "$first"
    until_ready prover-1
    local ready=$((SECONDS - began))
    "$rootbook" pin -c "$cluster" --batch $batch --serve >/dev/null
    echo "a killed server was ready after $ready s, and served after $((SECONDS - began))"
}

power() {
    PROOFS=0 usual_load --seconds $((seconds + 4)) >/dev/null 2>&1 &
    local usual=$! began
    sleep 4
    for node in prover-{1,2}; do stop $node KILL; done
    mapfile -t files < <(find "$cluster"/prover-{1,2}/data -type f -size +64k)
    sync "${files[@]}"
    evict "${files[@]}"
    began=${EPOCHREALTIME/./}
    start prover-1 "$first"
    start prover-2 "$second"
    until_ready 'prover-.'
    echo "without power, both servers were ready after $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
    grep -h 'the start is over' "$scratch"/prover-1.log | tail -n 1 | sed 's/.*over/ /'
    wait $usual || true
}

found --ledgers 1 --relays 1 --auditors 1
start prover-1 "$first"
start prover-2 "$second"
for node in ledger-1 relay-1 auditor-1; do start "$node" "$others"; done
until_ready
# The batch leaves the latest roots, and the spare ones.
load "$generator" --seconds 16 --interval-ms 100 --traffic skewed --proof-rate 0 --skip-final-root &>/dev/null
until_ready
"$rootbook" pin -c "$cluster" --batch $batch >/dev/null

[ $# -gt 0 ] || set -- usual serve crowd page cold restart power
for step; do $step; done
