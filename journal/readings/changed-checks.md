# A reading of the checks that changed with the store

When history moved to the store, these checks failed and were then changed. A model that wrote none of them compared each with its old form, from `61ff8d5d` on.
It built and ran nothing, and replayed no seed.

No change was found to hide a lost batch or a wrong proof. Two cover a lesser fault of the product, and three excuses are too wide. Those are among [the open leads](../open-leads.md#behind-the-changed-checks).

## The simulator

| Change | Was the old one wrong? | As strict? | Hides a fault? |
|---|---|---|---|
| The model looks at an object before it is damaged (seed 280) | Yes. It missed one that was sound only between two looks. | Yes. It still counts only sound bytes. | No |
| Old proofs get `prove`'s patience (seed 34) | Yes. `prove` and the page wait longer for a named batch. | Nearly. The 75 s for the whole check stand, but `prove` also needs `/healthz` to answer meanwhile. | None seen |
| `every_machine_goes_back_past_a_batch` keeps batch 2 out of the store | Yes. With the batch stored, `restore` has nothing to refuse. | Yes. Every assertion stays. | No |
| A backup may lack a redundant object | In part. Such a backup still has every batch's changes. | **No.** The excuse skips the other checks, and never ends. | **Yes.** `backup` succeeds where `--verify` says "cannot be used". |
| An auditor that the floor passed may skip | Yes. Its next delta is gone. | **No.** It may then skip any batch, for good. | None seen |
| No power cut at the backup's place | Outdated. The backup has no data folder now. | **No.** One object under a power cut is tested, and so is a pass that is cut short, but not both together. | None seen |

## The checker

| Change | Was the old one wrong? | As strict? | Hides a fault? |
|---|---|---|---|
| `was_restored_during` | Yes. A restore fences old tickets and files without one, and replaces the exchange's key. | **No.** A refused restore counts, and a drain may end with any code. | None seen |
| Every feed server gives every kept batch | Yes. Backfill and the genesis pin are gone. | Stricter for deltas, which ledger nodes now owe too. Weaker for genesis, which a long run's sample leaves out. The simulator proves the floor on every server. | No |
| Torture records first starts | Yes. A run with no restart passed for one with unknown faults. | Stricter, since the rules that need the faults now apply. | No |

## Other tests

| Change | Was the old one wrong? | As strict? | Hides a fault? |
|---|---|---|---|
| More batches in `holds.rs` and `a_short_keep…` | Yes. The block that the floor cuts now keeps its batches' objects, to stay mendable. | Yes. The time limits stand, and `holds.rs` still cuts a block. | No |
| `the_archive_leaves_inodes…` | Its least count of 20 deltas was, since a cache owes none. | **No.** It looks only after eight slow batches, and no longer after the burst. | **Yes.** Nothing limits the inodes of unstored deltas. |
| The short window in `bench.rs` | Yes. It named a removed setting. | Yes. Both verdicts are still asserted. | No |
| `put_store_back` | Yes. Its own removal raced with writers. | Yes | No |
| `check_names_a_ledger_nodes_lost_log…` | Yes. A gap in a cache is no damage. | Yes for the log. "Cost nothing" rests on `check`'s exit code alone, since the relay is not started again. | No |
| `a_backlog_of_long_ago…` | Yes. Daily pins are gone. | Yes. It rebuilds the same three batches by time. | No |
| `--hosts` in `issuing.rs` and `rotation.rs` | Yes. Several machines cannot share a folder, as the changelog says and `stores.rs` tests. | Yes. Only the set-up changed. | No |
| `test_api.py` | Yes. A batch past the window is now kept, and genesis is not pinned unasked. | Stricter. It adds an old proof, and 503 without the store. | No |
