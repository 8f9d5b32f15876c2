# A killed and repeated `anchor found --lost --gone --store` takes its own closing for a lost anchor, so `restore` drops saved batches and forks

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** The loss of the store and every server with a sound etcd, a backup that ends a little early, and a kill (by the code, any failure) between the closing and the founding. The manual says "After a kill, run the command again". Both arms give `restore` the same `--absent` for the lost machines. Without the kill it refuses: "the anchor knows of batch 8 ... give the rows".

**How it shows** If `anchor found --lost --gone OLD --store NEW` is killed after it closes the sound anchor, the repeat exits 0 with an anchor that knows nothing, so `restore` drops saved batches and batch 6 is signed twice.

**Cause** Crates/admin/src/next_anchor.rs: `(Ok(_), OldAnchor::Lost) if !is_open => None` comes before the new arm, so the repeat takes its own closing marker to mean that the *next* anchor is lost, and founds with `Past::Unknown` and nothing carried.

**The right result** If the old store is gone, the store is another and the closed anchor's successor was never founded, found on the marker as a repeated plain move does.

**Fix** The next anchor is always founded on the closing marker, wherever it goes. A kill just before the founding looks like the loss of the next anchor with the cluster folder put back, but the marker is true in both. Only its claim to know of *every* batch may not be, so that is dropped if a successor was named before.

**Failed attempt** The first fix tried to tell those two apart, which it could only if the anchor stayed in its place.

**Also** With `--lost`, a closed anchor's successor was never asked, so a folder that was put back could found a rival. It must now be harmed, removed or named with `--gone`, and the one that takes its place is recorded too. An emptied store beside a sound anchor can now be replaced.

**Cost** After such a kill, a start waits for witnesses until the next batch.

**Test** `crates/rootbook/tests/operations/killed_replacements.rs`, and `a_repeated_replacement_of_a_store_keeps_what_the_anchor_knew` in `stores.rs` beside it.
