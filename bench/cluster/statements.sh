#!/bin/bash
# Month end: `statement --accounts` for a whole ledger, from its store, with the nodes stopped.
# The command verifies each statement that it makes.
#
#   bench/cluster/statements.sh target/release/rootbook [FLAGS of `statement`]
#
#   ACCOUNTS  how many get one [default: all]
#   BATCHES   in the period, each of 50,000 changes
#   OUT       `-` to count the bytes and discard them, or `folder`
. "$(dirname "$0")/rig.sh"

cores=$(taskset -cp $$ | sed 's/.*: //') batches=${BATCHES:-200} entries=${ENTRIES:-20000000}
accounts=${ACCOUNTS:-$((entries * 2 / 15))}

found --ledgers 1 --provers 1 --relays 1 --auditors 1
for node in ledger-1 prover-1 relay-1 auditor-1; do start_sharing "$node" "$cores"; done
until_ready
load "$cores" --seconds $((batches / 10)) --interval-ms 100 --traffic skewed --proof-rate 0 --skip-final-root &>/dev/null
# It returns once the store has the batch and its cosignatures, which come with the next batches'.
load "$cores" --seconds 4 --interval-ms 20 --changes 1 --proof-rate 0 --skip-final-root &>/dev/null
until "$rootbook" statement -c "$cluster" --offline nobody BTC --from-batch 0 --to-batch "$batches" &>/dev/null; do sleep 2; done
for node in "${!pids[@]}"; do stop "$node" KILL; done

{ echo account; seq 10000000 $((10000000 + accounts - 1)); } >"$scratch/accounts.csv"
make() {
    "$rootbook" statement -c "$cluster" --offline --accounts "$scratch/accounts.csv" \
        --from-batch 0 --to-batch "$batches" "$@"
}
TIMEFORMAT="$accounts accounts of $entries entries, $batches batches: %0R s, CPU %0U + %0S s"
if [ "${OUT:--}" = - ]; then
    time make --out - "$@" | wc -lc
else
    time make --out "$scratch/statements" "$@"
    du -sm "$scratch/statements" | cut -f1
fi
