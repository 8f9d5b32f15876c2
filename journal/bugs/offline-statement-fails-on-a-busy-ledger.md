# An offline statement with no end failed on a busy ledger

**Found by** a model that asked for statements, as the exchange and as an auditor, while batches kept coming.

**Cause:** It closed at the newest stored batch. Cosignatures are stored up to a minute later, so that batch never had any, and the message blamed the auditors.

**Fix:** It closes at the last batch whose cosignatures are stored, and says so. An end that is named is never moved, and its refusal mentions the delay. Waiting instead would cost a minute each time, and would not help on a stopped ledger.

**Test:** `crates/rootbook/tests/commands/statements.rs`.
