#!/bin/bash
# Every role on this machine, under batches of ROWS rows twice a second. It prints the processor time
# that each node took for a batch, and how far the store had come at the end. With KILL_AT, the leader
# is killed at that batch, and started again.
#
#   KILL_AT=80 bench/cluster/crash-day.sh target/release/rootbook --seconds 80 --hot 15 [more flags]
. "$(dirname "$0")/rig.sh"

rows=${ROWS:-600000}
cores=$(taskset -cp $$ | sed 's/.*: //')
found --max-rows "$rows" --ledgers "${LEDGERS:-3}" --provers 1 --relays 1 --auditors 2 \
    --compute-threads "${THREADS:-8}"
for folder in "$cluster"/{ledger,relay,prover,auditor}-*; do
    start_sharing "$(basename "$folder")" "$cores"
done
until_ready

newest_stored() { find "$cluster/store/recent/batches" -type f -name '[0-9][0-9][0-9]' 2>/dev/null | wc -l; }
declare -A before
for node in "${!pids[@]}"; do
    before[$node]=$(busy_ms "$node")
done
load "$cores" --json --changes "$rows" "$@" >"$scratch/report" 2>"$scratch/load.log" &
generator=$!
if [ -n "${KILL_AT:-}" ]; then
    while kill -0 $generator && [ "$(newest_stored)" -lt "$KILL_AT" ]; do sleep 0.2; done
    leader=$(nodes_where .leader)
    stop "$leader" KILL
    unset "before[$leader]"
    start_sharing "$leader" "$cores"
fi
wait $generator || echo "FAILED: $(tail -n 2 "$scratch/load.log")"

batches=$(jq .batches "$scratch/report")
echo -n "ms a batch: "
for node in $(printf '%s\n' "${!before[@]}" | sort); do
    echo -n "$node $((($(busy_ms "$node") - ${before[$node]}) / batches)), "
done
blocks=$(find "$cluster/store/recent/small-blocks" -name manifest 2>/dev/null | wc -l)
echo "of $batches batches, $(newest_stored) stored and $((64 * blocks)) packed"
brief <"$scratch/report"
