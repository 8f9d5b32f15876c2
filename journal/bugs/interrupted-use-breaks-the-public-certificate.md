# An interrupted `certificates use` breaks a public certificate

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** Killed between `public-cert.pem` and `public-key.pem` and then repeated, it left a pair that did not match.

**Cause.** The repeat went by the certificate, which was written first.

**Fix.** The key is written first.

**Test.** `crates/rootbook/tests/operations/rotation.rs`, `a_public_certificate_whose_key_could_not_be_written_is_issued_again`.
