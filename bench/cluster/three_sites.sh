#!/bin/bash
# Three sites on this machine, 12, 20 and 30 ms apart, with the exchange in a and the first leader in c.
#
#   three_sites.sh calm|lose|cold [SITE] [flags of `bench cluster`]
#
# `lose` freezes SITE under load. `cold` also kills every other node then, and starts those again.
# The anchor is an etcd with a member in each site. With ANCHOR=bucket it is the store, which is near
# to all. It needs root, etcd, MinIO in ROOTBOOK_S3_SERVER, and `rootbook` in PATH. OUT gets the logs.
set -euo pipefail
[[ ${IS_APART:-} ]] || IS_APART=1 exec unshare --net --pid --mount-proc --fork --kill-child "$0" "$@"

mode=$1
shift
if [[ $mode != calm ]]; then
    lost=$1
    shift
fi
here=$(dirname "$(realpath "$0")")
mkdir "${OUT:?}"
cd "$OUT"
export AWS_ACCESS_KEY_ID=rootbook AWS_SECRET_ACCESS_KEY=rootbook AWS_REGION=us-east-1
export AWS_ENDPOINT=http://127.0.0.1:16900 AWS_ALLOW_HTTP=true

ip link set lo up
for ms in 12 20 30; do
    python3 "$here/far_link.py" $ms 10000 $ms &
done
printf '127.0.0.1 site-a\n10.9.12.2 site-b\n10.9.20.2 site-c\n' >a.hosts
printf '10.9.12.2 site-a\n127.0.0.1 site-b\n10.9.30.2 site-c\n' >b.hosts
printf '10.9.20.2 site-a\n10.9.30.2 site-b\n127.0.0.1 site-c\n' >c.hosts

# A process is in a site by what the others' names mean to it. Call this in a subshell.
become() {
    # shellcheck disable=SC2016
    exec unshare --mount sh -c 'mount --bind "$0.hosts" /etc/hosts && exec "$@"' "$@"
}
site_of() { sed -n 's/^host = "site-\(.\)"/\1/p' "c/$1/node.toml"; }
status() { (become a rootbook status -c c); }
leader() { status | sed -n 's/.*ready, \(ledger-.\) leads$/\1/p'; }
await() { until "$@" &>/dev/null; do sleep 0.2; done; }
is_well() { [[ $(status) =~ 17\ of\ 17\ nodes\ ready,\ ledger ]]; }
declare -A pids etcd_pids
start() {
    become "$(site_of "$1")" rootbook node "c/$1" 2>>"$1.log" &
    pids[$1]=$!
}

mkdir -p minio/books
MINIO_ROOT_USER=rootbook MINIO_ROOT_PASSWORD=rootbook MINIO_UPDATE=off MINIO_BROWSER=off \
    "$ROOTBOOK_S3_SERVER" server minio --address 127.0.0.1:16900 &>minio.log &
await curl -f $AWS_ENDPOINT/minio/health/cluster
places=(--store s3://books/ledger)
if [[ ${ANCHOR:-etcd} == etcd ]]; then
    for site in a b c; do
        become $site etcd --name $site --data-dir etcd-$site \
            --heartbeat-interval 30 --election-timeout "${ETCD_ELECTION_MS:-300}" \
            --listen-peer-urls http://0.0.0.0:$((16800 + 16#$site)) \
            --listen-client-urls http://0.0.0.0:$((16700 + 16#$site)) \
            --initial-advertise-peer-urls http://site-$site:$((16800 + 16#$site)) \
            --advertise-client-urls http://site-$site:$((16700 + 16#$site)) \
            --initial-cluster a=http://site-a:16810,b=http://site-b:16811,c=http://site-c:16812 \
            &>etcd-$site.log &
        etcd_pids[$site]=$!
    done
    members=site-a:16710,site-b:16711,site-c:16712
    ask_etcd() { (become a etcdctl --endpoints $members "$@"); }
    await ask_etcd endpoint health
    ask_etcd move-leader "$(ask_etcd member list | awk -F', ' '$3 == "a" { print $1 }')"
    places+=(--anchor "etcd://$members/ledger")
fi

hosts=ledger=site-a@a,ledger=site-a,ledger=site-b@b,ledger=site-b,ledger=site-c@c,site-a,site-b,site-c
(become a rootbook bench init c --entries "${ENTRIES:-1000000}" --ledgers 5 --provers 3 --relays 3 \
    --auditors 6 --base-port 16000 --hosts $hosts "${places[@]}")
for file in c/*/node.toml; do start "$(basename "$(dirname "$file")")"; done
await is_well
# A leader that stops hands over to the next by name.
while first=$(leader) && [[ $first != ledger-5 ]]; do
    kill "${pids[$first]}"
    wait "${pids[$first]}"
    start "$first"
    await is_well
done

become a rootbook bench cluster -c c --streamed --timeline timeline.jsonl "$@" 2>bench.log &
load=$!
if [[ $mode != calm ]]; then
    sleep 25
    echo "site $lost is lost at $(date -u +%T.%3N), while $(leader) leads"
    frozen=(${etcd_pids[$lost]:+"${etcd_pids[$lost]}"})
    left=()
    for node in "${!pids[@]}"; do
        if [[ $(site_of "$node") == "$lost" ]]; then frozen+=("${pids[$node]}"); else left+=("$node"); fi
    done
    kill -STOP "${frozen[@]}"
    if [[ $mode == cold ]]; then
        for node in "${left[@]}"; do kill -KILL "${pids[$node]}"; done
        for node in "${left[@]}"; do wait "${pids[$node]}" 2>/dev/null || start "$node"; done
    fi
fi
trap status EXIT
wait $load
