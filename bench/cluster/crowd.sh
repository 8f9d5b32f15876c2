#!/bin/bash
# Users' whole checks on one proof server: the most that it answers, and what a surge does to it.
#
#   bench/cluster/crowd.sh target/release/rootbook [FLAGS of every load]
#
# Give `--two-calls` for a build that has no `POST /v1/checks`.
#
#   SERVER     the proof server's cores
#   OTHERS     the cores of the ledger nodes, the relay, the auditors and the generator of batches
#   USERS      the cores of the generator of checks
#   GENERATOR  another build to ask with
#   AUDITORS   how many there are
#   PEAK       checks a second before and after the surge, which has five times as many
#   LOADS      some of: library two-calls page lingering surge
. "$(dirname "$0")/rig.sh"

others=${OTHERS:-2-15} users=${USERS:-16-31} peak=${PEAK:-2500} flags=("$@")
generator=$(realpath "${GENERATOR:-$rootbook}")
ulimit -n "$(ulimit -Hn)"
ENTRIES=${ENTRIES:-2000000} found --provers 1 --relays 1 --auditors "${AUDITORS:-30}"

# Browsers take no Ed25519 certificate.
key=(-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes)
openssl req -x509 "${key[@]}" -subj /CN=ca -keyout "$scratch/ca-key.pem" -out "$scratch/ca.pem" 2>/dev/null
openssl req -x509 "${key[@]}" -subj /CN=prover -CA "$scratch/ca.pem" -CAkey "$scratch/ca-key.pem" \
    -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:$host \
    -keyout "$cluster/prover-1/public-key.pem" -out "$cluster/prover-1/public-cert.pem" 2>/dev/null
sed -i "s|^public_authority = .*|public_authority = \"$scratch/ca.pem\"|" "$cluster/exchange/exchange.toml"

start prover-1 "${SERVER:-0-1}"
for node in "$cluster"/{ledger,relay,auditor}-*; do start_sharing "${node##*/}" "$others"; done
until_ready
batches() { load "$others" --traffic skewed --changes 2000 --proof-rate 0 --skip-final-root "$@" >/dev/null 2>&1; }
batches --seconds 3 --interval-ms 25

# ask NAME SECONDS FLAGS...
ask() {
    local begin=$(($(date +%s) + 4)) submitter asker before busy
    batches --seconds "$2" --start-at $begin &
    submitter=$!
    rootbook=$generator load "$users" --proofs-only --whole-checks --traffic skewed --seconds "$2" --start-at $begin \
        --json --timeline "$scratch/$1" "${flags[@]}" "${@:3}" 2>"$scratch/asker.log" >"$scratch/report" &
    asker=$!
    sleep "$(date +%s.%N | awk -v begin=$begin '{ print begin - $1 }')"
    before=$(busy_ms prover-1)
    wait $asker || tail -n 3 "$scratch/asker.log"
    busy=$(($(busy_ms prover-1) - before))
    wait $submitter
    jq -r --arg name "$1" --argjson busy $busy '([.proofs, 1] | max) as $n
        | "\($name): \(.proofs_a_second)/s \($busy * 1000 / $n | round) us \(.round_trips * 10 / $n | round / 10) trips"
        + " \(.answer_bytes / $n / 100 | round / 10) kB p50 \(.served_p50_ms // 0 | round)"
        + " slow \(.slow_users_served)/\(.slow_users) stale \(.stale_proofs) failed \(.failed_proofs) wrong \(.wrong)"' \
        "$scratch/report"
}

far=(--old-roots 0 --distance-ms 100 --slow-users 10)
for name in ${LOADS:-library page surge lingering}; do
    case $name in
    library) ask library 5 --flat-out --connections 200 ;;
    two-calls) ask two-calls 5 --two-calls --flat-out --connections 200 ;;
    page) ask page 5 --page --flat-out --connections 200 ;;
    lingering) ask lingering 9 --page --linger 30 "${far[@]}" --proof-rate $((peak * 2 / 5)) ;;
    surge)
        ask surge 15 "${far[@]}" --proof-rate "$peak" --surge 5
        jq -rs '"  served/failed/p50 by second: "
            + (map("\(.proofs)/\(.failed_proofs)/\(.served_p50_ms // 0 | round)") | join(" "))' "$scratch/surge"
        ;;
    esac
done
