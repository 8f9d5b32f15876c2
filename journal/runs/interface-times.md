# Interface times

Each command and endpoint, on a small and a large input. [Performance](cluster.md) has the cluster under its full load.

Each size was run once, with a release build on 16 cores of a 32-core AMD EPYC virtual machine. The
cluster ran on the same cores. **The machine was shared**: its other 16 cores were overloaded, and used the same memory
and disk. Of three runs of the first table, a row's slowest median was often 1.5 to 2 times its fastest.

## What to choose

- **Many assets: ask once.** For 100 assets, one proof is 39% smaller than 100 proofs, and a joint receipt is a
  tenth of 100 receipts, because each of those repeats the header and its cosignatures. Requests in turn also
  wait for a freshness round each. A larger ledger has deeper walks, of which a smaller part is shared.
- **JSON or binary.** JSON doubles the bytes, and takes 1.3 to 2.4 times the caller's CPU.
- **A batch every 500 ms: keep a `Submitter`.** The command pays for a process and TLS handshakes each time.

## Submitting and proving

```sh
TMPDIR=/dev/shm bench/interfaces/run --entries 500000
```

The cluster is `init`'s default (3 ledger nodes, 2 proof servers, 4 relays, 30 auditors), with its files in memory. All
39 nodes share those 16 cores, and the auditors replay each batch as the next is submitted.

CPU is the caller's alone, user and system, and includes checking every answer. Figures are medians of 3 to 51
runs. Commands start a process and connect each time; the Rust and HTTP cases use warm connections. Rust `submit` is
`POST /v1/submit` with its ticket, and HTTP is `POST /v1/proofs`. Bytes are the file, the rows sent, the answer's body,
or the receipt as JSON.

| Case | CPU ms | Wall ms | Best wall ms | Bytes |
|---|--:|--:|--:|--:|
| `--version` | 5.1 | 5.6 | 4.6 | |
| `init`, 1,000 entries | 328 | 74.9 | 61.5 | 14,912 |
| `init`, 500,000 entries | 803 | 148 | 130 | 8,829,592 |
| `status` | 19.6 | 20.3 | 14.1 | |
| `prove`, 1 asset | 9.5 | 11.1 | 10.3 | 11,685 |
| `verify`, 1 asset | 7.6 | 8.2 | 7.6 | |
| `prove`, 100 assets | 10.7 | 14.0 | 10.8 | 115,623 |
| `verify`, 100 assets | 7.6 | 8.0 | 7.2 | |
| `prove`, 1,000 assets | 26.9 | 38.6 | 28.7 | 826,847 |
| `verify`, 1,000 assets | 17.4 | 18.0 | 14.3 | |
| `submit`, 1 row of CSV | 10.8 | 15.1 | 12.7 | 31 |
| `submit`, 50,000 rows of CSV | 54.9 | 199 | 86.2 | 833,133 |
| `submit`, 100,000 rows of CSV | 113 | 332 | 221 | 1,677,463 |
| Rust `submit`, 1 row | 0.57 | 6.2 | 4.0 | 49 |
| Rust `submit`, 50,000 rows | 2.7 | 87.9 | 69.4 | 592,423 |
| HTTP binary, 1 tag | 0.05 | 0.37 | 0.20 | 818 |
| HTTP JSON, 1 tag | 0.07 | 0.54 | 0.28 | 1,628 |
| Rust `prove_all`, 1 asset | 1.9 | 2.8 | 2.0 | 8,649 |
| HTTP binary, 10 tags in one proof | 0.15 | 0.70 | 0.44 | 6,062 |
| HTTP binary, 10 tags one by one | 0.78 | 4.5 | 4.2 | 7,926 |
| HTTP JSON, 10 tags in one proof | 0.20 | 0.60 | 0.43 | 11,882 |
| Rust `prove_all`, 10 assets | 2.1 | 2.9 | 2.6 | 21,633 |
| Rust `prove`, 10 times | 23.5 | 32.3 | 30.5 | 110,852 |
| HTTP binary, 100 tags in one proof | 0.59 | 2.7 | 2.0 | 49,072 |
| HTTP binary, 100 tags one by one | 10.4 | 65.5 | 58.3 | 80,184 |
| HTTP JSON, 100 tags in one proof | 1.4 | 4.3 | 3.5 | 95,562 |
| Rust `prove_all`, 100 assets | 3.6 | 6.4 | 5.9 | 115,623 |
| Rust `prove`, 100 times | 257 | 377 | 373 | 1,165,358 |
| HTTP binary, 1,000 tags in one proof | 3.6 | 15.8 | 13.2 | 370,484 |
| HTTP binary, 1,000 tags one by one | 80.2 | 498 | 492 | 796,624 |
| HTTP JSON, 1,000 tags in one proof | 7.2 | 18.9 | 16.5 | 714,986 |
| Rust `prove_all`, 1,000 assets | 7.7 | 16.7 | 15.4 | 826,847 |

