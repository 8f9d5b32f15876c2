# An auditor stated totals from a history that it had not accepted

**Found by** a model that tested the history.

**How it showed** After the exchange signed a second batch 2, `totals --auditor` gave that one's totals and exit 0.

**Cause** The commands believed any header that the ledger had signed.

**Fix** `totals`, `rebuild` and `prove` hold the header against the auditor's own: that of the same batch, or else the nearest, through up to 4,096 linked headers. A fork writes evidence, and so halts the auditor.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `an_auditor_gives_no_answer_from_a_history_that_it_did_not_accept`.

**Cost** A batch over 4,096 from any header that the auditor holds is not linked, since that could take millions of headers. The feed must then only serve the nearest such header too.
