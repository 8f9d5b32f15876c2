# Shutting a key out while the anchor is away

## The problem

The anchor orders [control records](control-record.md), with or without a running ledger node. But earlier releases could revoke a key while the anchor was away, and a stolen key cannot wait. So the ledger nodes took such a record into the chain on their own word.

That made two arbiters, and a tester had them disagree. An auditor was revoked through the anchor while no node ran. The nodes started while the anchor was away, and an old copy of the cluster folder removed the desk.
Two records had one number, the nodes went on trusting the stolen key, and they took no later record.

## Options

| Option | Verdict |
|---|---|
| Only a node that has read the anchor since its start may take such a record | Built first, and it mends the tester's case. In the other order, where the nodes take a record and go down before an old copy reaches the anchor, they still split for good. |
| Revoking waits for the anchor | One arbiter, and the least code. But the desk's thief would read every account for as long as the anchor is away, which no release has allowed. |
| The nodes hold a lease on the next number | It ends during the very outage that it is for. |
| The next command merges the two chains | Until somebody runs one, the anchor's revocation is not in force. |
| The anchor's record replaces the nodes' | Chains would be rewritten, and followers, which cannot read the anchor, need a rule for which wins. The loser's revocation must be kept beside it all the same. |
| **Such a record never joins the chain by itself. Only what it takes away holds, on top of any chain.** | Chosen. |

No rule can order the two, since each may be made while the other's arbiter is out of reach. But taking keys away needs no order: a set of keys only grows, and a last batch only falls.

## How it works

- A *shut-out* is an ordinary signed record that the anchor has not ordered. Members keep it as `shut-out-DIGEST.json`, and go by the newest record less all their shut-outs.
- Any one ledger node's word that the anchor is away will do, since nothing rests on a majority. The count of nodes, and the note of having read the anchor, are gone.
- Once the anchor is back, a ledger node claims the number for the latest. If that is taken, the shut-out stays in force, and the next command's record has it, from whichever copy of the folder.
- Its roster spreads as any other, which is all that auditors of earlier releases need. Servers also offer it to each other, since after a rival no later roster is left to be the sign of it. With no shut-out open, that costs no call.
- The next record's roster names a lost shut-out's as an ancestor too. Without that, an auditor that follows no records refused every later roster.
- Ledger nodes put it in the store at once, so a backup has it too, and `restore` takes it from either. At first they stored only the chain, and a restore from an old copy of the folder trusted the stolen key again.
  It lies among the control records, behind the line `shut-out`, so that it never passes for one of the chain.
- `restore` also refuses if a stored roster has ended a key and its record is nowhere. That alone would have left an operator with no newer folder to remember every revocation.
- Its author must be a signer of the newest record too, or a former signer could make one from an old record.

## What it costs

A record may do nothing else that a rival could lose. So a higher demand, `certificates use` and `signing-key retire` wait for the anchor. No batch is signed meanwhile.
A demand may fall beside a revocation, since too few auditors may be left. If a rival wins, the old demand holds again, and new receipts may wait for `control apply`.

`crates/rootbook/tests/operations/anchor_away.rs` has both orders of the rival, the case with none, and the restore.