## The user's page

`npm run bench:page` in `clients/typescript` times a pasted link until its verdict, in a fresh tab of Chromium 156,
on 500,000 entries with 30 auditors. CPU is the tab's process. Figures are medians of 7 runs.

| Assets | CPU ms | Wall ms | Best wall ms |
|--:|--:|--:|--:|
| 1 | 90 | 59 | 50 |
| 10 | 90 | 60 | 55 |
| 1,000 | 490 | 348 | 251 |

## The exchange's commands

```sh
bench/exchange/times.py
```

The ledger has 5,000,000 entries, on 3 ledger nodes, a proof server and a relay, with real syncs to one disk. CPU is the
command's alone. Figures are the median of 3 runs (21 for `follow`), or one run for `drain` and the last two rows.

| Case | CPU ms | Wall ms | Peak MiB |
|---|--:|--:|--:|
| `link`, 1 account | 6 | 7 | 21 |
| `key`, 1,000,000 accounts | 31,712 | 3,192 | 137 |
| `link`, 1,000,000 accounts | 32,827 | 3,335 | 171 |
| `spool add`, 1 row | 42 | 44 | 21 |
| `spool add`, 50,000 rows | 25 | 29 | 32 |
| `spool drain`, 1,000 batches of 1 row | 1,406 | 2,772 | 38 |
| `spool drain`, 40 batches of 50,000 rows | 766 | 2,426 | 69 |
| `spool follow`, 1 row, spooled to saved | | 15 | |
| `reconcile`, agreeing | 4,192 | 391 | 546 |
| `reconcile`, 1 wrong | 5,043 | 928 | 510 |
| `reconcile`, the last entry left out | 6,046 | 1,363 | 588 |
| `reconcile`, all wrong | 15,325 | 5,620 | 887 |
| `reconcile`, against a batch that is 2,000,000 changes later | 10,077 | 3,111 | 897 |

## Python

`clients/python/benchmark_exchange.py DIR`, on a running cluster with 3 ledger nodes, 1 proof server, 1 relay and 3 auditors,
and CPython 3.11. Figures are medians of 5 to 101 runs, on a busy machine. CPU is the caller's. A submit includes syncing `exchange/seen`.

| Case | CPU ms | Wall ms |
|---|--:|--:|
| `submit`, 1 row | 5.1 | 10 |
| `submit`, 50,000 rows | 13 | 70 |
| An open batch of 50,000 rows over half a second: CPU with the adding, and the wait for `close` | 220 | 17 |
| Adding 50,000 rows, with amounts as `Decimal` | 101 | 101 |
| Adding 50,000 rows, with amounts as text | 105 | 106 |
| 10,000 keys | 307 | 307 |
| 10,000 links | 341 | 341 |

## Past batches

```sh
bench/history/run 1000 10 && bench/history/run 20000000 50000
```

The two ran side by side, each with one ledger node, one proof server and a warm page cache. Times are wall seconds for
one run of the whole command. The proofs are of absences.

