# A second signer with 0.4.0 lowered the demand and revoked nobody

**Found by** the tester of the control fixes, a model. No release had it.

**Symptom.** `control sign` of 0.4.0 took a proposal to revoke a stolen auditor and to demand fewer cosigners. It did only the latter, and exited 0.

**Cause.** A proposal was a bare record, and 0.4.0 passes over the fields that name the steps to follow.

**Fix.** The file wraps the record, so 0.4.0 refuses it.

**Test.** An assertion on the file's form in `crates/rootbook/tests/operations/two_people.rs`. The tester's script failed before and passes now, as does its control.
