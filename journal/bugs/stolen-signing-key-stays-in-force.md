# A leaked signing key stays in force after an unfinished change

**Found by** a model that tested the operator's tools (`operator`).

**How it showed.** A change stopped after `signing-key use`, and its key leaked. `add`, `use` and `retire --stolen` all succeeded, made no key, and listed the leaked one as trusted.

**Cause.** `add` took any key that `trust.json` lacked for the next one, without asking the ledger.

**Fix.** `add` asks for the handovers, and refuses if that key signs already, or if no ledger node answers. It says when it offers a key that was made earlier. `use` says when the handover is past.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `a_key_that_signs_already_is_not_passed_off_as_the_next`.

**Cost.** A repeated `add` needs a ledger node to answer.
