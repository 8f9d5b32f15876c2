# `auditor revoke --last-batch` voids the key's statements, though nobody called it stolen, unless it has `--not-stolen`

**Status:** fixed

**Found by** a model that held the manual's promises against each other.

**How it shows** An open auditor was revoked with `--last-batch 1`. Its statement of totals at batch 1 then failed under the published files, against promise 7.

**Cause** `Ending::revoking` in `crates/rootbook/src/commands/auditor.rs` takes `--last-batch` for `--stolen`, since earlier manuals gave it alone after a leak. Asking for one of `--stolen` and `--not-stolen` would guess nothing.

**Fix** For an open auditor the command changes nothing, and asks for one of the two. Taking silence for `--not-stolen` was set aside: it would spare a thief's statements from whoever follows the last release's manual. A blind auditor signs no statement, so it needs neither.

**Test** `an_auditors_statements_outlast_its_key_unless_that_is_stolen` in `crates/rootbook/tests/commands/lasting_evidence.rs`.

**Cost** A script that gives an open auditor `--last-batch` alone must add a flag.
