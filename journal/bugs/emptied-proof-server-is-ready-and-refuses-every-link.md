# An emptied proof server is ready, and refuses every link

**Status:** fixed

**Found by** a model that recorded a run and held it against the promises.

**How it showed** Links expired, the ledger nodes were down, and a proof server started with no data. It passed `/readyz`, and gave every link a 503.

**Cause** Only ledger nodes gave out the keys that check tokens, and readiness did not look at them.

**Fix** While no ledger node answers, it asks the other proof servers. With no key at all it fails `/readyz`.

**Cost** If every proof server is new, links still wait for a ledger node. A proof server can give a new one false keys until then.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `while_the_ledger_is_down_an_emptied_server_gets_its_keys_from_another`.
