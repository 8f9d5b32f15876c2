# A proof server that a lagging relay had refilled let `restore` fork unasked

**Status:** open for a proof server at a cold start and for other auditors than ours in Rust, and otherwise fixed

**Found by** a model that followed up an earlier tester's lead.

**How it showed** With a folder anchor and no auditor, the relay was down for batch 2. The ledger nodes and the proof server's disk were lost, and the store and `seen` went back. The relay refilled the proof server, `restore` ended at batch 1 with no question, and batch 2 got a second header.

**Cause** `restore` asked about an empty disk only on a stopped machine, and a refilled one looked like one that had kept up.

**Fix** A proof server that starts with no accepted header writes `data/unconfirmed`. It removes that once it has every batch that a round of freshness knew of. Unless the anchor vouches, `restore` wants `--absent` for such a server, and for any running relay or proof server that has no header.

**Left** No disk has the lost header, so asking is all that it can do. A cold start does not ask about a proof server.

**Cost** That word, after such a server's disk was replaced while the ledger was down.

**Test** `a_proof_server_that_a_lagging_relay_has_refilled_is_no_witness_for_a_restore` in `crates/rootbook/tests/operations/known_later.rs`.

**The cold start** In one history the ledger stopped at batch 1, and the proof server's disk was replaced. In another it saved batch 2 while the relay was down, went back with its folder and `seen`, and that disk was replaced. Every disk and message is the same in both, whether or not the relay refills the server. So a start could only ask in both, as `restore` does. That is not built: every restart with a new proof server would need `dismiss`, and so would one in the 5 s before an idle server confirms its disk.

**The auditor** cannot join through a relay alone, but had the same hole if a ledger node that was behind served it, or if the ledger was lost while it caught up. Users may hold receipts that it cosigned. It now writes the same mark and shows it in its report, until it has accepted the batch that the ledger names as its newest. `restore` wants `--absent` for such an auditor, and for any empty one, however few they are. A cold start counts it as it does an empty one, so that it needs `dismiss` if such auditors could have made a receipt. The tests are `an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_restore` and `an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_start`. The Python and TypeScript auditors and those of earlier releases keep no mark, and a relay of an earlier release drops it from a report.

**Test of what is left** `testing/known/admitted/refilled-proof-server-lets-a-cold-start-fork.py`, expected to fail.
