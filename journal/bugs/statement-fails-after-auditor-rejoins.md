# A statement ignored the batch's own cosignatures

**Found by** a model that tested the history.

**How it showed** After a needed auditor rejoined, `totals --out` for an earlier batch said that nobody vouched for it.

**Cause** The batch itself was tried only among the newest 256.

**Fix** It is always tried first, which also spares the statement its chain of headers.

**Test** `crates/rootbook/tests/commands/past/asking.rs`, `an_old_batch_has_a_statement_under_its_own_cosignatures`.
