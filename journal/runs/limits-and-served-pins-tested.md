# Limits, served pins and one-pass statements, tested on real processes

A model that wrote none of the code tried to break [limits](../limits.md), [the connector](../kafka-connector.md), [served pins](../served-pins.md), [statements for all](../statements-for-all.md) and `restore` from copied batches.
It used a debug build of `65101e0a`, on loopback and a busy machine, with up to three ledger nodes and 41,001 accounts. The broker was Tansu 0.6.0.
No batch whose net change broke a limit passed without an approval, and no proof or statement was wrong.

## Faults

Each was shown by a script with a control, and put in [Known issues](../../docs/known-issues.md).

| Fault | What was seen | Cause, from reading |
|---|---|---|
| `restore` passes over a damaged last batch | The machines and the anchor were lost, and files 4 to 8 copied in. With one bit flipped in the header of 8, it exited 0 at batch 7, with no warning. | `saved_headers` skips a file that it cannot check. |
| A backlog hides a wrong deposit | With `most_in` at 500, an event of 5,000 was saved with the next four minutes' withdrawals. Alone, it waited. | Since fixed. Limits hold a batch's net change, and a backlog was narrowed only after a rejection. |
| The connector never gains on a backlog whose sum passes a limit | It saved 20 s of a backlog of 120 s in 20 s. With a high limit it saved all. | Since fixed. A batch was narrowed to its first 500 ms, and the next still waited a whole period. |
| A dropped batch keeps its flows | `spool add --replace` with no rows was rejected as unbalanced. | Since fixed. A replacement inherited them. |
| The second signer is not shown the limits | `control sign --show` said only `changes the limits on batches`. | Since fixed. The history had one line for any such change. |
| A drill ignores copied batches after a lost anchor | It named batch 3, and `restore` reached 8. | It goes only as far as the anchor knows. |

The manual said that a restore forgets an unused approval. One from survivors keeps it, with whole and with split nodes, so that sentence was corrected.

## What passed

| Subject | Tried |
|---|---|
| Edges, on whole and split nodes | Each limit exactly, and `most_in` and `most_owed` by the smallest unit more. Batches of balances, new accounts, a new asset, a mistyped one, a transfer in an unlisted one, a delisted coin, a flow with no rows, and a withdrawal while too much is owed. |
| Approvals, likewise | Those for fewer rows, the other kind or another id let nothing pass, nor did one for doubled rows or a second id. One outlasted a killed leader, a restart of all, and an emptied node. |
| Restores | Limits held after one from survivors, from the store and from a backup, also with a copy of `c` from before them and the store and anchor lost. An approved batch that was not stored came back from `--batch`, and from a proof server's copied folder. A cut file and a missing one were refused. |
| Keys | `exchange/` can neither approve nor set limits. `approver/` works alone. With two people, one can tighten a limit, and cannot loosen it or sign twice. |
| Spool and `stream` | A spool went on by itself after an approval, also across a killed leader, and after a raised limit. A `stream` went on when started again. |
| Files | 61 variants of a file of limits, and 63 of flows. Each gave the same result or a message, except that a row of totals becomes the asset `TOTAL`, and an emptied cell is no limit. |
| The connector | It saved all before an event at fault, and went on after an approval, also when killed and with a standby. So did a held debit that broke a limit. `--skip` left out just its event, and nothing with another checksum. The uncovered debit of two was blamed. |
| A served pin | Its file had bits flipped, or was cut, emptied, zeroed, deleted, written over with another batch's or swapped, under a running server and a stopped one. Every proof was right, and the file was mended, except that a running server kept reading the one that had been swapped away. |
| Serving | 300 proofs during an `unpin` and a new `pin --serve` were right. The 17th pin is refused. Serving outlasted a restore, and the store being away. Two servers with key ranges served a pin, and an emptied one made its copy again. |
| Statements | `--scratch` and `--at-once` gave the same bytes for 124 accounts in eight periods of 340 batches, with new assets, closed entries and a restore, offline and as CSV. Counts of changes matched a model, every sixth statement was verified, and `--out -` had the same ones. A full or closed output exits 1. For 41,001 accounts with no flag, the CSV files were those of `--at-once`. |

## Small things, with no script

- A connector that waits for an approval does not report a stop, as a spool does.
- `USDT,20,000,000,,` in a file of limits is read as 20, 0 and 0, though it has a cell too many. The command prints what it read.
- A zero balance in an unlisted asset is saved.
- A statement that fails on its `--scratch` leaves its folder, so the next try is refused until that is removed.

## Not tried

Flows from HTTP, the libraries and PostgreSQL; a full disk under a served pin; an account with over a million lines; Apache Kafka.
