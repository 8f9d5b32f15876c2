#!/bin/bash
# Roots and cosigned proofs while one machine of each role in turn is slow, on a machine of 32 cores.
#
#   bench/cluster/slow_machines.sh target/release/rootbook [CASE...]
#
# A case is `calm`, or WHO:cores or WHO:disk. WHO is `leader`, `source` (the ledger node that feeds
# relay-1), or a node's name. Each has a line for its first seconds, and one for the rest.
#
# It is a model at a quarter of full size: of the changes, the proofs, the cores, the relays' links and
# their pace. So the times should be those of full size. PART=16 makes that a sixteenth. Each relay has
# one link of 100 ms, which its auditors share.
# RELAY and FOLLOWER are lines of settings, for a relay's server and for every client. At full size, LINK_MBIT_S
# is a relay's link, PACE_MIB its pace, and SEND_MIB and RECEIVE_MIB the most that a socket holds.
. "$(dirname "$0")/rig.sh"
here=$(dirname "$(realpath "$0")")
part=${PART:-4}
relays=${RELAYS:-3}
auditors=${AUDITORS:-18}
# The ledger nodes', the proof servers', the relays', the links', the generator's and the auditors'.
read -r -a cores <<<"${CORES:-0-1 2-3 4-5 6-7 8 9-10 11 12-13 $(seq -s ' ' 14 31)}"
cases=("$@")
if [ $# -eq 0 ]; then
    cases=(calm {source,leader,relay-1,prover-1,auditor-1}:{cores,disk} calm)
fi

cc -O2 -shared -fPIC -o "$scratch/slow_disk.so" "$here/slow_disk.c"
sysctl -q net.ipv4.tcp_slow_start_after_idle="${SLOW_START_AFTER_IDLE:-0}"
# Linux's usual limits on a socket's buffers.
sysctl -q net.ipv4.tcp_wmem="4096 16384 $(((${SEND_MIB:-4} << 20) / part))" \
    net.ipv4.tcp_rmem="4096 131072 $(((${RECEIVE_MIB:-6} << 20) / part))"
ENTRIES=${ENTRIES:-$((8000000 / part))} found --max-rows 500000 \
    --provers 2 --relays "$relays" --auditors "$auditors"

# settle NODE TABLE LINE...
settle() {
    printf '%s\n' "[settings.$2]" "${@:3}" >>"$cluster/$1/node.toml"
}

# run NODE CORES
run() {
    start "$1" "$2" env LD_PRELOAD="$scratch/slow_disk.so" SLOW_DISK="$scratch/$1.slow" \
        SLOW_DISK_UNDER="$(realpath "$cluster/$1")/data"
}

for n in 1 2 3; do run ledger-$n "${cores[n - 1]}"; done
for n in $(seq "$relays"); do
    taskset -c "${cores[6]}" python3 "$here/far_link.py" 100 $((${LINK_MBIT_S:-1280} / part)) "$n" &
    pids[link-$n]=$!
    until ip route replace "10.9.$n.2" dev "far$n" congctl "${CONGESTION:-cubic}" 2>/dev/null; do
        sleep 0.1
    done
    ip link set "far$n" mtu 9000
    port=$(sed -n '/^listen/s/.*:\([0-9]*\)"/\1/p' "$cluster/relay-$n/node.toml")
    sed -i "/^listen/s/$host/0.0.0.0/" "$cluster/relay-$n/node.toml"
    sed -i "s/$host:$port/10.9.$n.2:$port/" "$cluster"/auditor-*/roster.toml
    settle "relay-$n" server "pace_bytes_per_s = $(((${PACE_MIB:-32} << 20) / part))" "${RELAY:-}"
    settle "relay-$n" client "check_bytes = $(((256 << 10) / part))" "${FOLLOWER:-}"
    run "relay-$n" "${cores[5]}"
done
for n in 1 2; do
    settle prover-$n feed "check_bytes = $(((256 << 10) / part))" "${FOLLOWER:-}"
    run prover-$n "${cores[2 + n]}"
done
for n in $(seq "$auditors"); do
    settle "auditor-$n" feed "check_bytes = $(((256 << 10) / part))" "${FOLLOWER:-}"
    printf '[settings]\nleaves_from_entries = 0\n' >>"$cluster/auditor-$n/node.toml"
    run "auditor-$n" "${cores[8 + (n - 1) % (${#cores[@]} - 8)]}"
done
until_ready

# measure LABEL SECONDS
measure() {
    local report
    report=$(load "${cores[7]}" --streamed --traffic "${TRAFFIC:-skewed}" --changes $((${CHANGES:-50000} / part)) \
        --proof-rate $((8000 / part)) --seconds "$2" --skip-final-root --json \
        ${TABLES:+--table "$TABLES/${1// /-}.md"} 2>>"$scratch/load.log") ||
        tail -n 3 "$scratch/load.log"
    echo "$1: $(brief <<<"$report")"
}

# A new connection must find its window once, which a relay that has been running has done.
measure warming 6 >/dev/null
for case in "${cases[@]}"; do
    node=${case%:*}
    case $node in
        leader) node=$(nodes_where .leader) ;;
        source)
            node=$("$rootbook" status -c "$cluster" --json |
                jq -r '.nodes[] | select(.name == "relay-1") | .detail | ltrimstr("following ")')
            ;;
    esac
    case $case in
        *:cores)
            taskset -c "${cores[6]}" python3 "$here/steal.py" "${pids[$node]}" &
            pids[thief]=$!
            ;;
        *:disk) touch "$scratch/$node.slow" ;;
    esac
    [ "$case" = calm ] || measure "$case at first" "${FIRST_SECONDS:-6}"
    measure "$case" "${REST_SECONDS:-60}"
    [ -z "${pids[thief]:-}" ] || stop thief
    rm -f "$scratch/$node.slow"
done
echo "hand-overs: $(cat "$scratch"/ledger-*.log | grep -c 'handing over' || true)"
