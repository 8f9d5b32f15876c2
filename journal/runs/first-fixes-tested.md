# Freshness, evidence, columns, traces and leaves, tested on real processes

A model that wrote none of the code tried to break these changes. All ran on four cores of a busy machine, so times show only whether something stalls.
There were two debug builds: **A** is about `3a3b93cf`, and **B** is about `305cc392`, which adds the slot beside the seal and the auditors' leaves.

## Found

| What | Steps | Seen |
|---|---|---|
| A deleted row counts | On A, submit a balance with `deleted` = `*`, `_fivetran_active` = `false` or `dml_type` = `DELETE`. | It is saved and proved. A symbol is stripped to nothing, which means "live", and the other names are not listed. `root` also reads `__source_op` = `d`, and takes Flink's `-U` for `U`. |
| `trace` blames the ledger for silent relays | On A, pause every relay, save a batch, and ask 3 s later. | 9 ms in all, and a ledger's step is the slowest. It does name the relays as silent, and is right once they are back. |

Each has a control that is right.

`--columns` ignores all other columns, as it is meant to. But a file whose account is under `user_id` cannot be read without it, so its `__deleted` = `true` counts in silence.
The same goes for one who uses the flag to get past a harmless refusal. These were refused: `operation` = `deposit`, `client` = `ios`, `_change_type` = `update_postimage`,
and `deleted_at` = `None`, `NaT`, `0000-00-00 00:00:00` or `0001-01-01T00:00:00Z`. Each message names the column.

## The scripts of earlier finds

| Script | A | B |
|---|---|---|
| Proofs on a MinIO of four | Right, 4 of 4 | One fault, then right 3 of 3 |
| The bill under proofs | Right: $251, or $129 without proofs | Right: $248, or $127 |
| Store requests for each proof, at 100 a second (no control) | 1.2 | 1.2 |
| A deleted row, a slow root on the page, past totals, a proven fork, a proxy's limit | Right | Not run |
| Seven older ones on freshness, one with a resumed machine | Right | Not run |
| A newer etcd denies `Status` | Not run: only etcd 3.4 was at hand | Not run |

Every control was right.

The one fault had 2 of 40 roots late, and 981 ms at worst. The tester had started four more clusters, each with a MinIO of four, on the same cores. Another run on B, with one MinIO, had roots of up to 3 s as they started.
With those gone, the builds ran in turn. B's worst roots were 494, 282 and 228 ms, and A's 408, 247 and 370, with none late. So the load is the likely cause, and B is no worse than A.
But the control passed under that same load: where cores are short, proofs still slow roots.

## Freshness

Five ledger nodes, two proof servers, two or four batches a second, and six callers. Each answer was compared with the newest batch that had been saved before its request. **No old root was called fresh.**

| Fault | Seen on A and B with one MinIO, and on A with four |
|---|---|
| A proof server is cut from the leader alone | No stale answer, and about 12 ms at p50 |
| The leader is cut from the bucket | Roots took up to 0.7 s, and no answer was stale |
| The leader is paused or killed | Up to 1.8 s, which includes the caller's timeout of 1.5 s. No stale answer |
| A proof server is paused | Right when resumed |
| Two ledger nodes and a proof server are cut off | That server said stale, and roots went on. About 210 reads of the anchor a second, against 145 |
| The bucket takes 100 to 400 ms (one MinIO) | Roots and proofs take about one round trip. On A, 4 of 79 answers were stale at 400 ms |
| The bucket allows 200 requests a second (one MinIO) | Roots went on, where `76499c28` made one in 6 s. Proofs took about 200 ms, and still did in the 3 s after the limit ended |

Ledger nodes of `76499c28` served A's proof servers rightly through the same faults, but for the limit on requests, which stops their roots as before.
An old ledger node halts once a new one leads, as the upgrade steps say. An election can do that before the leader is upgraded: with two of five halted so, one more fault stopped roots.

**One frozen MinIO server of four stops roots for over a minute,** with or without proofs, and on `76499c28` too. MinIO itself then took 15 to 38 s for a plain read of an object that exists.
Without proofs, `76499c28` came back after 68 s, and B had not after 80 s. Those are single runs on crowded cores, so whether B is slower to return is open. A killed server stops nothing.

## Evidence, on A

- Thirteen unfounded pieces, of five kinds, were kept and stopped nobody. Two malformed ones got 400.
- Bad assets and an open bad slice halted the open auditor alone. Blind ones went on, got 404 for a contradiction, and 403 for the files.
- A fork that was posted to one relay of two halted every auditor: one of `76499c28`, and one that first started later, too. So it did after both relays were killed.
- Evidence that is posted only to a ledger node, in a cluster with relays, reaches no auditor.

## Traces, on A

Phase and machine were right for paused followers, a paused or slow bucket, and a relay or auditors that had been paused or down. They stayed right after the leader was killed. Bad batch numbers and folders get clear errors.
With the leader paused, about 120 ms went down to `submit` at `exchange`. That was probably the election, which `a24f65cc` has since addressed.

## Files, on A

133 variants of two small files, one of them read with `--columns`, gave the clean file's root or a message with the line and cause. The two with no rows gave the empty root. A column with a comma in its name cannot be named in `--columns`.

## Auditors on leaves, on B

One open and two blind auditors began on `76499c28`, and went on with leaves from its data, in books that began with 8,000 and 80,000 entries.
Over 2,063 batches they were stopped 206 times, mostly by a kill, some during a start. Logs had bits flipped, or were cut, zeroed, lengthened, deleted, swapped or put back. Segments had bits flipped.
Some starts used `leaves = false`, or `76499c28` again. None halted or panicked, each came level, and the open auditor's totals matched a separate sum.
Power cuts, full disks and a shortage of memory were not tried.
