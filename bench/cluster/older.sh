#!/bin/bash
# Builds release 0.3.0 with a later generator, so that its figures too have encoding and `seen` on
# the clock. Its nodes and its libraries are unchanged, and it cannot stream.
#
#   bench/cluster/older.sh FOLDER      # leaves FOLDER/target/release/rootbook
set -eu
release=6940935 generator=ff8d8b8
mkdir "$1"
folder=$(realpath "$1")
cd "$(git rev-parse --show-toplevel)"
git archive $release | tar -xC "$folder"
git archive $generator testing/load | tar -xC "$folder"
cd "$folder"
sed -i '/let mut open = /,/open.close()/c unimplemented!("0.3.0 has no open batches")' testing/load/src/run/handing.rs
cargo build --release -p rootbook
