#!/bin/bash
# Five ledger nodes and an etcd of three on a machine of 32 cores, as if each had a machine of its own
# in one site. It prints the time from close to root as p50/p99/worst, and the median of each stage.
#
#   MINIO=/path/to/minio bench/cluster/one_site.sh target/release/rootbook [streamed] [whole]
#
# A ledger node gets 5 cores, so batches and links have five eighths of their full size. ROUND_TRIP_US,
# LINK_MB_S and SECONDS_EACH change the defaults. It needs etcd and a C compiler.
CONGESTION=${CONGESTION:-bbr}
. "$(dirname "$0")/rig.sh"
set -o pipefail
unset http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY

# The store is machine 1. Then come the ledger nodes, etcd, one for all followers, and the exchange.
machines=11
cc -O2 -o "$scratch/switch" "$(dirname "$0")/switch.c"
taskset -c 25 "$scratch/switch" $machines "${ROUND_TRIP_US:-2400}" "${LINK_MB_S:-90}" &
pids[switch]=$!
until ip link show m$machines &>/dev/null; do sleep 0.05; done

# on MACHINE: the command that runs another there.
on() { [ "$1" = 1 ] || echo nsenter --net -t "${pids[machine-$1]}"; }

for machine in $(seq $machines); do
    if [ "$machine" != 1 ]; then
        unshare --net sleep infinity &
        pids[machine-$machine]=$!
        until [ ! /proc/$!/ns/net -ef /proc/$$/ns/net ]; do sleep 0.01; done
        ip link set "m$machine" netns $!
    fi
    $(on "$machine") sh -ec "
        ip link set lo up
        ip address add 10.7.0.$machine/32 dev m$machine
        ip link set m$machine mtu 60000 txqueuelen 10000 up
        ip route add 10.7.0.0/24 dev m$machine congctl $CONGESTION
        sysctl -q net.ipv4.tcp_slow_start_after_idle=0"
done

for n in 7 8 9; do
    taskset -c 26-27 $(on $n) etcd --name e$n --data-dir "$scratch/etcd-$n" \
        --heartbeat-interval 30 --election-timeout 300 \
        --listen-peer-urls http://10.7.0.$n:2380 --initial-advertise-peer-urls http://10.7.0.$n:2380 \
        --listen-client-urls http://10.7.0.$n:2379 --advertise-client-urls http://10.7.0.$n:2379 \
        --initial-cluster e7=http://10.7.0.7:2380,e8=http://10.7.0.8:2380,e9=http://10.7.0.9:2380 \
        &>"$scratch/etcd-$n.log" &
    pids[etcd-$n]=$!
done

start_minio 31
AWS_ENDPOINT=http://10.7.0.1:9000
curl -sf --retry 30 --retry-delay 1 --retry-all-errors $AWS_ENDPOINT/minio/health/cluster
host=$(printf 'ledger=10.7.0.%d,' 2 3 4 5 6)10.7.0.10
found --ledgers 5 --provers 1 --relays 1 --auditors 1 --store s3://bucket/books \
    --anchor etcd://10.7.0.7:2379,10.7.0.8:2379,10.7.0.9:2379/books
for n in 1 2 3 4 5; do start ledger-$n $((5 * n - 5))-$((5 * n - 1)) $(on $((n + 1))); done
for node in prover-1 relay-1 auditor-1; do start $node 31 $(on 10); done
until_ready

for form in ${*:-streamed whole}; do
    report=$(taskset -c 28-30 $(on 11) "$rootbook" bench cluster -c "$cluster" --json \
        --traffic skewed --changes 31250 --proof-rate 500 --skip-final-root \
        --seconds "${SECONDS_EACH:-30}" $([ "$form" = whole ] || echo --streamed) \
        2> >(grep -Ev '^ *[0-9]+ s ' >&2))
    echo "$form: $(brief <<<"$report")"
    jq -r '.stages_ms | {leader, followers} | to_entries[] | "  \(.key): "
        + (.value | to_entries | map("\(.key) \(.value * 10 | round / 10)") | join(", "))' <<<"$report"
done
