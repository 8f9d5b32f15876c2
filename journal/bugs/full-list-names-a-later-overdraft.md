# With a full list of assets, a later overdraft was named

**Found by** a model that reviewed the fixes to rejections.

**How it showed** Row 0 overdrew a listed asset, and row 1 an unlisted one. The answer named row 1.

**Cause** [The remark](overdraft-called-too-many-assets.md) came from the rows of unlisted assets alone.

**Fix** If those have a fault, the slices close the other rows too, and the lowest row is told. Whatever they staged is dropped. The agreed reason stays, so old logs replay as they did.

**Test** `crates/ledger/tests/cluster/rules.rs`, `a_faulty_entry_of_an_unlisted_asset_is_blamed_for_its_own_fault`, on whole and split nodes.

**Cost** Such a rejection takes as long as any other overdraft.
