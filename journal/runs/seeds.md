# New seeds, planted bugs and old faults

A model that wrote none of the code ran these at `19374bec`.

## Seeds

8000000 to 8009999 ran once each. Of every 625, the first 300 were plain, then came 100 each with `--ranges`, `--workers` and `--members`, and 25 with `--history`.
16 failed, all in the recovery. None showed a wrong answer, a second header or a lost batch.

| Seeds | Cause | Now |
|---|---|---|
| 8002255 | **Product:** [a store with only its policy was not refilled](../bugs/store-with-only-its-policy-is-not-refilled.md). | Fixed, but the seed then **fails** later: `backup` needs the policy's first edition, which that store has lost too. |
| 8000369, 8006218 | **Product:** with requests of up to 100 ms, a restore of 8 or 19 batches takes about 30 s. In the first, most of that is reads of unpacked batches, one after another. It passes with a longer limit. | **Fail.** The limit is unchanged. |
| 8000345, 8000354, 8002817, 8008442 | The simulated operator named a split auditor `--absent`, where the refusal asks for its parts. | Pass |
| 8002309 | It left workers running, and a running node's simulated disk is not in its folder. | Passes |
| 8000449, 8009200 | With every ledger disk lost, it repeated `anchor found` and never came to the restore. | Pass |
| 8001849, 8002419 | It started a new ledger node whose file named an earlier anchor, after the exchange's folder had gone back. The halt was right. | Pass |
| 8008670 | It did not run `anchor found` again when `status` said to. | Passes |
| 8003738 | The check wanted a receipt at a batch that a restore had taken back. The retention had ended its cosignatures, the backup was older than they were, and every auditor's disk had gone back. | **Fails.** An excuse for it was written, and not kept. |
| 8002177 | The check takes a relay to have every batch, but this one joined at batch 8. So the operator withholds rows that `restore` rightly asks for. | **Fails** |
| 8001816 | After an emptied store and a loss of disks, the ledger ran with no history in the store, said so, and nobody refilled it. Most likely `anchor found --lost` met no disk past genesis, and left the store to a restore. | **Fails.** The cause is not confirmed. |

A search for a planted bug also met plain seeds 3230 and 6425, which end like 8001816, and 7613, where the nodes find the anchor short after the operator has left. All three fail with no bug planted.

## Planted bugs

Each ran with its cheapest catcher. Three were reported as missed:

| Bug | Why | Proposed, and not yet taken |
|---|---|---|
| `1-restore-any-seal` | The check of the anchor now ends the run first, at seed 7. | That sign counts too. |
| `3-short-window` | The store now stands behind the window, so the 100th root gets 503 and not "too old". Three of five torture seeds showed that, and neither of two without the bug. | That sign counts too. |
| `1-unknown-key` | Not found in 2,582 disasters, after which the three seeds above had used up the search's tries. | A unit test is its catcher. No run of the whole product is known to catch it. |

## Scripts of earlier faults

Of 226 scripts that testers wrote for earlier bugs, many with a set-up adapted to the store, 221 give the right result.

| Script | Result |
|---|---|
| A slow reader is cut as stalled | Fails as adapted, with a receive buffer of 20 MB. That is a listed limit. |
| `"1,250"` in a comma-separated file | [Refused on purpose.](../bugs/documented-spreadsheet-forms-refused.md) |
| `can-stop` and an auditor's own history; a read error and a relay's retention | Cannot run, since a node has no `keep_ms` any more. |
| A flipped bit in an outside auditor's `since` | Cannot tell, since they replayed from genesis. The clients' own tests flip those bits. |

## A second reading of changed tests

| Change | Verdict |
|---|---|
| `fd5f1384`: peaks in `endless_opens`, and no byte-order mark on the store's reserve | As strict. A leak raises the second peak, and the reserve is not text. |
| `491caa72`: the wait for totals | As strict. It only completes the set-up. |
| `014bae00`: the higher demand | It follows a changed promise, and the test beside it is stricter. |
| `da816ef9`, `3d39eece`: the storms' caches, and the small cluster's length | Both cover more, and no limit has changed. |
| `4a119f15`: 429 and 507 of `raiseMaxRows` are not provoked | No earlier check is lost. Neither status is tested on that route. |
| `cf7e7591`: a backup may lack a wounded pack | Too wide. Only the first fault is named, so a pack excused any number behind it. |

## Five thousand more, at `24b90192`

9000000 to 9004999 ran once each, dealt as above. 9 failed. None showed a wrong answer, a second header or a lost batch.

