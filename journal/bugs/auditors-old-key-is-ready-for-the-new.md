# An auditor's old key is `ready` for the new one

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** The guide said to revoke the old key once the auditor was `ready`, which it was on the old key's word. Batches before the new node joined never got a receipt.

**Cause.** `status` has one row for a name.

**Fix.** `revoke --key` refuses until the key that stays has cosigned the newest batch. `--last-batch`, for a leaked key, does not wait.

**Test.** `crates/rootbook/tests/operations/auditor_keys.rs`, `an_old_key_is_not_revoked_until_the_new_one_cosigns_which_takes_a_restart`.