| Case | 1,000 entries | 20 million |
|---|--:|--:|
| `pin`, until it is on disk, at the default pace | 0.90 | 18.2 |
| `pins` | 0.026 | 0.019 |
| `prove` at a pinned batch, 1 asset | 0.010 | 0.007 |
| `prove` at a pinned batch, 1,000 assets | 0.028 | 0.073 |
| `prove` at the newest batch, 1,000 assets | 0.015 | 0.027 |
| `rebuild` of a pinned batch | 0.059 | 1.1 |
| The same with `--out -` | 0.050 | 2.1 |
| `rebuild`, 100 batches after a pin (10 and 50,000 changes each) | 0.13 | 2.3 |
| `totals` at a pinned batch | 0.042 | 1.1 |

The large pin took 1.04 GB of disk. The proof server's anonymous memory went from 1,006 MiB to 1,018 MiB.

## Disputes

```sh
bench/interfaces/others --only disputes 1000:10 20000000:50000 20000000:1000000
```

An open auditor's evidence about one slice of 64, in which the ledger changed an entry that the batch does not touch. That
entry is near the end of the dumps. Figures are wall ms, the median of 3 to 11 runs. A post is to a relay, and includes its sync.

| Entries, and changes in the batch | 1,000 and 10 | 20 million and 50,000 | 20 million and a million |
|---|--:|--:|--:|
| Bytes of evidence | 18,369 | 355,221 | 4,635,971 |
| `explain` | 6.3 | 12 | 123 |
| `explain --tree`, a piece | 10 | 203 | 487 |
| `explain --tree`, a dump | 21 | 618 | 894 |
| `explain --tree --before`, dumps | 24 | 1,267 | 1,222 |
| `POST /v1/evidence` | 2.8 | 6.4 | 15 |
| `GET /v1/evidence` | 0.51 | 1.0 | 0.42 |
| `GET /v1/evidence/NAME` | 0.56 | 2.0 | 7.2 |

## Other commands

```sh
bench/interfaces/others --only everyday 1000:10 5000000:50000
```

The cluster has a ledger node, a proof server, a relay and 3 auditors, with real syncs. *Small* is 1,000 entries and 20
batches of 10 changes; *large* is 5,000,000 entries and 20 batches of 50,000. Figures are wall ms: one run, or the median
of 3 to 5 for `root`, `outcome`, `status`, `key`, `verify`, `heads` and `compare`. `auditor revoke` waits a second for the hubs to reload.

| Command | Small | Large |
|---|--:|--:|
| `init --no-data` | 34 | 326 |
| `genesis` | 46 | 380 |
| `up`, the first, until `ready` | 424 | 1,457 |
| `root` | 13 | 282 |
| `monitor`, until `ready` | 7.2 | 17 |
| `outcome` | 13 | 11 |
| `status` | 11 | 9.4 |
| `key`, 1 account | 6.3 | 6.4 |
| `totals --out`, endorsed | 53 | 538 |
| `verify`, that statement | 6.3 | 7.3 |
| `unpin` | 27 | 20 |
| `auditor heads` | 6.7 | 6.2 |
| `auditor compare` | 8.4 | 6.0 |
| `auditor keygen` | 10 | 9.2 |
| `auditor enrol` | 35 | 27 |
| `auditor revoke` | 1,034 | 1,033 |
| `prover add` | 27 | 29 |
| `prover remove` | 24 | 27 |
| `signing-key add` | 7.0 | 6.5 |
| `signing-key use` | 15 | 9.8 |
| `signing-key retire` | 33 | 32 |
| `up`, from SIGTERM to its exit | 29 | 81 |
| `check`, all 6 nodes | 28 | 80 |
| `up` again, until `ready` | 321 | 1,561 |
| `move` | 56 | 31 |

### Other endpoints

From the same run, as medians of 11 calls on one connection, or of 3 for a stream.

