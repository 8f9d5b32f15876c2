# `unpin` kept no base while the ledger nodes ran `dcf91ee`

**Found by** a model that reviewed [the check in `unpin`](unpin-ends-a-pin-that-no-base-replaces.md).

**How it showed** During an upgrade, with every node up, `unpin` ended the only base of a day.

**Cause** A catalog of `dcf91ee` has a schedule but no period. That was read as a period of 0, which asks for no bases.

**Fix** A period that is not stated is `None`, and the defaults apply if no ledger node states one.

**Test** `a_ledger_node_that_states_no_period_is_not_one_that_has_none`, in `crates/history/src/only_base.rs`.

**Cost** A ledger of `dcf91ee` with `pins.every_ms = 0` may keep an unpinned batch for eight days.

**Limits** Read in the code, and not run: nodes of earlier releases let a withdrawal end an order for a base. So while no upgraded node holds the pin, it goes, though `unpin` says that it stays. The changelog says to upgrade the proof servers first.
