# A trial of the rewritten manual

A model that had read none of the source followed the README, Start, the four guides and the runbook's main paths, with a release build of `ebda8326`.
Two ledgers had the defaults of Start. A third had five ledger nodes on loopback addresses, its store in MinIO and its anchor in etcd, and was fed by a spool and from Tansu 0.6.0.
Start and the mended `enrol` were run again with `ae31a8f3`.
No root, proof, statement or total was wrong. The ledgers had one to three entries, so this says nothing about size.

## What was run

| Guide | Commands |
|---|---|
| README and Start | `demo`, which took 29 s on four busy cores, and every later command, with `--base-port` added to `init` |
| The exchange | `submit`, `stream`, the spool with a rejected file, `kafka` with a bad event, limits, flows, `approve`, links and their expiry, statements, the desk and `reconcile` |
| The auditor | Joining with files and with a token, watching a peer, `compare`, totals and reserves, the past with and without `--offline`, signing a statement, and `explain` on the fixtures' evidence |
| The user | The page's first check in Chromium, `prove` from a link, and `verify` with a file and with a folder |
| The operator | Backups, the drill, retention, pins, adding a ledger node by token and removing one, every change of keys, two signers, sites, `max-rows`, a keeper, key ranges and moving the store |
| The runbook | `monitor`, `trace`, `check`, the commands for a leaked auditor's, desk's or signing key, `move`, a cold start, a lost majority, every ledger node lost, and a lost etcd |

These were not run: `cargo install`, `scripts/test`, the package and systemd, the page's buttons, an HSM, `dismiss`, a refill of the store, a live halt, and the upgrade.

## Faults of the manual

Each is mended.

| Page | Found |
|---|---|
| Auditor | **The first `enrol` failed as typed** on the ledger of Start, for lack of `--require 3`. Nothing said where `HEX` or `link.txt` came from. |
| Auditor | The example listened in plain HTTP on port 7400, but watched an `https` address with no port. |
| Auditor | A peer that was enrolled later stayed `silent`, and raised the alert for an exchange that keeps auditors apart, until the new `trust.json` was copied in. |
| Auditor | `statement --join` refused the statement from the exchange's guide, which begins before the auditor's own history. |
| Concepts | `exchange/` was said only to submit and ask, although it holds the secret. |
| Concepts | `prover`, worker, slice, level and feed server were used on other pages, and not explained here. |
| Start | `--id 1 --after 0`, the root and the trust file were not explained. |
| Exchange | With only the folders that the first paragraph names, `link`, `prove`, `statement` and `limits --set` all fail. |
| Exchange | After `approve`, a plain `submit` must be repeated. A flow that is not stated counts as 0. Neither was said. |
| Exchange | `kafka` refuses to start at offset 0 on a ledger that has batches from elsewhere, and it saves empty batches. `-c issuer` named a folder that no step had made. |
| Operator | The link for the store's variables led to a section that has none. `x1,x2` in `--hosts`, `KEY` and the command that takes `--require` had to be guessed. |
| Operator | `certificates retire` shut out a running connector whose folder had not been copied, and the guide gave no warning. |
| Operator and runbook | After a move of the store, a keeper stayed `stale` until it was restarted, which no step asked for. |
| Runbook | `restore --no-data` leaves a `data/` for each ledger node in `c`, and no step removed it. |
| Reference | A file that cannot be read exits 2 only if its id may be saved. For a new id it exits 1. |

## Faults of the program

None loses data or gives a wrong answer.

- While `c` has such a leftover `data/`, `anchor found` writes each ledger node's `node.toml`, but lists only the relays and proof servers as needing a copy. That the `data/` is the cause is a guess.
- A running `spool follow` was given a new `exchange/` 2 s before `certificates retire`. Its next batch took 10 s, and it printed `no ledger node leads` though one did. In two other tries, the batch was not saved after 3 s, and was saved within 25 s.
- The last line of `anchor found` named the relays and proof servers to restart, and left out the keepers. That is mended in `ea8e4409`.
- `status | head` prints `error: cannot write the result: Broken pipe`. That stays, since a result that cannot be written is a failure.

## Files as spreadsheets save them

Four sample files were each written again in 56 to 60 ways: the books, a batch, the limits and the flows. No amount was misread.

- An account that was rewritten as `1001.0`, `1,001`, `1.001` or `1 001` is another account, since names are taken exactly. The guide lists that among the mistakes that no program can see.
- The limits and the flows refuse a spare column, which the books and a batch ignore.
- A row of totals under the limits becomes a limit for an asset called `TOTAL`, which the command prints back.

## Length

Without the spec, `docs/` had 21,886 words before the trial and about 21,800 after its mends, against an aim of 18,000. The trial found more missing than needless.
The reference has 5,100 of them, of which the generated table of routes has 1,670. That table was never needed, and is the next thing to move. The guarantees and known issues have 4,800.
