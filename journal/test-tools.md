# The test tools: a second binary, one workload, and CI in parts

## Out of the binary that holds the signing key

`rootbook` linked the load generator, `torture` with its failing disk, and the conformance suite. No setting led to
them, but a reviewer of the key's process had to read 10,000 lines to know that. The four commands also had to go on
working from `cargo run --release -- demo`, from `cargo install` and from the Debian package.

| Option | Why not |
|---|---|
| A cargo feature | The default build either has the tools or lacks `demo`, and the benchmark would time another binary than the one shipped |
| A package of its own | `cargo install --path crates/rootbook` and `cargo build -p rootbook` would leave it out |
| Look for it on `PATH` | It could be of another release, or anybody's program |

So `rootbook-tools` is a second `[[bin]]` of the same package, and `rootbook` execs the one in its own folder. The price is
that `cargo tree` still lists the test crates under the package. The compiler links only the crates that a binary names,
and `crates/rootbook/tests/tools.rs` searches the built binary for their symbols. It first shows that the search finds
them in `rootbook-tools`.

`cargo run` builds only the binary that it runs. Under it, `rootbook` asks cargo to build the other with the same profile
and target folder, every time, so it is never stale. `cargo test` sets the same variables, and there a build would replace
binaries under running tests. `CARGO_BIN_EXE_rootbook` tells the two apart.

The benchmark's nodes are `rootbook`. Those of `torture` are `rootbook-tools tortured-node`: the same node on another
disk and clock.

A wrong guess: that moving the crates was enough. `nm` still showed 61 symbols of the tests' failing in-memory disk, which
two commands used as a stand-in for no disk at all. They now use `NoDisk`, and the test looks for that type too.

### What remains in 0.4.0

In a release build of `ebda8326`, `nm` finds no symbol of a crate under `testing/`, or of the failing disk, in `rootbook`. They are out of the program, but not out of its build.
`cargo build` and `cargo install` still compile six of those crates (`load`, `torture`, `conformance`, `checker`, `model` and `workload`), and `conformance` turns on `rootbook-io`'s feature `in-memory` for both programs.
Only a package of its own would end that, at the price in the table: the README's one command would install no `demo`. Two switches for tests stay in the program too, `ROOTBOOK_SHORT_WINDOWS` and `ROOTBOOK_SPANS`.
The second is four rising powers of two, which give the batches in a small block, in a medium block, between snapshots and in a large block. The default is `64,2048,32768,131072`. Set it only for a new ledger that you will throw away, and in every process that reads its store.

## One library for the open bugs

Six folders of `testing/known/` each had a library, with three kinds of cluster between them, in 1,756 lines. One of 360 lines is left, and five scripts were rewritten for it. Running all 32 with their controls found four that had rotted, since CI runs none:

| Script | Fault | Change |
|---|---|---|
| `full-bucket-with-versions` | `init` now tries an object of 64 MiB, which its disk of 12 MiB refused. | The disk shrinks after `init`. |
| `emptied-store-and-disks-at-genesis` | The start now waits for the relay that went back. | It dismisses that relay. |
| `damaged-packed-batch` | One run in three was right. Batch 10 lay at about the refill's first snapshot, and must lie before it. | Batch 2, with which four runs of four failed |
| `slow-anchor` | It wanted 11 batches in 50 s and got 8. Its control's 0.3 s is inside the fault's stated range, and failed. | 5 batches, and 0.1 s |

`outside-auditor-cannot-restart` was right on the new library at first. It needs the default 64 slices, and the library gave 4.

## One workload

The five generators differed for reasons. The benchmark's needs no table, at 300M entries. Those of `torture` must be valid
whichever earlier batches were saved, so that a record can name one by its seed. The simulator wants overdrafts to be
common. One generator with a setting for each would have hidden those reasons, so `testing/workload` has one set of books,
one batch type and one source of random numbers, and a short function for each kind of batch.

The benchmark's rows did not change. The digests in `tests/frozen.rs` were made by the generator as it was before the move,
and after 20 batches from one seed, 0.3.0 and this build reached the same root. The fault tests' seeds now give other rows
than they did, of the same kinds, since they drew on two libraries' generators.

## The benchmark's answers

The benchmark verified proofs with the product's own code. It now calls the checker's rules for proofs, headers, links and
cosignatures. It still judges each answer as it comes, since a run has too many to record. The time to a cosigned proof
still includes the product's check of the signatures, as a user's would, and the checker's comes after the clock stops.

At 20,000 proofs a second the generator used 0.60, 0.54 and 0.51 cores before, and 0.59, 0.45 and 0.58 after. Those were
runs of 8 s in turn, with the same nodes, on a busy machine, so only a large change would have shown.

## CI in parts

`scripts/test` ran everything in turn. With 16 cores or more it now builds and lints side by side, waits, and then runs
four groups of tests side by side. The wait keeps compilers away from tests with time limits, and the simulator gets a
quarter of the cores for the same reason. The client scripts are given the tests' own binary. Before, each ran
`cargo build`, whose features differ from those of `cargo test`.

The fuzzer and the outside check stay workspaces of their own. They already share the target folder, and the fuzzer's
features would reach the product's crates.
