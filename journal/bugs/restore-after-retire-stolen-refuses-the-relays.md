# Between `retire --stolen` and the next batch, `restore` refused the relays

**Found by** a model that tested the operator's tools.

**How it showed** The ledger disks were lost while the handover was the newest batch. `restore` said that no relay gives deltas which both had.

**Cause** A relay is distrusted while its newest batch is under a stolen key. Only a later batch ended that, and there was no ledger to make one.

**Fix** `restore` also trusts a relay whose newest header is the one in `exchange/seen`, which the ledger itself gave. It still requires the restored history to hold that header.

**Test** `crates/rootbook/tests/operations/leaked_keys.rs`: `a_ledger_that_ends_at_a_stolen_keys_handover_is_restored_from_the_relays`.

**Limits** Without that `seen`, it still refuses, [and asks for it](restore-at-a-handover-does-not-ask-for-seen.md).
