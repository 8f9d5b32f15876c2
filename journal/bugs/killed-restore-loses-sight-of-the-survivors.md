# A killed restore loses sight of the survivors

**Found by** a model that killed `restore` as it wrote the roster, and ran it from two copies of the folder at once.

**How it showed** With survivors that were behind, every later run said that one of them was still running and must be stopped. Of two runs at once, the one whose roster was refused still marked the anchor.

**Cause** The exchange's key is replaced before the nodes hear of it, and survivors were looked for only with the key in `exchange/`. Only the path that keeps the log checked that they had taken the roster.

**Fix** They are also asked with the keys that earlier runs replaced. Both paths need every survivor to take the roster before the marker is written.
Pushing the killed run's roster first was set aside, since that would shut out a ledger that has come back meanwhile.

**Test** `crates/rootbook/tests/operations/lost_majority.rs`, `a_run_that_ends_while_it_changes_the_exchanges_key_can_be_repeated`.
