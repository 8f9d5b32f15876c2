# One damaged batch kept a store from being refilled

**Found by** the simulator, with seeds 9004426 and 9004527 at `24b90192`.

**How it showed.** After a write had left a damaged object for a batch that no block had yet, `anchor found --lost` or `upgrade --ahead` failed every time with "the store has no sound copy of recent/batches/…". The disks had that batch. The ledger stayed down.

**Cause.** There were two.

- In 9004426 the store had its policy. Before anything is sent, the disks' headers are compared with the store's, and those of unpacked batches are read from their objects. So the comparison failed on the object that was about to be sent again.
- In 9004527 the store had been emptied, and the write landed afterwards. In a store without a policy, `--ahead` took a batch for sent by its name, and then needed its front to check a segment. Where it did not need that, the refill succeeded and left the batch damaged.

**Fix.** The comparison does without a damaged batch whose header is on a disk or in a document, [as it does for a snapshot](store-with-only-its-policy-is-not-refilled.md). In a store without a policy, each batch outside a block is read before it counts. One that is damaged is sent again, or is a loss if no disk has it.

**Failed attempt.** Letting a move's reading back pass over damage changed nothing, since neither seed moves the store.

**Cost.** A repeated `upgrade` reads again the batches that earlier runs sent and did not pack.

**Tests.** The three whose names begin with `a_damaged_batch` in `crates/rootbook/tests/operations/lost_history.rs`.