| Port | Endpoint | Small | Large |
|---|---|--:|--:|
| Ledger | `POST /v1/ticket` | 0.52 | 0.38 |
| Ledger | `POST /v1/outcome` | 1.5 | 1.3 |
| Ledger | `POST /v1/signing-key` | 2.0 | 1.6 |
| Ledger | `/v1/seal`, `/v1/status`, `/v1/recent`, `/metrics`: the slowest | 0.52 | 0.19 |
| Relay | `/v1/batches/N` | 0.21 | 0.60 |
| Relay | One slice of a delta, open or blind: the slower | 0.17 | 0.76 |
| Relay | One piece, open or blind: the slower | 0.49 | 7.5 |
| Relay | `/v1/headers`, 21 of them | 0.39 | 0.40 |
| Relay | `/v1/head`, `/v1/handovers`, `/v1/assets/1`, `/v1/reports`, `/v1/recent`: the slowest | 0.25 | 0.39 |
| Relay | `/v1/stream`, to its first frame | 0.33 | 1.2 |
| Relay | `/v1/cosignatures`, to its first frame | 0.27 | 0.27 |
| Relay | `POST /v1/cosignatures`, `POST /v1/reports`: the slower | 0.16 | 0.15 |
| Proof server | `/v1/pins/N`, for other servers | 0.38 | 0.21 |
| Proof server | One slice of that pin | 0.29 | 5.4 |
| Public | `/`, `/v1/roots/latest`, `/v1/roots/1`, `/v1/pins`, `/v1/trust`, `/healthz`, `/readyz`: the slowest | 0.45 | 0.15 |

The ledger nodes' calls to each other, a proof server's to another [range](../../docs/operator.md#key-ranges), and the order that `pin` posts are
timed only as part of those jobs.

Some of the [monitor](../../docs/runbook.md#watch)'s answers grow with the number of nodes. The 39 are the first table's cluster.

| `GET`, in wall ms | Small | Large | 39 nodes |
|---|--:|--:|--:|
| `/` | 0.16 | 0.16 | |
| `/status.json` | 0.18 | 0.13 | 0.27 |
| `/metrics` | 0.20 | 0.14 | 0.35 |
| `/targets` | 0.22 | 0.15 | 0.53 |
| `/nodes/relay-1/metrics` | 0.43 | 0.24 | 0.48 |
| `/nodes/prover-1/readyz` | 1.0 | 0.34 | |

### Backups and rotation

The same sizes, with `--only backups`. A later backup fetches only the new batches, but still builds the whole tree to check them.

| Command | Small | Large |
|---|--:|--:|
| `backup`, the first | 196 | 3,043 |
| `backup`, 20 batches later | 133 | 2,427 |
| `backup --verify` | 95 | 758 |
| `can-stop` | 8.1 | 21 |
| `certificates add` | 29 | 37 |
| `certificates use` | 565 | 378 |
| `certificates retire` | 446 | 557 |
| `node`, a relay, until it answers | 20 | 20 |
| `restore`, 20 batches behind | 2,212 | 5,903 |

### Trying and testing

With `--only trials 1000:10 2000000:50000`. `demo` takes no input, and with `--seconds 1` ran for 7.1 s.

| Command | Small | Large |
|---|--:|--:|
| `bench init --no-data` | 56 | 218 |
| `bench genesis` | 51 | 173 |
| `bench cluster`, with 5 s of load | 5,875 | 7,377 |
| `torture`, with 5 s of load and no faults | 5,821 | 9,398 |
| `torture --check`, that record | 59 | 897 |
| `conform`, the vectors and that many changes | 1,176 | 3,694 |

## Building

`.cargo/config.toml` sets `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, so TLS is seeded by the operating system. Set it in
your own build if you use the client as a library or `cargo install --git`. Without it, each process that uses TLS first spends 30 to
50 ms of CPU gathering entropy from timing jitter: `status` took 62 ms, and a one-row `submit` 42 ms.
