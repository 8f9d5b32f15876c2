#!/bin/bash
# What the anchor costs, on a machine of 32 cores. For each place it prints the time from close to
# root as p50/p99/worst, how fast a backlog drains, and what a failover takes.
#
#   MINIO=/path/to/minio bench/cluster/anchor.sh target/release/rootbook [PLACE...]
#
# A place is `folder`, or the milliseconds that are added to each round trip to MinIO.
. "$(dirname "$0")/rig.sh"
set -o pipefail

declare -A cores=(
    [ledger-1]=0-5 [ledger-2]=6-11 [ledger-3]=12-17 [prover-1]=18-21
    [relay-1]=22-25 [auditor-1]=22-25 [auditor-2]=22-25
)
store_cores=26-27
generator=28-31
backlog=60

# Sets `store` to the flags of `init`.
start_store() {
    store=()
    [ "$1" != folder ] || return 0
    start_minio $store_cores
    if [ "$1" != 0 ]; then
        taskset -c $store_cores python3 "$(dirname "$0")/far_link.py" "$1" 1000 1 &
        pids[link]=$!
        AWS_ENDPOINT=http://10.9.1.2:9000
    fi
    curl -sf --retry 30 --retry-delay 1 --retry-all-errors "$AWS_ENDPOINT/minio/health/cluster"
    store=(--store "s3://bucket/$1")
}

# report_of [flags of `bench cluster`]: it leaves out the line for each second, but no complaint.
report_of() {
    load $generator --json --traffic skewed --proof-rate 5000 --skip-final-root "$@" \
        2> >(grep -Ev '^ *[0-9]+ s ' >&2)
}

# stages: the leader's median times from the close.
stages() {
    jq -r '.stages_ms.leader | {sealed, anchored} | to_entries
        | map(select(.value) | "\(.key) \(.value * 10 | round / 10)") | join(" ")'
}

for place in ${*:-folder 0 30 100}; do
    start_store "$place"
    found --provers 1 --relays 1 --auditors 2 "${store[@]}"
    for node in "${!cores[@]}"; do start "$node" "${cores[$node]}"; done
    until_ready
    report=$(report_of --streamed --seconds "${SECONDS_EACH:-60}") || { brief <<<"$report"; exit 1; }
    echo "$place: $(brief <<<"$report"); $(stages <<<"$report")"
    # The first close is due with the backlog, and waits longest.
    report_of --backlog $backlog --seconds 6 |
        jq -r "\"$place: drains \(($backlog + 1) * 10000 / .published_max_ms | round / 10) batches a second, wrong \(.wrong)\""
    for node in "${!cores[@]}"; do stop "$node"; done
    rm -r "$cluster"

    python3 "$(dirname "$0")/failover.py" "$rootbook" --count "${FAULTS_EACH:-10}" --faults kill,pause \
        "${store[@]/%\/$place//$place-failover}" | sed "s/^/$place: /"
    for process in "${!pids[@]}"; do stop "$process"; done
done
