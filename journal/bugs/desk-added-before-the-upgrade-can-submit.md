# A desk that was added before the upgrade could submit

**Found by** a model that tested the support desk.

**Cause.** Servers of earlier releases give the desk the exchange's rights, and `desk add` checked nothing.

**Fix.** It refuses until the upgrade has founded the store's history. A named store is not enough, since `upgrade --ahead` names it too.

**Test.** `crates/rootbook/tests/commands/upgrade.rs`: `a_desk_is_added_only_after_the_upgrade`.
