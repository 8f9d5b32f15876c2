#!/bin/bash
# A whole cluster on this machine under a steady flood: three ledger nodes, a proof server and an
# auditor share all its cores with the generator. It prints the processor time that each took for a change.
#
#   RATE=3000000 bench/cluster/throughput.sh target/release/rootbook --seconds 600 [more flags]
. "$(dirname "$0")/rig.sh"

rows=${ROWS:-100000}
interval_ms=$((rows * 1000 / ${RATE:-3000000}))
cores=$(taskset -cp $$ | sed 's/.*: //')
nodes=(ledger-1 ledger-2 ledger-3 prover-1 auditor-1)
found --max-rows "$rows" --ledgers 3 --provers 1 --relays 0 --auditors 1 \
    --compute-threads "${THREADS:-8}"
# Three archives would fill any one disk within minutes.
for node in ledger-{1,2,3}; do
    printf '\n[settings.feed.archive]\nkeep_bytes = %d\n' $((4 << 30)) >>"$cluster/$node/node.toml"
done
for node in "${nodes[@]}"; do
    start_sharing "$node" "$cores"
done
until_ready

declare -A before
for node in "${nodes[@]}"; do
    before[$node]=$(busy_ms "$node")
done
TIMEFORMAT='%U %S'
{ time load "$cores" --json --changes "$rows" --interval-ms $interval_ms "$@" \
    >"$scratch/report" 2>"$scratch/load.log" || echo "FAILED: $(tail -n 2 "$scratch/load.log")"; } 2>"$scratch/generator"

changes=$(jq .changes "$scratch/report")
per_change() { awk -v changes="$changes" -v name="$1" '{ printf "%s %.2f, ", name, ($1 + $2) * 1000 / changes }'; }
echo -n "us a change: "
for node in "${nodes[@]}"; do
    echo $(($(busy_ms "$node") - ${before[$node]})) | per_change "$node"
done
awk '{ print $1 * 1000, $2 * 1000 }' "$scratch/generator" | per_change generator
echo
# Past its limit a cluster falls behind, and this is then what it can do.
jq -r --argjson ms $interval_ms '"cosigned \(.changes * 1000 / (.batches * $ms + .cosigned_max_ms) | round) a second"' "$scratch/report"
echo "$changes changes, $rows every $interval_ms ms: $(brief <"$scratch/report")"
