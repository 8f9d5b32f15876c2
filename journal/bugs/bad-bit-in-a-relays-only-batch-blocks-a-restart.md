# One bad bit in a relay's only batch blocks a restart

**Status:** fixed

**Found by** a model that checked the promises from outside. Simulator seeds 9202675 and 9204445 are this.

**How it shows** The ledger has no batch past genesis, and the default store. A bit flips in a relay's `archive/000000000000.batch`, and most ledger nodes restart. They wait for "an empty disk" on that relay until `dismiss`. With one batch or more, the same harm mends itself.

**Cause** The relay has no earlier header, so it counts as an emptied witness. It cannot repair its cache, since a ledger node feeds nobody before the rollback check.

**Fix** I had thought that the relay cannot tell a ledger at genesis from one whose later batches it has lost. But its file of headers still has the damaged batch's header, which `restore` already reads from a stopped relay. A running one now shows that too. Seed 58 of `--ranges` met this bug.

**Test** `a_relay_whose_only_batch_is_damaged_still_shows_its_header`, in `crates/feed/tests/feed/relaying.rs`.
