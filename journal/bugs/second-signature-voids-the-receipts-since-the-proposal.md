# The second signature voided the receipts since the proposal

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** Ann proposed to replace the open auditor, or to demand a cosigner of a new group. Bo signed some batches later, and the receipts of those batches failed under the published files.

**Cause** The proposal named the last batch of the old key or the old terms, which went on being in force until it was signed.

**Fix** A proposal leaves that batch open, and `control sign` adds it in a record of its own. One that was given `--last-batch` is refused if the key has cosigned since, unless it is called stolen. [The decision](../past-terms.md) has the rest.

**Test** `a_replaced_auditor_counts_until_the_second_signature` and `the_terms_in_force_hold_until_the_second_signature_and_no_longer`, in `crates/rootbook/tests/operations/past_terms.rs`.

**Cost** `control sign` makes up to four records, and needs the ledger. If it is killed between them it must be repeated.
