#!/bin/bash
# The main job on a machine of 32 cores, while nodes are slow, die, restart and join. It prints a
# line for each, with times as p50/p99/worst. It needs strace, which stands in for a slow disk.
#
#   bench/cluster/faults.sh target/release/rootbook [SCENARIO...]
. "$(dirname "$0")/rig.sh"

declare -A cores=(
    [ledger-1]=0-5 [ledger-2]=6-11 [ledger-3]=12-17 [prover-1]=18-21 [prover-2]=22-25
    [relay-1]=26-29 [relay-2]=26-29 [auditor-1]=26-29 [auditor-2]=26-29 [auditor-3]=26-29
)
generator=30-31
seconds=${SECONDS_EACH:-12}

up() {
    start "$1" "${cores[$1]}" "${@:2}"
    until_ready "$1"
}
leader() { nodes_where .leader; }
followers() { nodes_where '.role == "ledger" and (.leader | not)'; }

# during LABEL COMMAND...: runs the command two seconds into a run.
during() {
    load $generator --json --seconds "$seconds" >"$scratch/report" 2>/dev/null &
    local run=$!
    sleep 2
    "${@:2}"
    wait $run || echo "the run failed"
    echo "$1: $(brief <"$scratch/report")"
}

nothing() { during nothing true; }

leader_killed() {
    kill_leader() { local node; node=$(leader); stop "$node" KILL; sleep 1; up "$node"; }
    during "leader killed" kill_leader
}

leader_paused() {
    pause_leader() { local pid=${pids[$(leader)]}; kill -STOP "$pid"; sleep 4; kill -CONT "$pid"; }
    during "leader paused" pause_leader
}

rolling_restart() {
    restart_each() { for node in ledger-{1,2,3} relay-{1,2} prover-{1,2}; do stop $node; up $node; done; }
    seconds=$((seconds * 5 / 2)) during "rolling restart" restart_each
}

# A relay, and with it whoever reads from it, and a blind auditor run for a tenth of the time.
slow_follower() {
    stutter() {
        for _ in $(seq $((seconds - 4))); do
            kill -STOP "${pids[relay-1]}" "${pids[auditor-2]}"; sleep 0.9
            kill -CONT "${pids[relay-1]}" "${pids[auditor-2]}"; sleep 0.1
        done
    }
    during "slow followers" stutter
}

# Each of one ledger node's syncs takes 200 ms longer: first as it leads, then as it follows.
slow_disk() {
    local slow syncs=fsync,fdatasync
    local slowly=(strace -D -f --seccomp-bpf -o /dev/null -e "trace=$syncs" -e "inject=$syncs:delay_enter=200ms")
    # Nobody chooses the leader, so all are slow until there is one.
    for node in ledger-{1,2,3}; do stop $node; up $node "${slowly[@]}"; done
    slow=$(leader)
    for node in $(followers); do stop "$node"; up "$node"; done
    during "slow disk on $slow, with $(leader) leading" true
    stop "$slow"
    up "$slow" "${slowly[@]}"
    during "slow disk on $slow, with $(leader) leading" true
    stop "$slow"
    up "$slow"
}

joining() {
    for node in prover-2 auditor-3; do stop $node; rm -r "${cluster:?}/$node/data/"*; done
    join() {
        local began=$SECONDS
        start auditor-3 "${cores[auditor-3]}"
        up prover-2
        until_ready
        echo "both joined in $((SECONDS - began)) s"
    }
    seconds=$((seconds * 3 / 2)) during "joining" join
}

# Two servers for each half of the keys. A third for the low half is added, and then one is lost.
ranges() {
    cores+=([prover-1]=18-19 [prover-2]=20-21 [prover-3]=22-23 [prover-4]=24-25 [prover-5]=26-29)
    found --provers 4 --prover-ranges 2 --relays 2 --auditors 3
    for node in ledger-{1,2,3} relay-{1,2} prover-{1..4} auditor-{1..3}; do start $node "${cores[$node]}"; done
    until_ready
    change() {
        "$rootbook" prover add -c "$cluster" --at $host:7100 --slices 0-31 >/dev/null
        up prover-5
        stop prover-1 KILL
    }
    during "ranges" true
    during "a range added, a machine lost" change
}

if [ "${1:-}" = ranges ]; then
    ranges
    exit
fi
found --provers 2 --relays 2 --auditors 3
for node in "${!cores[@]}"; do start "$node" "${cores[$node]}"; done
until_ready
for scenario in ${*:-nothing leader_killed leader_paused slow_follower slow_disk rolling_restart joining}; do
    "$scenario"
    until_ready
done
