#!/bin/bash
# What keeping history in a folder costs a root, on a machine of 32 cores. It prints the time from
# close to root as p50/p99/worst. If the build has a store, a second load then shows for each ledger
# node how far `stored` trails, as p50/worst in ms, and what its keeper uses.
#
#   bench/cluster/store.sh target/release/rootbook
#
# With MINIO=/path/to/minio, the history and the anchor share a MinIO that has one core.
. "$(dirname "$0")/rig.sh"
set -o pipefail

declare -A cores=(
    [ledger-1]=0-5 [ledger-2]=6-11 [ledger-3]=12-17 [prover-1]=18-21
    [relay-1]=22-25 [auditor-1]=22-25 [auditor-2]=22-25
)
# At least one small block is made in this time.
seconds=${SECONDS_EACH:-40}

stream() {
    load 28-31 --json --streamed --traffic skewed --proof-rate 5000 --skip-final-root \
        --seconds "$seconds" 2> >(grep -Ev '^ *[0-9]+ s ' >&2) | brief
}

store=()
if [ -n "${MINIO:-}" ]; then
    start_minio 26
    curl -sf --retry 30 --retry-delay 1 --retry-all-errors "$AWS_ENDPOINT/minio/health/cluster"
    store=(--store s3://bucket/books)
fi
found --provers 1 --relays 1 --auditors 2 --monitor-port 8001 "${store[@]}"
for node in "${!cores[@]}"; do start "$node" "${cores[$node]}"; done
until_ready
stream
for n in 1 2 3; do
    echo -n "$(busy_ms ledger-$n) ms $(awk '/RssAnon/ { print int($2 / 1024) }' "/proc/${pids[ledger-$n]}/status") MiB; "
done
echo
[ "$("$rootbook" status -c "$cluster" --json | jq .stored)" != null ] || exit 0
python3 "$(dirname "$0")/watch_store.py" $((seconds + 5)) \
    "${pids[ledger-1]}:8001" "${pids[ledger-2]}:8002" "${pids[ledger-3]}:8003" &
stream
wait $!
