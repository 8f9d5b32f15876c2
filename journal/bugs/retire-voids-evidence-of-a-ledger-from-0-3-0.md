# A routine `signing-key retire` voided evidence of a ledger from 0.3.0

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it showed** An absence that a user saved between `use` and `retire`, with a key that 0.3.0 had issued, then verified under no published file. Before `split-keys`, nor did a statement by the exchange.

**Cause** Under 0.3.0 the signing key also certified. The only file that kept it ended at its handover, so none had both that key and a later batch.

**Fix** On an upgraded ledger, `retire` also keeps a file up to the newest batch. Letting the retired key certify at every later batch was set aside: old links would go on proving absences, but the old copies of `exchange/` would keep the very power that the change is to end.

**Test** `an_absence_that_a_signing_key_of_0_3_0_certified_outlasts_that_key` in `crates/rootbook/tests/commands/choosing_trust.rs`.

**Cost** Until `--stolen`, that file also passes a thief's cosigned chain up to its end, as the published one did until `retire`. An absence at a later batch still needs a new link.
