# With signers, the drill passed where the restore was refused

**Found by** a model that took a ledger live by the manual.

**How it showed** From the kept copy of the cluster folder, `restore --drill` said that a restore would reach batch 3. `restore` then asked for a person's key, which nobody had been told to keep.

**Cause** The drill had its own list of a restore's preconditions. `restore` also asked too early, by the folder's own records and not the store's later ones.

**Fix** Both call `fit_folder::require`, which goes by the newest record in the folder, the anchor, the store or the backup. It also refuses a copy that lacks the authority's key of that record, or that a later release has changed.

**Why the folder alone is not enough** A restore names new keys for every ledger node, and those nodes are what enforces the limits, the retention and the pins.

| Option | Why not |
|---|---|
| List a key in `offline/` as a signer | Every listed key counts as a person, so one person with the folder would be two. |
| Let the authority sign a record that only replaces the nodes' keys | Anybody who ever had a copy, a removed signer too, could put nodes of their own in charge, and the log would name nobody. Members of 0.4.0 would also refuse that record. |
| Have each signer sign the next restore in advance | Its keys would lie in every copy, and a restore that is repeated needs fresh ones. |

So one signer's key must outlive the site, and the drill fails until one is at hand.

**Test** `the_drill_needs_a_signers_key_as_the_restore_does_even_in_a_copy_from_before_the_signers` in `crates/rootbook/tests/operations/two_people.rs`.

**Cost** With signers, a scheduled drill needs `ROOTBOOK_SIGNER`.
