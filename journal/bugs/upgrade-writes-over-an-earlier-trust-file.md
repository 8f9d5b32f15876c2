# The first record after an upgrade wrote over an earlier trust file

**Found by** the tester of the control fixes, a model. No release had it.

**Symptom.** An auditor had left a group under 0.4.0. After the next release's first record, the receipts from before that failed with every verifier.

**Cause.** 0.4.0 noted no term for such a change, so its file was the only copy. `Shelf::cut_back` took every laxer file past the last noted rise for a false one.

**Fix.** Only the record that makes a rise cuts back every laxer file. Any other cuts back only a file that demands a lower count.

**Test.** A test in `crates/control/src/members/terms/tests.rs`, which was not run on the old code. The tester's script failed before and passes now, as does its control.
