# A proof server that a lagging relay had refilled let `restore` fork unasked

**Status:** open for followers of earlier releases and for a refilled relay, and otherwise fixed

**Found by** a model that followed up an earlier tester's lead.

**How it showed** With a folder anchor and no auditor, the relay was down for batch 2. The ledger nodes and the proof server's disk were lost, and the store and `seen` went back. The relay refilled the proof server, `restore` ended at batch 1 with no question, and batch 2 got a second header.

**Cause** `restore` asked about an empty disk only on a stopped machine, and a refilled one looked like one that had kept up.

**Fix** A proof server that starts with no accepted header writes `data/unconfirmed`. It removes that once it has every batch that a round of freshness knew of. Unless the anchor vouches, `restore` wants `--absent` for such a server, and for any running relay or proof server that has no header.

**Left** No disk has the lost header, so asking is all that it can do.

**Cost** That word, after such a server's disk was replaced while the ledger was down.

**Test** `a_proof_server_that_a_lagging_relay_has_refilled_is_no_witness_for_a_restore` in `crates/rootbook/tests/operations/known_later.rs`.

**The cold start** In one history the ledger stopped at batch 1, and the proof server's disk was replaced. In another it saved batch 2 while the relay was down, went back with its folder and `seen`, and that disk was replaced. Every disk and message is the same in both, whether or not the relay refills the server. So a start could only ask in both, as `restore` does. Asking about every new disk would stop a plain restart soon after `init`, or after a server was added. So each ledger node writes `data/witness-NAME-KEY` once it has seen a relay or proof server with a stored header and no mark, and takes those of its peers. A start awaits such a server if it is now empty or unconfirmed, and never a server on its first disk. The test is `a_server_with_a_new_disk_is_no_witness_for_a_start`.

That costs a `dismiss` behind a folder, or 3 s behind a bucket, when most ledger nodes restart before a server's replaced disk is level. Three older tests had an emptied relay beside a level exchange, which no longer passes unasked. They keep their assertions, on disks without these marks.

The mark at first had only the name, so a server that was added under a removed one's name held up a plain restart. A model that tested the fix found that, before any release: `a_server_that_replaces_a_removed_one_has_a_new_name_and_holds_up_no_start`.

**The auditor** cannot join through a relay alone, but had the same hole if a ledger node that was behind served it, or if the ledger was lost while it caught up. Users may hold receipts that it cosigned. It now writes the same mark and shows it in its report, until it has accepted the batch that the ledger names as its newest. `restore` wants `--absent` for such an auditor, and for any empty one, however few they are. A cold start counts it as it does an empty one, so that it needs `dismiss` if such auditors could have made a receipt. The tests are `an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_restore` and `an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_start`. The Python and TypeScript auditors keep the same mark, and all three say `is_unconfirmed` either way.

**An auditor that does not say**, as one of an earlier release or behind a relay of one, may have been refilled. Unless the anchor vouches, `restore` wants `--absent` for it: `an_auditor_of_an_earlier_release_is_no_witness_for_a_restore`. A cold start cannot ask, since every plain restart beside such auditors would then need a person.

**Still open**

- At a cold start, a refilled auditor of an earlier release counts. So does its disk in a `restore` that reads it on a stopped machine, and a proof server that an earlier release refilled.
- A relay keeps no mark, so it counts once a ledger node that was behind has refilled it.
- Ledger disks from before a server was first level do not know that it was a witness. Nor do any after `move`, which gives it a new key, until it is level again.

**Test of what is left** `testing/known/admitted/refilled-older-follower-lets-a-cold-start-fork.py`, expected to fail. It shows the proof server of an earlier release.
