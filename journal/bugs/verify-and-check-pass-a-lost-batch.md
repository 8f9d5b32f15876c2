# `backup --verify` and `check --store` pass a history that has lost a batch

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** One fault: an unpacked batch's object is lost, at a place that the doubling search asks about (1, 2, 4, 8, 16, 32 ... after the last block). With batch 17 of 40 both name the loss. With 16 they say "holds batch 15" and "No damage in the store, up to batch 15".

**How it shows** `backup --verify` and `check --store` exit 0 ("No damage") on a history that has lost the only object of a batch, and never read the batches after it.

**Cause** `History::verify` (`crates/archive/src/verifying.rs`) takes its end from `Kept::last_batch` (`crates/archive/src/reach.rs`), which takes the first missing name for the end. `restore` lists the folder for this reason (`Chain::last_listed`). `Copier::pass`, and so `anchor found --store` and `backup --offline`, use the same end.

**The right result** A listing gives the end. A hole that is further back than uploads can overlap, or any hole in a backup, which is copied in order, is a fault.

**Fix** Verifying and copying take their end from a listing. `check --store` gives a hole among the last 32 batches five seconds to be filled, since uploads overlap. A move copies what lies past a hole. A backup ends before it, and fails if more than 32 batches follow.

**Test** `a_lost_batch_is_never_taken_for_the_end` in `crates/archive/tests/history/regaining.rs`.

**Cost** `check --store` also names a batch whose upload was overtaken and then killed, until a ledger node has stored it.
