# A pause of the bucket halts every old ledger node in a rolling upgrade

**Status:** fixed for a pause of the bucket. A restart of the old nodes can still do the same.

**Found by** a model that tested backups, restores and upgrades.

**Trigger** One fault. One follower of a ledger of `76499c28` runs 0.4.0, and the bucket pauses for 2 s.

**How it showed** The old nodes said that a slot or an entry "was written by a later version", and halted. No batch was saved, and `can-stop` said no for every node.

**Cause** After 500 ms any node writes a slot that is late, and a new one wrote version 2. The old nodes could then not use the anchor, and gave up the lead. The new leader's first entry halted them.

**Fix** [The log chooses the format](../one-format.md#the-log-chooses-the-format). A slot keeps the version of the one before it until a newer entry is committed. While its entries would halt most voters, a new node leads only as a last resort.

**Test** `crates/ledger/src/rules/machine/tests/formats.rs`, and `a_marker_keeps_the_version_of_the_slot_before_it` in `rules/slot.rs`. No test of the suite mixes real releases. The tester's script does, and was right with eight pauses.

**Cost** An election may take 700 ms longer while the log is of the older format and most voters are not known to be new. That includes the first start after all were upgraded at once.

**What is left** A model that tested this fix found that the last resort is itself a halt. If no old node leads for 700 ms, as when both restart, the one new node wins, and its first command halts them. Only upgrading them all brings batches back. Nothing is lost.
A leader whose entries would halt most voters should log only its empty first entry, which levels their logs, and then hand over. That has not been tried. Never standing is not enough, since it may have the longest log.

Once most voters are new, one of them may take the lead after any fault, and the rest then halt until they are upgraded. 0.4.0 itself keeps the fault, so go from `76499c28` straight to this release.
