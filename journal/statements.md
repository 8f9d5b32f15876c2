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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The period

A time needs its zone, and means the last batch that closed before it. So a batch that closed exactly at midnight is in the day that begins then, and statements that share a moment neither overlap nor leave a gap.
`--from-batch` and `--to-batch` name the ends by number, and `--from-batch 0` opens with genesis. With no end, a statement closes with the newest batch, and fails while that cannot be stored.
Offline, or from an auditor, it closes with the newest whose cosignatures are stored, which takes about a minute. The command then says on standard error where the history ends.

### What it shows

| Signer | Key | Counts until |
|---|---|---|
| The exchange | The certifying key in `issuer/`, which can neither submit nor sign a header | `signing-key retire --stolen`. Make the statement again then |
| A delegate: a proof server or [the support desk](../docs/exchange.md#the-support-desk) | Its own, under a mandate that a ledger node gives it for batches up to the newest | The same, or `prover remove --stolen` or `desk remove --stolen` |
| An open auditor | The key that it cosigns with | `auditor revoke --stolen` |

A statement of every asset holds the ledger's asset list. It also holds the account's proof key, unless the account has each of its assets at both ends. To show one asset alone, name it.

### For a spreadsheet

Times are in UTC. An account, asset or id that a spreadsheet would run or change gets an apostrophe before it. Amounts are exact in the file, but spreadsheets keep about 15 digits.

### Many accounts

This writes a numbered statement of every asset for each account in the file, into a new folder. `index.csv` comes last, and says whose each is.
With `--out -` it prints JSON Lines instead, in any order, and on exit 1 the last line may be unfinished. In a folder, statements from the millionth on are in subfolders.

For over 40,000 accounts, it first copies the period to the temporary folder, or to `--scratch`. That takes 150 bytes an entry and 8 a change, with 8 bytes of memory an entry, and leaves no file behind.
If you lack the room, give `--at-once N`. That many accounts then share each pass over the store, at about 70 kB of memory each with 200 assets.

### Every asset that an account holds

`--all` fetches the asset list, checks it against the signed header, and has a balance or an absence proved for each name. So it finds an asset that a link leaves out.
It prints a receipt for those that the account holds. With `--absences` the receipt keeps the rest, and `verify` tells any reader that nothing is left out. An account that holds nothing always gets that form.

| Who | Learns the asset list |
|---|---|
| Anyone who reaches a proof server's public port, blind auditors included | Yes: each name, in the order that they were added, from the first batch that has a row in it. Book an asset that is still secret under a code name |
| The reader of a receipt from `--all` | No, unless it has the absences. Then it holds the proof key too |

At a batch that has left the latest 100, each asset costs a read of the store, so `--all` is slower there.

### Look back

- That is too much to list here: Name a shorter period or fewer assets. One list takes up to 50,000 changes, and two years of eight assets on an exchange that closes two batches a second.
