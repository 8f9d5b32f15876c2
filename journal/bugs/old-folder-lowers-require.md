# An old copy of the cluster folder lowered `--require`

**Found by** a model that tested the operator's tools (tools3).

**How it showed.** The demand was raised from 2 to 4 of 5. `relay add` from an earlier copy exited 0, and its trust file demanded 2 again. Such a copy also undid a lowered demand or a change of groups, and dropped an auditor that had been enrolled and revoked since, on whom old receipts rest.

**Cause.** The trust file was held against the roster's copy only for ended keys and serving auditors.

**Fix.** Its requirements must equal the roster's, but for a number that `--require` gives, and it must list each of those auditors with the same groups. Demands move both ways, so every difference counts.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`: `an_old_copy_of_the_folder_does_not_change_which_cosignatures_a_receipt_needs`.

**Cost.** After an edit by hand, the line `# trust file` must be deleted from `exchange/roster.toml`, as the refusal says. An edit is guarded only from the next change on.
