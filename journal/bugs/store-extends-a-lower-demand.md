# The store extended a lower demand

**Found by** a model that tested the support desk.

**How it showed.** The demand rose to two cosigners after batch 1, and the ledger node got the new trust file after batch 4. `prove` and `verify` with `-c` or `--desk` passed batch 3 with one cosigner.

**Cause.** A stored edition was taken to be in force until a ledger node learnt of the next.

**Fix.** An edition counts only if its demand is the newest file's. Another demand needs a file from `earlier-trust/`, which the changing command dates.

**Test.** `crates/rootbook/tests/commands/lasting_evidence.rs`: `a_lower_demand_does_not_last_until_the_store_learns_of_the_higher`.

**Cost.** Where no ledger node sees `earlier-trust/`, the desk and auditors need a copy for batches from before the change.
