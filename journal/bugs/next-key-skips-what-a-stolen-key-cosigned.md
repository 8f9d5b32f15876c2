# An auditor's next key did not cosign the batches that `revoke --key --stolen --last-batch` voids

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it showed** An auditor's next key did not cosign the batches that `revoke --key --stolen --last-batch` voids, so they got no receipt.

**Cause** Nothing ever lowered a `needed-from-batch`, and an auditor read that only when it joined.

**Fix** A revocation or a higher demand lowers that of every serving auditor to the first batch that it affects. That alone left out a key that had joined.

Now an auditor whose trust file needs it from before it joined asks the feed servers which of those batches lack its cosignature and a receipt, and replays them in a second tree (`crates/follower/src/auditor/going_back.rs`). That tree signs nothing. It must end at the very header that the accepted ones descend from, and only then does the backlog cosign the stretch. A wrong batch or another history there halts the auditor with evidence.

**Options that were not taken** To rejoin at the earlier batch would stop new receipts until it had caught up, and forget the headers that it has accepted. To sign the old headers from the hash chain alone would vouch for batches that it never replayed. The first version went back for every batch that lacked its cosignature, so `revoke --last-batch 0` of a founder that had never run would have made all later auditors replay the whole history. A whole second tree would double its memory, so it takes an eighth of the slices at a time.

**Tests** `crates/follower/tests/auditor/going_back.rs`, and `what_a_stolen_key_cosigned_falls_to_keys_enrolled_before_and_after_its_revocation` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** While it goes back, an auditor needs about an eighth more memory and disk, and more if it holds under eight slices. It reads the old headers once for each part. None of this was timed at full size.

**The Python and TypeScript auditors** do the same, in `going_back.py` and `going-back.ts`, with tests beside those of their joining. They keep nothing of it on disk, so a restart begins it again. They judge receipts by the newest demand alone, and count no auditor that is split into parts, so they may go back without need. The TypeScript one holds a whole second tree, and says so instead if half of its heap is in use.

**Not covered** Auditors of earlier releases do not go back. A key that is enrolled after the revocation begins at the first voided batch, and `revoke --stolen` says so.
