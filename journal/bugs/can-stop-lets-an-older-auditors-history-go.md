# `can-stop` let an older auditor's history go

**Found by** a model that tested the operator's tools (tools3).

**How it showed.** An open auditor of dcf91ee alone could rebuild batch 3, and `can-stop` agreed.

**Cause.** A report without `history_from`, or no report, was taken to mean that it keeps no history.

**Fix.** An auditor that keeps none reports the batch after its newest. An open auditor that does not say is taken to have every batch.

**Test.** `crates/rootbook/tests/operations/upgrade.rs`: `an_open_auditor_that_does_not_say_what_history_it_keeps_is_no_spare_until_it_is_upgraded`.

**Cost.** Once nobody else reaches back to genesis, there is no yes for an open auditor that is of an earlier release or another make, or that no upgraded feed server has heard from. Auditors take no calls, so nothing else can tell.
