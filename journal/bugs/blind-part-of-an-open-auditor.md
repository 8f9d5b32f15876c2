# `enrol --part-of` took a blind part for an open auditor

**Status:** fixed

**Found by** a model, which listed it among the leads.

**How it showed** Without `--open`, the command exited 0, and listed a part that can vouch for no totals.

**Cause** Only a node's next key was held to its form.

**Fix** Every key that serves under one name must have one form. Trust files that already mix them still work.

**Test** `an_open_auditor_gets_no_blind_part` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** None.
