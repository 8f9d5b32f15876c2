#!/bin/bash
# Proof servers on a machine of 32 cores, while batches close.
#
#   bench/cluster/proofs.sh target/release/rootbook [LOAD...]
#
# Each LOAD is one generator's flags, and runs for SECONDS_EACH with skewed keys. One that begins with
# `bare` goes to `bench bare`, on the first server's cores and with the answer size of the load before.
# One that begins with `tokens` runs while links expire.
#
#   SERVERS    each proof server's cores, below USERS: "0-7", or "0-1 2-3 4-5 6-7"
#   RANGES     how many key ranges they share out
#   AUDITORS   how many there are
#   OTHERS     the cores of the ledger nodes, the relay, the auditors and the generator of batches
#   USERS      the cores of the generator of proofs
#   GENERATOR  another build to ask with, and for `bench bare`
. "$(dirname "$0")/rig.sh"

seconds=${SECONDS_EACH:-8} others=${OTHERS:-8-15} users=${USERS:-16-31}
read -ra servers <<<"${SERVERS:-0-7}"
flat_out="--flat-out --connections 2400"
[ $# -gt 0 ] || set -- "--proof-rate 20000" "$flat_out" "bare $flat_out"

found --provers ${#servers[@]} --prover-ranges "${RANGES:-1}" --relays 1 --auditors "${AUDITORS:-1}"
for n in "${!servers[@]}"; do start prover-$((n + 1)) "${servers[n]}"; done
for node in "$cluster"/{ledger,relay,auditor}-*; do start_sharing "${node##*/}" "$others"; done
until_ready

generator=$(realpath "${GENERATOR:-$rootbook}")
ulimit -n "$(ulimit -Hn)"
batches() { load "$others" --traffic skewed --proof-rate 0 --skip-final-root --json "$@" 2>/dev/null; }
# A full window, and the first folds, come before anything is timed.
batches --seconds 10 --interval-ms 100 >/dev/null
sleep 3

# start_bare: as many bytes an answer as the last load had.
start_bare() {
    local bytes calls=1 node=$cluster/prover-1
    [[ $flags != *--whole-checks* ]] || calls=2
    bytes=$(jq ".answer_bytes / .proofs / $calls | round" "$scratch/proofs")
    taskset -c "${servers[0]}" "$generator" bench bare --listen $host:6999 --answer-bytes $bytes \
        --certificate "$node/public-cert.pem" --key "$node/public-key.pem" 2>>"$scratch/bare.log" &
    pids[bare]=$!
}

all_busy_ms() {
    local node sum=0
    for node in "${timed[@]}"; do sum=$((sum + $(busy_ms "$node"))); done
    echo $sum
}

for name in "$@"; do
    flags=${name#tokens}
    if [[ $name == tokens* ]]; then "$rootbook" links -c "$cluster" --last 1hour >/dev/null; fi
    mapfile -t timed < <(seq -f prover-%g ${#servers[@]})
    if [[ $name == bare* ]]; then
        flags="--bare https://$host:6999${name#bare}" timed=(bare)
        start_bare
    fi
    # A generator makes every batch so far again, and then takes half a millisecond for each connection.
    [[ $flags =~ --connections\ ([0-9]+) ]] && each=${BASH_REMATCH[1]} || each=256
    begin=$(($(date +%s) + 6 + each * ${#servers[@]} / 2000))
    batches --seconds "$seconds" --start-at $begin >"$scratch/batches" &
    submitter=$!
    rootbook=$generator load "$users" --proofs-only --traffic skewed --seconds "$seconds" --start-at $begin --json \
        $flags 2>"$scratch/asker.log" >"$scratch/proofs" &
    asker=$!
    sleep "$(date +%s.%N | awk -v begin=$begin '{ print begin - $1 }')"
    before=$(all_busy_ms)
    sleep "$seconds"
    busy=$(($(all_busy_ms) - before))
    wait $submitter
    wait $asker || tail -n 3 "$scratch/asker.log"
    [[ $name != bare* ]] || stop bare
    jq -rs --arg name "$name" --argjson busy $busy --argjson seconds "$seconds" 'def times(of):
            [.[of + "_p50_ms", of + "_p99_ms", of + "_max_ms"]] | map(. * 10 | round / 10) | join("/");
        (.[0] | "\($name): \(.proofs_a_second)/s \($busy / $seconds / 10 | round / 100) cores"
            + " \($busy * 10000 / ([.proofs, 1] | max) | round / 10) us proof \(times("proof"))"
            + " stale \(.stale_proofs) refused \(.refusals)"
            + " failed \(.failed_proofs + .errors) wrong \(.wrong)")
        + (.[1] | " root \(times("published")) cosigned \(times("cosigned"))")' \
        "$scratch/proofs" "$scratch/batches"
    if [[ $name == tokens* ]]; then "$rootbook" links -c "$cluster" --last forever --revive-ended >/dev/null; fi
done
