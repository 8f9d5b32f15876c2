# A second reading of the excuses and the changed checks

A model that wrote none of them read these, and [ran the planted bugs](../runs/planted-bugs.md). Unless a line gives a run, its verdict comes from reading.

## Excuses that were narrowed

| Excuse | Now |
|---|---|
| A store that was once emptied or put back owed no pin, age, header or cosignature. | It owes all from after its last loss. |
| An auditor that the floor passed could skip any batch, for good. | It owes every batch after its first one at or above the floor. |
| A backup could lack a wounded object, even after a run that succeeded. | Only after one that failed or was cut short. |
| A backup could lack the newest batch once most disks had ever been lost. | Only while the ledger stands still. |
| A refused `restore` excused fences and ended streams. | Only one that succeeded or was killed does. No run has tried this. |
| Simulated batches stated their times, and could be dated any time earlier. | Until a clock jumps, the library dates them, and the time must be exact. After a jump they still state it. |

One was widened: a harmed anchor now excuses `stale` until the operator has replaced it, and not for a fixed time.

## Excuses that stand

- `replace_anchor_if_advised` acts only after both a real harm and the loss of most disks. False advice in such a run would be followed unnoticed.
- An auditor whose disk was ever harmed owes no old cosignature, and `restore` is given any rows once the store was ever lost. Both are wider than they need be.
- A backup is judged by the product's own `--verify`, so what both overlook passes.

## Changed tests

| Change | Verdict |
|---|---|
| The model of moves lost its case of three moves. | Lost, and put back among the ignored tests. It holds: 2,061,432 states in 101 s. So do two moves among five, with 408,976. |
| Freshness early in an outage | With a folder, a scenario holds proofs fresh for 8 s. With a bucket they are now `stale` by design, and another demands that they are served and say so. |
| Two tests of copying | As strict. The damaged floor takes the old assertions, and the damaged hold must now let later batches through. |
| The mock feed server's 410 | Right. A real one with no store says 410, and the mock still says 503 while its store is away. |
| `split.rs` names the batch before, in place of `after=any`. | As strict. It still demands 507, the worker's name and a later success. |
| `the_lead_moves_once…` waits 30 s first. | Only its set-up. The counts of moves and the limit on each root stand. |
| Tests that gained `--absent`, `--gone`, `--stolen` or `--drop-older` | As strict. Each follows a new refusal or flag, and keeps its assertions. |
| `two_histories.rs`, `skipping.rs`, `replacing_auditors.rs`, `freshness.rs`, `holdings.rs` | As strict or stricter. |
| The page's tests of trust | Stricter, since nothing passes under an unconfirmed file. The cases of a first file that is malformed, or has another key, left that test with the behaviour that they tested. |
| `leaked_keys.rs` and `lost_majority.rs` stop the proof server. | As strict. It would now rightly supply the batch. |
| Kills among a store's trial objects are skipped but for the last. | Only in two new tests. |
| `endless_opens…` compares peaks. | As strict: the margin is the same, and a leak raises the peak too. |
| The reserve in the test of byte order marks, the wait for totals, the storms' caches | As strict. Each is set-up. |
| The higher demand | It no longer loses the store's dated file, since only that may now lower a demand. |
| `small_cluster` runs until each step is taken. | Recovery keeps its 120 s, from the load's real end. |
| Two more exempt OpenAPI statuses | Weaker: 429 and 507 of `raiseMaxRows` are never provoked. |
| The load leaves old named batches uncompared. | Their proofs are still held to the signed root. Only the comparison with the model is lost. |
| `crash` runs alone, and the OpenAPI suite has long elections. | Both are eased, and neither was restored. |

## Known scripts

`frozen.py` and `put-back-relay-forgets-a-rejection.py` keep their rollback unnoticed, which their bugs need.
The script of a receipt from just before a higher demand now takes "not yet cosigned", and that of survivors without a store follows `--absent store`. Both accept a cost in availability that they once refused.

## Not done

- No fault run makes a medium or large block, and the anchor's first model still has three voters.
- Nothing cuts the power under a backup to a folder.
- `testing/outside/storms/faults.py` does not follow `restore`'s advice to add `--absent`, so its loss of every server may now end the storm. It was not run.
- The changes to `known_later.rs`, and those to `backup.rs` that take a proof server's tree away, were not read.
