# A one-node ledger took damage to its last entries for a torn tail

**Found by** a model that read the journal.

**How it showed** In a test of the crate, a power cut and one flipped bit dropped an acknowledged entry, and the node knew of no loss.

**Cause** The mark that follows a sync was not itself synced. Only peers made up for that.

**Fix** A lone voter syncs the mark before it acknowledges entries. After such damage it waits for an operator.

**Test** `crates/raft/src/log/tests.rs`: `a_lone_voter_never_takes_damage_to_its_last_entry_for_a_torn_tail`.

**Cost** A one-node ledger syncs each group of entries twice.
