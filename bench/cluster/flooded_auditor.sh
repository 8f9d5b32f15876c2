#!/bin/bash
# How fast an auditor's whole process replays, in how much memory, and how soon it is back after a kill.
#
#   ENTRIES=300000000 BATCHES=300 CAPPED=1 DISK_GB=24 bench/cluster/flooded_auditor.sh target/release/rootbook [MORE BUILDS]
#
# One ledger node makes the batches first. Then each build in turn catches up on them from genesis, in each
# of FORMS, alone on AUDITOR_CORES. CAPPED=1 holds it to MEMORY_MIB less 400 for the system, page cache
# included, with a version 1 control group. DISK_GB gives it a file system of that size, on a loop device.
. "$(dirname "$0")/rig.sh"

rows=${ROWS:-500000}
batches=${BATCHES:-60}
memory_mib=${MEMORY_MIB:-16000}
cores=${CORES:-$(taskset -cp $$ | sed 's/.*: //')}
builds=("$rootbook" "$@")
declare -A auditors=([open]=auditor-1 [blind]=auditor-2) ports=([ledger-1]=9100 [auditor-1]=9102 [auditor-2]=9103)
disk=$scratch/disk
group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/flooded-auditor-$$
trap 'exec 2>/dev/null; kill -KILL "${pids[@]}" || true; wait; sleep 2; umount "$disk" || true; rmdir "$group" || true; rm -r "$scratch"' EXIT

batch_of() {
    curl -s "http://127.0.0.1:${ports[$1]}/metrics" | awk '/^rootbook_batch[ {]/ { batch = $2 } END { print int(batch) }'
}

# until_batch NODE BATCH: fails if the node has ended.
until_batch() {
    while [ "$(batch_of "$1")" -lt "$2" ]; do
        kill -0 "${pids[$1]}" 2>/dev/null || return 1
        sleep 0.2
    done
}

# The most memory that a node has held, without the files that it maps, as a line for each look.
watch_heap() {
    while awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/${pids[$1]}/status" 2>/dev/null; do sleep 0.1; done
}

# The time in milliseconds, and a node's batch, processor time and bytes written.
reading() {
    echo "$(date +%s%3N) $(batch_of "$1") $(busy_ms "$1") $(awk '/^write_bytes/ { print $2 }' "/proc/${pids[$1]}/io")"
}

start_auditor() {
    local join=(env)
    # shellcheck disable=SC2016
    [ -z "${CAPPED:-}" ] || join=(sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$group")
    # shellcheck disable=SC2086
    start "$1" "${AUDITOR_CORES:-0-3}" "${join[@]}" ${UNDER:-}
}

trial() {
    local node=$1 first last phases
    rm -rf "$disk/data"
    : >"$scratch/$node.log" 2>"$scratch/warnings"
    cp -al "$scratch/$node.genesis" "$disk/data" 2>/dev/null || { rm -rf "$disk/data"; cp -a "$scratch/$node.genesis" "$disk/data"; }
    sync
    start_auditor "$node"
    watch_heap "$node" >"$scratch/heap" &
    if until_batch "$node" $((batches / 3)) && first=$(reading "$node") && until_batch "$node" "$batches"; then
        last=$(reading "$node")
        echo "$first $last" | awk -v rows="$rows" '{ changes = ($6 - $2) * rows
            printf "%d a second, %.2f us and %d bytes a change, ", changes * 1000 / ($5 - $1), ($7 - $3) * 1000 / changes, ($8 - $4) / changes }'
        stop "$node" KILL
        grep WARN "$scratch/$node.log" >"$scratch/warnings" || true
        : >"$scratch/$node.log"
        start_auditor "$node"
        until phases=$(grep -o 'ms=.*phases_ms.*' "$scratch/$node.log") || ! kill -0 "${pids[$node]}"; do sleep 0.2; done
        stop "$node" KILL
    fi
    echo "heap $(sort -n "$scratch/heap" | tail -n 1) MiB, $(wc -l <"$scratch/warnings") warnings, restart ${phases:-KILLED}"
    head -n 2 "$scratch/warnings"
}

found --max-rows "$rows" --ledgers 1 --provers 1 --relays 0 --auditors 2 --monitor-port 9100
printf '\n[settings.feed.archive]\nkeep_bytes = %d\n' $((batches * rows * 64)) >>"$cluster/ledger-1/node.toml"
sed -i 's/^memory_share = .*/memory_share = 0.5/' "$cluster/ledger-1/node.toml"
start ledger-1 "$cores"
# A ledger takes no batch until it has heard from its proof servers.
start prover-1 "$cores"
until_ready ledger-1
stop prover-1 KILL
rm -rf "$cluster/prover-1/data"
taskset -c "$cores" "$rootbook" bench cluster -c "$cluster" --changes "$rows" --seconds "$batches" \
    --proof-rate 0 --skip-final-root &>"$scratch/load.log" &
pids[load]=$!
for form in ${FORMS:-open blind}; do
    node=${auditors[$form]}
    taskset -c "$cores" "$rootbook" bench genesis "$cluster/$node" --entries "${ENTRIES:-20000000}" >/dev/null
    mv "$cluster/$node/data" "$scratch/$node.genesis"
    ln -s "$disk/data" "$cluster/$node/data"
    echo "memory_mib = $memory_mib" >>"$cluster/$node/node.toml"
done
while [ "$(batch_of ledger-1)" -lt "$batches" ] && kill -0 "${pids[load]}" 2>/dev/null; do sleep 1; done
stop load KILL 2>/dev/null || true
sleep 2
batches=$(batch_of ledger-1)
echo "$batches batches after $SECONDS s"

mkdir "$disk"
if [ -n "${DISK_GB:-}" ]; then
    truncate -s "${DISK_GB}GB" "$scratch/image"
    mkfs.ext4 -q -m 0 -N 20000 "$scratch/image"
    device=$(losetup --direct-io=on --show -f "$scratch/image")
    mount "$device" "$disk"
    losetup -d "$device"
fi
if [ -n "${CAPPED:-}" ]; then
    mkdir "$group"
    echo $(((memory_mib - 400) << 20)) >"$group/memory.limit_in_bytes"
fi
for build in "${builds[@]}"; do
    rootbook=$(realpath "$build")
    for form in ${FORMS:-open blind}; do
        echo -n "$build $form: "
        trial "${auditors[$form]}"
    done
done
