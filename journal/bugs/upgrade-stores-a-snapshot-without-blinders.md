# A proof server's late disk gave the ledger a snapshot without its blinders

**Found by** a model that reviewed the upgrade.

**How it showed.** `upgrade --node` on a proof server's machine began a run at a pin that the store did not lead to. That snapshot had zeros for its blinders, and relays put a snapshot's blinders in the open pieces that they serve. Those cannot match the signed totals.

**Cause.** Zeros stand for "not known", which suits an auditor's own store. Only ledger nodes and the cluster folder have the secret.

**Fix.** Without the secret, no such snapshot is added to a ledger's store. The message says to move a ledger node first.

**Test.** `commands/upgrade.rs`: `a_machine_without_the_secret_gives_the_ledger_no_snapshot_that_lacks_its_blinders`.
