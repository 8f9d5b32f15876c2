# An auditor skipped batches while the only ledger node that had them restarted

**Found by** a model that tested ledger nodes and followers (`core2`).

**How it showed.** Every relay called them gone, though that node was back five seconds later. They were never cosigned.

**Cause.** Only an auditor waited for a silent source. A relay took the word of half of the ledger nodes, and passed it on as certain.

**Fix.** A relay that is asked for an old batch waits as an auditor does, and says 503 meanwhile.

**Test.** `crates/feed/tests/feed/doubts.rs`, `a_relay_waits_for_a_silent_ledger_node_before_it_calls_a_batch_gone`.

**Cost.** A dead ledger node delays by ten minutes an auditor that must skip. One that is down for longer is still given up.
