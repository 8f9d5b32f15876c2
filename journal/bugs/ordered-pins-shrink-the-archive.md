# Ordered pins cost a ledger node its oldest deltas

**Found by** a model that tested the fixes to proof servers. No release has it.

**How it showed** With the archive just under its limit, four pins were ordered. The first five deltas went, and batch 1 could no longer be rebuilt.

**Cause** Ledger nodes had begun to keep ordered pins. The archive takes no more than is left free, so each pin cost it half of the pin's size.

**Fix** For that limit, the archive counts ordered pins as free room. They make way before the disk fills, and now also for two bases, and no more of them than must.

**Test** `crates/ledger/tests/cluster/disks.rs`, `ordered_pins_cost_the_archive_no_delta_even_at_a_restart`.

**Cost** A split node's head does not count its workers' pins, so they need disks of their own.
