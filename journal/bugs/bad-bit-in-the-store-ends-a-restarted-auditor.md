# A returning Python or TypeScript auditor retries a damaged stored piece for ever

**Found by** a model that tested the newest fixes.

**Trigger** One flipped bit in the snapshot under the auditor's last batch, and a stop long enough for the ledger's pieces to pass that batch.

**How it shows** After one bad bit in the store's snapshot, a Python or TypeScript auditor that was away for a while never cosigns again, so new batches get no receipt.

**Cause** Crates/feed/src/server/stored_pieces.rs sends 200 and then cuts the body, so lasting damage looks like a broken line.
clients/python/src/rootbook/joining.py and clients/typescript/src/auditor/join.ts retry for ever. So does `earlier_than` in
crates/replica/src/restore/loader.rs (KIND=rust, with lost segments).

**Fix** The server remembers the chunk that failed, and tries it before its next answer begins. It then treats the damage like [a lost object](lost-object-makes-a-restarted-auditor-skip.md).
If no later batch in the store is sound, it gives the ledger's newest piece, as the specification allows. No auditor had to change.

**Test** `the_newest_piece_stands_in_once_damage_has_lasted_under_every_stored_one` in `crates/feed/tests/feed/past.rs`. Without the fix it got no piece in 120 s.
