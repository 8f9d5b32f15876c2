#!/bin/bash
# The main job with an open and a blind auditor that are each 100 ms away on a link of 500 Mbit/s.
# It runs once for each way of setting up the relay's TCP.
#
#   bench/cluster/far.sh target/release/rootbook --seconds 30 [more flags of `bench cluster`]
. "$(dirname "$0")/rig.sh"
read -r -a cores <<<"${CORES:-0-4 5-9 10-14 15-18 19 20-23 24-27 28-29 30-31}"

found --provers 1 --relays 1 --auditors 2
port=$(sed -n '/^listen/s/.*:\([0-9]*\)"/\1/p' "$cluster/relay-1/node.toml")
sed -i "/^listen/s/$host/0.0.0.0/" "$cluster/relay-1/node.toml"
for n in 1 2; do
    taskset -c "${cores[7]}" python3 "$(dirname "$0")/far_link.py" 100 500 $n &
    pids[link-$n]=$!
    sed -i "s/$host:$port/10.9.$n.2:$port/" "$cluster/auditor-$n/roster.toml"
done
nodes=(ledger-{1,2,3} prover-1 relay-1 auditor-{1,2})
for n in "${!nodes[@]}"; do start "${nodes[n]}" "${cores[n]}"; done
until_ready

for tcp in ${TCP:-cubic:1 cubic:0 bbr:1}; do
    stop relay-1
    for n in 1 2; do ip route replace 10.9.$n.2 dev far$n congctl "${tcp%:*}"; done
    sysctl -q net.ipv4.tcp_slow_start_after_idle="${tcp#*:}"
    start relay-1 "${cores[4]}"
    until_ready
    # A new connection must find its window once, which a relay that has been running has done.
    load "${cores[8]}" --seconds 3 --proof-rate 0 &>/dev/null
    echo "${tcp%:*}, slow start after idle ${tcp#*:}: $(load "${cores[8]}" --json "$@" 2>/dev/null | brief)"
done
