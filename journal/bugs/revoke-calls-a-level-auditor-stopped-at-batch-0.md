# `revoke` took a level auditor for one that had stopped at batch 0

**Status:** fixed

**Found by** a model that tested the fixes to trust files and auditors. [An earlier fix](revoke-key-shuts-out-the-only-key-that-can-cosign.md) caused it, and no release had it.

**How it showed** The auditor was enrolled as open and ran blind, or ran as two processes with half of the slices each. The advised `--last-batch 0` voided its receipts.

**Cause** Feed servers were asked about just the form and slices that it was enrolled with.

**Fix** They are asked about both forms. From the newest batch back, a search then looks for any cosignature by that key. It can miss a short stretch long ago, if the slices were split.

**Test** `one_that_cosigns_other_slices_than_its_roster_says_is_not_taken_for_stopped` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** A few more calls for an auditor that is behind.
