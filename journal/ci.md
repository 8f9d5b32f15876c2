# A quicker `scripts/test`

A run in a fresh clone took 19 to 27 minutes on 32 cores. The aim is 12, with no test dropped or retried.
At `3f94a546` it took 645 s in a fresh clone on 32 quiet cores, with the downloaded packages cached.

Every figure here is from one run on 32 shared cores, at load averages of 100 to 400. CPU seconds mean something, and wall times little. **The aim has not been checked on a quiet machine.**

## What changed

| Waste | Change | Gain by itself |
|---|---|---|
| 45 scripts of open bugs ran last and alone, and no verdict could fail the run. | Only their list is checked. | Not measured |
| `cargo test` ran the binaries in turn, each waiting for its slowest test. | nextest, slowest first | 10,700 s of tests took 609 s on 24 threads, with one test running on alone for the last two minutes. |
| That test, which kills a restore at each rename, took 377 s. | One test for each of its two sources, started first | Both took under 200 s. |
| The six client suites took turns, because each reinstalled packages that others used. | `scripts/install`, with locks and stamps | 337 s for parts whose times add up to 1,008 s |
| Python's tests mostly wait. | Four workers | 333 s to 172 s |
| The fuzzer and the outside check were workspaces of their own. The fuzzer compiled the product again at level 3. | They are members, but not default ones. | Not measured. Clippy on the outside check alone took 170 CPU seconds from nothing. |
| `cargo test -p rootbook-ledger`, for split nodes, chose other features and compiled again. | It filters the workspace's build. | It now compiles nothing. |
| Line tables and incremental data | Off | With the two rows above, the tests' build went from 16 GB to 1.5 GB. |
| Clippy optimised build scripts and macros. | Level 0 | Not measured apart. `syn` and `serde_derive` alone take 73 CPU seconds at level 3, and 16 at level 0. |
| A formatting slip showed only when every build had ended. | Formatting, imports and lists come first. | Rust's is checked before any client's packages are installed. |

Ports had to come first. `own_ports` counted within a process, and nextest gives each test its own. A lease is now a lock on a folder under `/tmp`, which the kernel frees however the test ends.

## Where the time goes now

| Part | CPU seconds |
|---|--:|
| Building the tests | 2,830 |
| Building the simulator | 1,710 |
| Lint | 830 |
| Building 0.3.0 | 310 |
| Rust's tests, and those on split nodes | 2,770 and 200 |
| Simulation | 1,890 |
| The six client suites, without servers that outlive their parents | 870 |

That is about three minutes of 32 cores for compiling, and three for testing. On 2 cores it would be about 95 minutes, less whatever the load added to these figures.

**The disk may be the next limit.** Each ledger node fills its log files of 32 MiB with zeros, and four small tests wrote 483 MB. With `TMPDIR=/dev/shm` they wrote nothing, and took 6.4 s for 9.7. That is not the default, since the tests would then never meet a real file system.

## The simulator's last jobs

By 0.4.0 a run took 18.4 minutes on a quiet machine: about 8.5 to compile and 10 to test, with the simulator ending last. It has half the cores, to spare the tests that have time limits, and it kept to that after they had ended.
It now takes every core from the first job that starts after them, and the jobs with few seeds go first. No seed is dropped. The switch was tried with a stand-in for the simulator, and **its gain has not been measured.**

## After a one-line edit

Each row is one run of `cargo build --workspace --locked --bin rootbook` at `f61e0ef7`, after one string was changed, on 24 cores of a machine at load averages of 170 to 210.
The build was incremental and of the `dev` profile, but with less optimisation than that has: no LTO within a crate, and level 0 for `rootbook` and the crates for administration, Kafka and the exchange. So a plain `cargo build` may take longer. No test binary was built.

| The edit is in | Crates compiled | Seconds | CPU seconds |
|---|--:|--:|--:|
| Nothing | 0 | Under 1 | Under 1 |
| `rootbook` | 1 | 9 | 8 |
| `ledger` | 9 | 25 | 30 |
| `protocol` | 28 | 42 | 63 |

The first build of that folder, with its dependencies compiled but 25 of the workspace's crates to do, took 304 s and 998 CPU seconds at a load of over 300.

## Not done

- **Merging `bench`.** It turns on `serde_json`'s `preserve_order`, which would reach the command under test.
- **Sharing the simulator's build.** It needs `--cfg tokio_unstable`, which rebuilds every crate.
- **Testing while compiling.** Tests have time limits, and compilers take every core.

## Failures on the way

| Test | Cause | Change |
|---|---|---|
| Three process tests | Their ports were taken. Another checkout, without leases, was running tests in the same range. | None |
| The outside check | It falsified the last roster in the record, which may be a new worker's first. That breaks no rule. | It falsifies one whose node has held two before. |
| The PostgreSQL recipe | It waited for a subshell and not for `up`, and removed the folder under running nodes. | The job is `up` itself. |
| `crash` | On a saturated disk, roots took over 20 s, and auditors fell 181 batches behind, past the window. | It runs last and alone among Rust's tests. Under `cargo test` it had run alone too. |
| TypeScript's `delivers every cosignature…` | It timed out before batch 120, on the same saturated disk. | None |
| The outside check, once more | **Not known.** The disk was saturated, and the run was interrupted before nextest printed its failures. | Failures now print as they come. |
