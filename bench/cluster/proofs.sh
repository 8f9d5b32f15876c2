#!/bin/bash
# One proof server of 8 cores, on a machine of 32, while batches close.
#
#   bench/cluster/proofs.sh target/release/rootbook [LOAD...]
#
# Each LOAD is one generator's flags, and runs for SECONDS_EACH. By default they are the peak, the
# most that the server can answer, and more than that. GENERATOR names another build to ask with.
. "$(dirname "$0")/rig.sh"

seconds=${SECONDS_EACH:-8}
[ $# -gt 0 ] || set -- "--proof-rate 20000" "--flat-out --connections 2400" \
    "--flat-out --connections 12000"

found --provers 1 --relays 1 --auditors 1
start prover-1 0-7
for n in 1 2 3; do start ledger-$n $((4 + 4 * n))-$((7 + 4 * n)); done
start relay-1 8-19 chrt --idle 0
start auditor-1 8-19 chrt --idle 0
until_ready

rootbook=$(realpath "${GENERATOR:-$rootbook}")
ulimit -n "$(ulimit -Hn)"
batches() { load 8-19 --proof-rate 0 --skip-final-root --json "$@" 2>/dev/null; }
# A full window, and the first folds, come before anything is timed.
batches --seconds 10 --interval-ms 100 >/dev/null
sleep 5

for flags in "$@"; do
    # Opening connections takes a generator half a millisecond each.
    [[ $flags =~ --connections\ ([0-9]+) ]] && opening=$((BASH_REMATCH[1] / 2000)) || opening=0
    begin=$(($(date +%s) + 4 + opening))
    batches --seconds "$seconds" --start-at $begin >"$scratch/batches" &
    submitter=$!
    load 20-31 --proofs-only --seconds "$seconds" --start-at $begin --json $flags \
        2>/dev/null >"$scratch/proofs" &
    asker=$!
    sleep "$(date +%s.%N | awk -v begin=$begin '{ print begin - $1 }')"
    before=$(busy_ms prover-1)
    sleep "$seconds"
    busy=$(($(busy_ms prover-1) - before))
    wait $submitter $asker
    jq -rs --arg flags "$flags" --argjson busy $busy 'def times(of):
            [.[of + "_p50_ms", of + "_p99_ms", of + "_max_ms"]] | map(. * 10 | round / 10) | join("/");
        (.[0] | "\($flags): \(.proofs_a_second)/s \($busy * 10000 / .proofs | round / 10) us"
            + " proof \(times("proof")) stale \(.stale_proofs) refused \(.refusals)"
            + " failed \(.failed_proofs + .errors) wrong \(.wrong)")
        + (.[1] | " root \(times("published")) cosigned \(times("cosigned"))")' \
        "$scratch/proofs" "$scratch/batches"
done
