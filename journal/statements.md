# Statements of an account

"Every change to this account last month" had no command, and would have taken days of `prove` calls. The targets were a quarter in 10 s from a store 30 ms away, 40 a second in bulk,
and bounded memory for an account that changes in every batch. Headers, proofs, trust files and rosters could not change.

## Who signs the list

A proof cannot show that no line is missing, so somebody must sign.

| Option | Verdict |
|---|---|
| Nobody, with a warning from `verify` | Anyone could then drop a line and the signature, and get exit code 0. |
| The key that signs headers | Only ledger nodes may hold it, and they must not read quarters for the public. |
| The exchange's TLS key | It submits, and is in no trust file. |
| A new kind of key | Verifiers of 0.3.0 refuse a trust file with a new field. |
| **The certifying key** | It is in the trust file already, can neither submit nor sign a header, and outlives a change of signing key. |
| **A mandate** | The certifying key can certify a false proof key, so a proof server or a support desk should not hold it. A ledger node lets the caller's own key sign lists up to the newest batch. There is no file to hand out. |

The signature covers tags and not the account, so a proof server signs without learning a name.
A stolen delegate's key can still lie about periods before it left the roster, until the trust file lists it as stolen. No command writes that line yet.

Each end could carry the next header, and so prove its moment. That doubles the attestations, and the signer is already believed about the lines.

## Receipts only for the assets in use

A past proof reads a cell of 19 MB and hashes 73,000 entries. For 200 assets at two ends that is 7.6 GB, so proving every absence cannot meet 10 s.
The signer instead looks each opening balance up in one chunk, and signs them all. Only assets that are held or change get proofs, and those that are held are proved while the list is read.
`prove --all` is the way to have every absence proved.

## A quarter's lines

[The layout's estimate](store-layout.md#a-statement) forgot ids and times. An average account has 20,000 lines a quarter, each in another batch. Whole groups of headers would be 5.6 GB,
so each stretch is one ranged read, checked by its chain and last signature.

`examples/full_quarter` makes up 119 blocks of the full shape, 65 GB each, behind 30 ms and 80 MB/s a request. Waits are by a paused clock and CPU by the thread's, so the time is at most their sum.
One run each, optimised, on a busy machine. It leaves out HTTP, the search for the two batches, and the receipts.

| | Lines | Reads | Waits | CPU | Memory |
|---|--:|--:|--:|--:|--:|
| 8 named assets | 20,944 | 23,000 | 2.0 s | 1.2 s | 15 MB |
| All 200, of which 8 are held | 20,944 | 68,000 | 4.5 s | 1.7 s | 19 MB |
| 8 that change in every batch, for 4 blocks | 4.2 million | 611 | 2.8 s | 1.8 s | 62 MB |
| The same for 24 blocks | 25 million | 3,751 | 17 s | 11 s | 63 MB |

The floor is reads × 30 ms ÷ reads at once. By that arithmetic:

| Reads at once | All 200 | |
|---|--:|---|
| 64 | 32 s | Through a node, one read to a connection. |
| 256 | 8 s | The store's earlier limit, which left nothing for the receipts. |
| 512 | 4 s | Now, on both ways: a call to a node takes up to eight small reads once all connections are busy. |

That is 17,000 requests a second, which a bucket may throttle. No real one was tried. A period that ends now adds up to 94 blocks that are not yet merged, or about 2 s.

Lines come in rounds. A round that outgrows its room drops its later half, and the next one reads that again. A pipeline of buffered streams was the first plan, but a stage that is not polled
keeps the store's turns, which the next stage needs.

## In bulk

68,000 reads a statement cannot be done 40 times a second. So accounts are read together: one read of each part's index, and one for each stretch of wanted chunks. With enough accounts that is a scan of the
quarter, 7.7 TB, and the rate depends on how many share it.

| Accounts a pass | Memory | Read for each | At 10 Gbit/s |
|---|--:|--:|--:|
| 40,000, the default | 3 GB | 190 MB | 6 a second |
| 262,144 | 18 GB | 32 MB | 39 a second |

The 32 MB is from the example, on one part in 8,192 for 16 blocks. The rest is arithmetic. So at full size the target needs a large `--at-once` and a little over 10 Gbit/s.
An index by account would avoid the scan, but the store must not know which entries share one.

The command's own speed was measured on a local cluster with a folder for a store: 400 accounts among 200 assets, with 19,500 lines each, read through a relay and written to memory.
It was an optimised build, on 32 cores with a load average of 110 to 190. Three runs each, not alternated.

| Lines are hashed and written | Time | Statements a second |
|---|--:|--:|
| On one thread | 15.2, 14.6, 14.5 s | 26 to 28 |
| On every core | 9.1, 8.3, 7.8 s | 44 to 51 |

Sorting a round is still on one thread. On a statement of 520,000 lines and 48 MB, `verify` took 0.9 s and 22 MB, Python 6.0 s and 45 MB, and TypeScript 5.2 s and 91 MB.
