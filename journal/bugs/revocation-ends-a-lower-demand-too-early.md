# A revocation that raised the demand while the ledger was down failed the newest receipts

**Status:** fixed

**Found by** a model that read the fixes.

**How it showed** With the newest batch in neither the store nor `exchange/seen`, its receipt failed under the published folder.

**Cause** Only those two were asked where the lower demand ends.

**Fix** The anchor is asked too, and it has every saved batch. If that is out of reach as well, the file with no end must still be named.

**Test** `a_revocation_that_raises_it_meanwhile_ends_the_lower_one_where_the_anchor_does` in `crates/rootbook/tests/commands/choosing_trust.rs`.

**Cost** None.
