#!/bin/bash
# Times past portfolios on a MinIO of four, whose servers each have a link of their own. The proof server
# reads first through one of them, and then through a name that leads to all four.
#
#   MINIO=/path/to/minio bench/history/portfolio.sh target/release/rootbook
#
#   SHARE  the ledger, its batches and a portfolio are this many times smaller than 300 million entries,
#          50,000 changes and 200 assets. A cell is as large, and as far from the next that is asked for
#   RATE   of each link, each way
#   CORES  those of the proof server, and of all else
. "$(dirname "$0")/../cluster/rig.sh"

share=${SHARE:-8}
read -r prover others <<<"${CORES:-0-7 8-31}"
servers=(1 2 3 4)
export AWS_ACCESS_KEY_ID=madeupkey AWS_SECRET_ACCESS_KEY=madeupsecret1234 AWS_ALLOW_HTTP=true
export AWS_ENDPOINT=http://10.9.0.1:9000
export MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY
export MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off MINIO_CI_CD=1

# on N COMMAND...: in the network of MinIO's server N. The nodes' is 9.
on() { nsenter -n -t "${pids[network-$1]:-$$}" "${@:2}"; }

ip link add switch type bridge && ip link set switch up
for n in "${servers[@]}"; do
    unshare --net sleep infinity &
    pids[network-$n]=$!
done
sleep 1
for n in "${servers[@]}" 9; do
    ip link add "port$n" mtu 9000 type veth peer name uplink mtu 9000 netns "${pids[network-$n]:-$$}"
    ip link set "port$n" master switch up
    on "$n" sh -c "ip address add 10.9.0.$n/24 dev uplink && ip link set uplink up && ip link set lo up"
done
drives=()
for n in "${servers[@]}"; do drives+=("http://10.9.0.$n:9000$scratch/drive$n"); done
for n in "${servers[@]}"; do
    nsenter -n -t "${pids[network-$n]}" taskset -c "$others" "$MINIO" server --address :9000 \
        --certs-dir "$scratch/certs" "${drives[@]}" &>>"$scratch/minio.log" &
    pids[minio-$n]=$!
done
curl -sf --retry 60 --retry-delay 1 --retry-all-errors -X PUT --aws-sigv4 aws:amz:us-east-1:s3 \
    -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT/books"

ENTRIES=$((300000000 / share)) found --ledgers 1 --provers 1 --relays 0 --auditors 0 --store s3://books/main
start_sharing ledger-1 "$others"
start_sharing prover-1 "$prover"
until_ready
load "$others" --seconds 110 --interval-ms 100 --changes $((50000 / share)) --traffic skewed --proof-rate 0 \
    --skip-final-root &>"$scratch/load.log" || tail -n 3 "$scratch/load.log"
# The keeper makes the last blocks.
sleep 30

for n in "${servers[@]}" 9; do
    shape=(root tbf rate "${RATE:-1200mbit}" burst 1mb latency 20ms)
    tc qdisc add dev "port$n" "${shape[@]}" && on "$n" tc qdisc add dev uplink "${shape[@]}"
done

megabytes_into() { for n; do ip -j -s link show "port$n"; done | jq -s 'map(.[0].stats64.tx.bytes) | add / 1e6 | round'; }

# portfolio BATCH: of an account that holds nothing, since an absence costs what a balance does.
portfolio() {
    local began cpu inside read
    began=$(date +%s%3N) cpu=$(busy_ms prover-1) inside=$(megabytes_into "${servers[@]}") read=$(megabytes_into 9)
    "$rootbook" prove -c "$cluster" --from prover-1 --batch "$1" "nobody-$RANDOM" $(seq -f A%g $((200 / share))) >/dev/null
    echo "  batch $1: $(($(date +%s%3N) - began)) ms, $(($(busy_ms prover-1) - cpu)) ms of CPU," \
        "$(($(megabytes_into 9) - read)) MB read, $(($(megabytes_into "${servers[@]}") - inside)) MB between MinIO's servers"
}

for through in "1" "${servers[*]}" "1" "${servers[*]}"; do
    echo "Through $through:"
    for n in $through; do echo "10.9.0.$n store.test"; done >"$scratch/hosts"
    stop prover-1
    AWS_ENDPOINT=http://store.test:9000 start prover-1 "$prover" \
        unshare --mount sh -c 'mount --bind "$0" /etc/hosts && exec "$@"' "$scratch/hosts"
    until_ready
    for batch in 100 100 100 900 900 900; do portfolio $batch; done
done