| Seeds | Cause | At `7594340c` |
|---|---|---|
| 9000146, 9000383, 9000851, 9002255 | **Product:** [`restore` read each witness's header in turn](../bugs/restore-reads-each-witness-header-in-turn.md). | Pass |
| 9000136, 9002863 | The ledger is still down at the end. In the first, with requests of up to 100 ms, `anchor found` twice outlasts the operator's 30 s. The second was not read. | **Fail** |
| 9004426, 9004527 | `anchor found` refuses, since the store has no sound copy of a recent batch. The cause is not known. Letting a move's reading back pass over damage changed nothing, and was not kept. | **Fail** |
| 9004984 | "The store has let go of pinned batch 8". That batch had expired, and was pinned after a restore. The check fails at the instant of the pin, so by reading it has not forgotten the expiry, though the restore took the batch back. Not confirmed. | **Fails** |

### Those five again

| Seeds | Cause | Now |
|---|---|---|
| 9004426, 9004527 | **Product:** [one damaged batch stopped a refill](../bugs/damaged-batch-stops-a-refill.md). | Pass |
| 9004984 | The check. The restore had put the floor back at 0, and batch 8 was rebuilt from the store alone just after the pin. The check now lets a batch come back only during a restore with a backup, and only if it was not pinned when it went. `a_batch_that_a_restore_took_back_can_be_pinned` follows it through a second expiry. | Passes |
| 9000136, 9002863 | With requests of up to 100 ms and silent machines, `anchor found`, `upgrade --ahead` and `anchor found` again take about 45 s and 35 s together. The operator interrupts them after 30 s, and begins with the first again. None of them is stuck: with an interruption after 90 s, both seeds meet every other limit. | **Fail.** The limit is unchanged. |

## The testers' scripts, at `24b90192`

Of 363 scripts, 328 gave the right result, 6 a fault, and 29 no verdict. Of the first 362 controls to end, 336 were right, and the other 26 belong to scripts among those 35.

- Four faults are open bugs: three ledgers that wait at a restart, and MinIO's power cut.
- The other two, and most without a verdict, stop at a refusal that is new: a shorter retention without `--drop-older`, a key retired at once, or a copied anchor without `dismiss`. Copies of 24 with only their set-up changed are right. A model that wrote none of them found that the changes which it read keep their triggers.
- Seven have no verdict. In `late-no-data-node-never-starts` nothing now expires while a node is away, and in `resumed-machine-signs-twice` the ledger now waits. `moved-store-is-never-synced` and `replaced-auditor-lets-two-histories-verify` meet a further refusal. The other three were not adapted: `node-away-over-a-key-change-halts`, `moving-the-store-onto-a-backup-sweeps-it` and `replaced-node-sweeps-the-restored-history`.

## Five thousand more, at `67ee8fe5`

9200000 to 9204999 ran once each, dealt as above. Eight failed, and all still do. Their logs were read only briefly, so no cause is confirmed.

| Seeds | What fails |
|---|---|
| 9203840 | **A second header for batch 1.** Every node, the exchange and the folder anchor had gone back to a snapshot at genesis, which is [a known fork](../bugs/copied-folder-passes-for-the-anchor.md). After the ledger had started, one node's disk was changed for a snapshot from the first history. The check holds that this node should have stopped the second header. Whether it could have is not known. |
| 9203105 and 9204371, with `--history` | **Batch 0 has no receipt,** since "the store has lost cosignatures of batch 0". In the first, the retention had been one second before every ledger disk was lost, so it may be like 8003738. |
| 9200497 with `--workers`, 9201315, 9202675 | The operator's command is interrupted, and the cluster is not whole by the end. |
| 9202824 with `--ranges`, 9204445 | They end like 9201315 and 9202675, and were not read. |

## The testers' scripts, at `67ee8fe5`

Of 363 scripts, 329 gave the right result, 5 a fault, and 29 no verdict. Of their controls, 337 were right, 2 gave a fault, and 24 no verdict. MinIO's power cut is now right, and the other 34 are those above.
Of 28 copies with a changed set-up, 25 are right. `late-no-data-node-never-starts`, `moved-store-is-never-synced` and `replaced-auditor-lets-two-histories-verify` still have no verdict.

## 3,715 more, for 0.4.0

Of 9500000 to 9504999, 3,715 ran once each before the time was up: all to 9503502, and 212 of the next 500. **That is short of the 5,000 that were planned.**
The first 3,252 ran at `b6138b7c`, and only the last 463 on the final code, `ac0b7192`. A model that wrote none of the product ran them, apart from two small fixes in the final code.

Of every 500, the first 220 were plain. Then came 75 each with `--ranges`, `--workers` and `--members`, 32 with `--limits`, 17 with `--history` and 6 with `--spans`.
Those that passed had 136,885 faults, 90,515 batches, 860,493 proofs and 587 restores. In 44 there was a second header that [nobody could have prevented](../strict-checks.md#second-headers-and-lost-disks), after the anchor and most ledger disks were lost.

Six failed, three of them among the 45 with `--spans`. None showed a wrong answer, an unexcused second header or a lost batch.

| Seed | Cause | At `ac0b7192` |
|---|---|---|
| 9501727, `--ranges` | **Product, new:** [`certificates add` dropped a key that was in use](../bugs/certificates-add-drops-a-key-in-use.md). | Fixed, and passes |
| 9503995, `--spans` | **Not known, and may be the product's.** `backup --verify` says that the backup can restore its batch, but lacks the manifest of the large block at 65, of which the store had no sound copy. The check allows that only for a wounded object, after a run that failed. So either a run succeeded without it, or no fault explains the loss. A replay showed that the simulator had flipped a bit in a part of that very block, beyond mending, and that the first run failed and said so. A later run seems to have succeeded, and `--verify` names the manifest and not the part. It is a known issue. | **Fails** |
| 9501267, `--ranges` | Like 9000136: a harmed anchor, requests of up to 100 ms, and a command that is interrupted after 30 s. The ledger is back at 62 s, and an auditor is one batch behind when the time ends. | **Fails** |
| 9501997, `--spans` | The check, by reading. A part of a small block was lost, and a large block then replaced that block. The check wants it mended or swept within 75 s, but with a retention of a day the sweep waits 10 minutes for readers. No excuse was added. | Passes, by another course |
| 9503994, `--spans` | The same complaint. It was not replayed. | **Fails** |
| 9502387, `--members` | The simulated operator. It starts a relay whose `relay add` it has interrupted, and never repeats that command, so the folder has no roster. With a folder anchor, the restored ledger waits for that relay. On real processes, a repeat completed the folder after each of 22 kills, one at each rename in turn. | Passes, by another course |

Seeds take another course when any timing changes, so a pass on later code shows little. The fix has a test of its own.
