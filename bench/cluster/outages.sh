#!/bin/bash
# What users get from two proof servers on a machine of 32 cores, while something is away. It prints a
# line for each scenario, with times as p50/p99/worst. Every request that was due is counted.
#
#   bench/cluster/outages.sh target/release/rootbook [SCENARIO...]
#
#   USERS_ASK  the generator's flags, such as "--whole-checks --proof-rate 8000 --connections 16000"
#   AWAY       how many seconds each fault lasts
#   CORES      those of each server, of the other nodes, and of the generator
. "$(dirname "$0")/rig.sh"

read -r first second others generator <<<"${CORES:-0-5 6-11 12-19 20-31}"
away=${AWAY:-20}
ulimit -n "$(ulimit -Hn)"

up() {
    case $1 in
        prover-1) start "$1" "$first" ;;
        prover-2) start "$1" "$second" ;;
        *) start_sharing "$1" "$others" ;;
    esac
}

paused() {
    local node
    for node; do kill -STOP "${pids[$node]}"; done
    sleep "$away"
    for node; do kill -CONT "${pids[$node]}"; done
}

killed() {
    stop "$1" KILL
    sleep "$away"
    up "$1"
}

calm() { true; }
server_silent() { paused prover-1; }
server_killed() { killed prover-1; }
leader_killed() { killed "$(nodes_where .leader)"; }
ledger_silent() { paused ledger-{1,2,3}; }
auditors_silent() { paused auditor-{1,2,3}; }

found --relays 1 --auditors 3
for node in "$cluster"/{ledger,relay,prover,auditor}-*; do up "${node##*/}"; done
until_ready
# A full window comes before anything is timed.
load "$generator" --seconds 6 --interval-ms 50 --changes 1000 --proof-rate 0 --skip-final-root &>/dev/null

[ $# -gt 0 ] || set -- calm server_silent server_killed leader_killed ledger_silent auditors_silent
for scenario; do
    until_ready
    begin=$(($(date +%s) + 5))
    load "$generator" --json --skip-final-root --seconds $((away + 5)) --start-at $begin ${USERS_ASK:-} \
        >"$scratch/report" 2>"$scratch/asker.log" &
    asker=$!
    sleep $((begin + 2 - $(date +%s)))
    $scenario
    wait $asker || [ -s "$scratch/report" ] || tail -n 3 "$scratch/asker.log"
    jq -r --arg name "$scenario" '"\($name): answered \(.proofs) failed \(.failed_proofs) stale \(.stale_proofs)"
        + " wrong \(.wrong) in " + ([.proof_p50_ms, .proof_p99_ms, .proof_max_ms] | map(round) | join("/"))' "$scratch/report"
done
