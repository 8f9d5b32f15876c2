# Shared by the scripts beside it: a cluster on this machine, each node on chosen cores.
#
# It runs in a network namespace of its own, so it needs root. Nodes are on an address that is not
# loopback's, which gives the proof servers TLS, and sockets have the congestion control that most
# systems come with.

if [ -z "${RIG_IS_ALONE:-}" ]; then
    RIG_IS_ALONE=1 exec unshare --net "$0" "$@"
fi
set -eu
rootbook=$(realpath "$1")
shift

host=10.8.0.1
ip link set lo up
ip address add $host/32 dev lo
ip route replace local $host dev lo table local congctl "${CONGESTION:-cubic}"
sysctl -q net.ipv4.tcp_tw_reuse=1 net.ipv4.ip_local_port_range="10000 65000"

scratch=$(mktemp -d)
cluster=$scratch/cluster
declare -A pids
trap 'exec 2>/dev/null; kill -KILL "${pids[@]}" || true; wait; rm -r "$scratch"' EXIT

# found [flags of `bench init`]
found() {
    "$rootbook" bench init "$cluster" --entries "${ENTRIES:-20000000}" --hosts $host \
        --base-port 7000 "$@" >/dev/null
}

# start NODE CORES [a command to run it under]: the node takes those cores to be its machine's.
start() {
    sed -i 's/^share = .*/share = 1.0/' "$cluster/$1/node.toml"
    start_sharing "$@"
}

# The same, for a node that takes only the share of its cores that `bench init` gave it.
start_sharing() {
    taskset -c "$2" "${@:3}" "$rootbook" node "$cluster/$1" 2>>"$scratch/$1.log" &
    pids[$1]=$!
}

# start_minio CORES: runs $MINIO with one bucket, named `bucket`, and exports the way to it.
start_minio() {
    export AWS_ACCESS_KEY_ID=madeupkey AWS_SECRET_ACCESS_KEY=madeupsecret1234 AWS_ALLOW_HTTP=true
    mkdir -p "$scratch/minio/bucket"
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
        MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
        taskset -c "$1" "$MINIO" server --address :9000 --certs-dir "$scratch/certs" \
        "$scratch/minio" &>>"$scratch/minio.log" &
    pids[minio]=$!
    export AWS_ENDPOINT=http://127.0.0.1:9000
}

# stop NODE [SIGNAL]
stop() {
    kill "-${2:-TERM}" "${pids[$1]}"
    wait "${pids[$1]}" 2>/dev/null || true
    unset "pids[$1]"
}

# nodes_where CONDITION: the names of the nodes whose status meets a condition in jq.
nodes_where() {
    "$rootbook" status -c "$cluster" --json | jq -r ".nodes[] | select($1) | .name"
}

# until_ready [NODE]: waits for one node, or for all.
until_ready() {
    local deadline=$((SECONDS + 900))
    while [ -n "$(nodes_where ".state != \"ready\" and (.name | test(\"^${1:-.*}$\"))")" ]; do
        [ $SECONDS -lt $deadline ] || { tail -n 3 "$scratch"/*.log; exit 1; }
        sleep 0.2
    done
}

# load CORES [flags of `bench cluster`]
load() {
    taskset -c "$1" "$rootbook" bench cluster -c "$cluster" "${@:2}"
}

# The processor time that a node has used, in milliseconds.
busy_ms() {
    awk -v tick="$(getconf CLK_TCK)" '{ print ($14 + $15) * 1000 / tick }' "/proc/${pids[$1]}/stat"
}

# brief: a line of the figures that matter, from the JSON report on standard input.
brief() {
    jq -r 'def times(of): [.[of + "_p50_ms", of + "_p99_ms", of + "_max_ms"] // 0]
            | map(. * 10 | round / 10) | join("/");
        "root \(times("published")) cosigned \(times("cosigned"))"
        + " last \(times("all_auditors")) proof \(times("proof"))"
        + " late \(.late_roots) backlog \(.backlog_max) stale \(.stale_proofs)"
        + " failed \(.failed_proofs) wrong \(.wrong)"'
}
