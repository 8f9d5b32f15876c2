# Between `signing-key use` and `retire`, `check --store` says that a sound store "has another header"

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** Plain use.

**How it shows** Between `signing-key use` and `retire`, `check --store` calls a sound store damaged: "the store has another header for batch N".

**Cause** `read_store` (`crates/admin/src/check.rs`) judges headers by `trust.keyring()` alone, and follows no handover, as `backup` does with `headers::keys_up_to`. `require_whole_history` (`crates/admin/src/upgrade/refill.rs`), the last step of `anchor found --lost`, has the same two lines. It is a sibling of `sound-backup-is-called-damaged-after-a-key-change`, which lacks the *old* key.

**Fix** Both read the store through `verify_store`, which follows the handovers whenever it meets a key that it does not know. It does not start from the newest header, as `backup` does, since that may be the damaged one, and the key may change while it reads. If a handover cannot be read, it names that object, and not "another header".

**Test** `check_passes_a_sound_store_in_the_middle_of_a_change_of_signing_key` in `crates/rootbook/tests/operations/rotation.rs`.
