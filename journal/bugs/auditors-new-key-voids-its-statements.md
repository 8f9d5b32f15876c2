# An auditor's new key voids its old statements

**How it showed** After `auditor revoke --key` or `enrol --replaces`, no published trust file passed the statements or totals that the old key had signed.

**Cause** Nothing recorded whether a revoked key had leaked, so every one was treated as stolen.

**Fix** A routine end [keeps an earlier trust file](../lasting-evidence.md), and `--stolen` takes the key out of those.

**Test** `an_auditors_statements_outlast_its_key_unless_that_is_stolen` in `crates/rootbook/tests/commands/lasting_evidence.rs`.
