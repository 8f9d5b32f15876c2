#!/bin/bash
# What a million changes a second cost a ledger node and a proof server, and how soon a killed server is level.
#
#   SCALE=4 bench/cluster/flood.sh target/release/rootbook
#
# SCALE divides the entries, the memory, the batches and the time between them, so a cycle of compaction
# is that much shorter. Each node has eight cores, and the whole takes 28, unless all share CORES.
# Nothing limits the page cache, so hold each heap against the ceiling that is printed.
# With PROFILES=FOLDER, perf samples both nodes.
. "$(dirname "$0")/rig.sh"

scale=${SCALE:-4}
ENTRIES=$((300000000 / scale))
rows=$((500000 / scale))
memory_mib=$((32000 / scale))
# The window and a cycle, and then the time that is measured.
filling_s=$((180 / scale))
measured_s=$((120 / scale))
recovering_s=${RECOVERING_S:-$((200 / scale))}
declare -A cores=([ledger-1]=${CORES:-0-7} [prover-1]=${CORES:-8-15} [relay-1]=${CORES:-16-19})
trees=(ledger-1 prover-1)

metric() {
    local address
    address=$(sed -n '/^\[monitor\]/,/^listen/s/^listen = "\(.*\)"/\1/p' "$cluster/$1/node.toml")
    curl -s "http://$address/metrics" | awk -v name="rootbook_$2" '$1 == name { value = $2 } END { printf "%.0f\n", value }'
}

watch_heap() {
    while awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/${pids[$1]}/status" 2>/dev/null; do sleep 0.2; done >>"$scratch/$1.heap" &
}

# A node's batch, processor time, and the bytes that it has given to files.
reading() {
    echo "$(metric "$1" batch) $(busy_ms "$1") $(awk '/^wchar/ { print $2 }' "/proc/${pids[$1]}/io")"
}

report_heap() {
    sort -n "$scratch/$1.heap" | awk '{ all[NR] = $1 } END { printf "heap %d MiB, and %d at most", all[int(NR / 2) + 1], all[NR] }'
    : >"$scratch/$1.heap"
}

found --max-rows "$rows" --ledgers 1 --provers 1 --relays 1 --auditors 0 --monitor-port 9100
for node in "${trees[@]}"; do
    sed -i "/^\[settings.replica.store\]/a memory_mib = $memory_mib\nusual_batch = $((100000 / scale))\ncache_up_to_batch = $((200000 / scale))" \
        "$cluster/$node/node.toml"
done
printf '\n[settings.archive]\nkeep_bytes = %d\n' $(((4 << 30) / scale)) >>"$cluster/relay-1/node.toml"
printf '\n[settings.feed.archive]\nkeep_bytes = %d\n' $(((4 << 30) / scale)) >>"$cluster/ledger-1/node.toml"
for node in "${!cores[@]}"; do start "$node" "${cores[$node]}"; done
until_ready ledger-1
until_ready prover-1

taskset -c "${CORES:-20-27}" "$rootbook" bench cluster -c "$cluster" --changes "$rows" --interval-ms $((500 / scale)) --streamed \
    --seconds $((filling_s + measured_s + recovering_s)) --proof-rate 10000 --skip-final-root &>"$scratch/load.log" &
pids[load]=$!
until [ "$(metric ledger-1 batch)" -gt 0 ]; do kill -0 "${pids[load]}" && sleep 0.2 || exit 1; done
sleep "$filling_s"

declare -A first
for node in "${trees[@]}"; do
    watch_heap "$node"
    first[$node]=$(reading "$node")
    [ -z "${PROFILES:-}" ] || perf record -q -F 299 -o "$PROFILES/$node" -p "${pids[$node]}" -- sleep 10 &
done
sleep "$measured_s"
echo "the ceiling is $((memory_mib * 29 / 32 - ENTRIES * 50 / 1048576)) MiB"
for node in "${trees[@]}"; do
    echo "${first[$node]} $(reading "$node")" | awk -v node="$node" -v rows="$rows" -v seconds="$measured_s" '{
        changes = ($4 - $1) * rows
        printf "%s: %d a second, %.2f us and %d bytes a change, ", node, changes / seconds, ($5 - $2) * 1000 / changes, ($6 - $3) / changes }'
    echo "$(report_heap "$node"), a cycle of $(metric "$node" tree_cycle_changes)"
done

stop prover-1 KILL
killed=$SECONDS
start prover-1 "${cores[prover-1]}"
watch_heap prover-1
until [ $(($(metric prover-1 batch) + 2)) -ge "$(metric ledger-1 batch)" ] || ((SECONDS - killed > 4 * recovering_s)); do sleep 0.2; done
echo "prover-1: killed, and level after $((SECONDS - killed)) s of which $recovering_s at most had load, $(report_heap prover-1)"
sleep 1
grep -o 'phases_ms.*' "$scratch/prover-1.log" | tail -n +2
wait "${pids[load]}" || true
grep '^Close to published\|^Batches\|^Wrong\|^error' "$scratch/load.log"
grep -h 'WARN\|ERROR' "$scratch"/*-1.log | cut -d ' ' -f 3- | cut -c -150 | sort | uniq -c | sort -rn | head -n 3
