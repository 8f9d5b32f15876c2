# `can-stop` let the last copy of cosignatures go

**Found by** a model that reviewed the move to the store, before its release.

**How it showed** With the auditor stopped, both relays were replaced in turn as the runbook says. The last batches were left with no receipt.

**Cause** It asked only about batches, and the test that would have shown this had gone with backfill.

**Fix** A feed server's unstored cosignatures and evidence must each be on another ready one, or reach the store. It waits up to 10 s for cosignatures.

**Test** `crates/rootbook/tests/operations/replacing.rs`.

**Limit** A feed server that does not answer cannot be asked, and may go.
