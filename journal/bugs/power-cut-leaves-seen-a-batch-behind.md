# A power cut left `seen` a batch behind

**Found by** a model that tested power cuts.

**How it showed** After a cut just behind `saved`, `restore` accepted the older `seen`, and a batch was signed again.

**Cause** The rename was never synced, and a draft that could not be read counted as empty.

**Fix** The folder is synced before `saved`, and a read error is an error. The draft is no longer made ahead, since that saved only this sync.

**Test** `crates/rootbook/tests/operations/seen.rs`, `nothing_is_called_saved_before_the_folder_is_synced`; `crates/rootbook/tests/operations/seen.rs`, `no_changed_digit_of_seen_and_no_unreadable_draft_goes_unnoticed`.

**Cost** Two syncs stand between the answer and the caller, where one did. A batch takes two in all, where it took three.
