#!/bin/bash
# The main job on a machine of 32 cores, with each node kept to cores of its own.
#
#   bench/cluster/pinned.sh target/release/rootbook --seconds 20 [more flags of `bench cluster`]
#
# LAYOUT says which role gets 8 cores a node. ENTRIES and MAX_ROWS set the size.
. "$(dirname "$0")/rig.sh"

case ${LAYOUT:-ledger} in
    ledger) ledgers=(0-7 8-15 16-23) prover=24-27 rest=28-31 generator=28-31 ;;
    prover) ledgers=(0-3 4-7 8-11) prover=12-19 rest=20-21 generator=22-31 ;;
    even) ledgers=(0-5 6-11 12-17) prover=18-23 rest=24-29 generator=30-31 ;;
esac

found --max-rows "${MAX_ROWS:-100000}" --provers 1 --relays 1 --auditors 1
for n in 1 2 3; do start ledger-$n "${ledgers[n - 1]}"; done
start prover-1 $prover
# These give way to the load generator, whose delays would be charged to the cluster.
start relay-1 $rest chrt --idle 0
start auditor-1 $rest chrt --idle 0
until_ready
load $generator "$@"
