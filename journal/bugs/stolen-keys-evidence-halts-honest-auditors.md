# A thief's header halts honest followers after its key is retired

**Status:** open. No fix has been tried.

**Found by** a model that tested the fixes to halts and evidence.

**How it showed** A relay that had followed a thief for one batch was started again without being emptied, after `retire --stolen`. An auditor and a proof server on the true chain halted on the two headers.
Once, just after `retire`, the ledger node halted too.

**Cause** By reading, `Keyring::check` takes a stolen key's headers up to its last batch, so the fork holds. Filtering `replica/src/follower/relayed.rs` is not enough, since proof servers do not ask that route.

**Test** `testing/known/review-replica/stolen-keys-evidence-halts-honest-auditors.py`, expected to fail.
