# The control record

## The problem

Members, trust and pins each had several homes, and a hand-made quorum or a guard for each pair. They caused a quarter of all bugs so far. Changing certificates took 101 copied files, and enrolling one auditor 22.

## The record

One numbered record holds the roster, the trust file with its retired keys, the authorities, the limits on batches, and the *signers* who may make the next.
It names the digest of the one before, and its signatures are on its exact text, so no release has to serialise it alike. One pure function says whether it may follow, for ledger nodes, followers and commands alike.

| Rule | Why |
|---|---|
| It is signed by a signer of the record before. | The record says who did what. `control log` words each change from what differs, so no author describes their own. |
| A new ledger key is also signed for by a signing key in force, or by one that such a key has handed over to. | Trust files now spread by themselves, so the thief of an administrator's key could otherwise have every node believe his headers. |
| No retirement or revocation is undone. | This was a guard against old copies, which read every folder in reach. |
| Only a key in `unmarked` may be called not stolen, and that list only shrinks. | Earlier releases did not say why they revoked a key, and in a trust file that looks like a theft. Record 0 lists those keys. Allowing it for any key needs no field, but then a theft that was declared could be taken back. |
| If the record before says so, two people sign a lower demand, a new cosigner, a looser limit, an unpin, a shorter retention or a change of signers. | A new cosigner counts, since enough auditors of one's own meet any demand. Revoking needs one person, since it may be urgent. |

The first signer is the authority, under the name `admin`, so a cluster has no new key to lose. Once two people are needed that name goes, since everybody who can run a command has its key, and would count twice.

## Who orders two records with one number

Some changes are needed while the ledger is down: revoking, moving a voter, enrolling before the first start, and `restore` itself.

| Option | Verdict |
|---|---|
| The log decides, and a *forced* record is a marker in the anchor's chain of slots | Built first, with a model of 211,974 states. It has two arbiters that can race, so it needs two notions of "the record", a rule to overrule the log, and an entry by which the log adopts the winner. Every marker must also agree with the early slot. Dropped. |
| A majority of ledger nodes is read before and written after | What there was. It is no compare-and-swap: two copies of the folder could both pass, and the operator then put files right by hand. |
| A write-once name in the store | The store may be away for days while roots go on, and may be put back. |
| **A write-once name beside the anchor, `control/N`** | Chosen. One arbiter serves whether or not the ledger runs, on a bucket, a folder or etcd, and no slot changes. |

I had first ruled out "the anchor alone decides", because a batch's result would then depend on the anchor. That was a wrong guess: only the limits decide batches, so the leader logs just those, after the anchor has ordered them.
A change of members therefore logs nothing, and interrupts no open batch. `limits --set` returns once the log has them.

- **Any one ledger node claims the name for the command,** so the operator's machine needs no keys to the store. With none in reach the command claims it itself.
- **A folder anchor stands in for no silent node,** as in the commit, since a copy of the cluster folder has a copy of it. It takes one ledger node's word, or most of them running from that folder.
- **While the anchor is away,** keys can still be shut out. [That has a decision of its own](shut-outs.md), since the first way undid revocations.
- **A node takes no record from the anchor that shuts it out.** At first it did, and the simulator's old site then exited after a restore, where it should halt at the marker and say why.
- **A new or shortened anchor is refilled** oldest first, by `anchor found`, by each ledger node and before each claim. An old copy then finds its number taken.

## How it spreads

Every record has a new edition of the roster. Members already ask for later rosters each second, and the rollback check, Raft's recovery and freshness all compare editions. So a later roster is the sign to fetch records, and an idle cluster makes no further call between members.
Each ledger node reads the anchor twice in five seconds, for a record whose author reached none of them.

- **The record holds the roster's very text.** Auditors of earlier releases check the authority's signature on it, and its ancestors. Rendering it from fields would have to give the same bytes in every release.
- **The limits travel beside the record,** bound by a salted digest. I first had them inside, which would have shown every asset's name to blind auditors.
- **Records are flat files, `control-N.json`.** I first put them in a subfolder. Seven tests broke that copy a member's folder file by file, as operators' scripts and Kubernetes Secrets do.
- **An auditor follows only if its folder has a record.** `init` and `join` give it one. Any other member with none takes a chain that its own `ca.pem` has signed and its own trust file allows, which is the whole upgrade step.
- **An edit of `trust.json` by hand** is set aside, and the command fails once and names `control apply`. A warning alone would have passed over a demand that its editor took to be in force.
- **A member that knows no server's present key** fetches records from any whose certificate its `ca.pem` passes, and asks it nothing else. Records verify themselves. Without that, `certificates renew` locked out all who were not connected.
- **A roster counts on the authority's word only while the authority is a signer.** Before, one person with `admin/` could admit a member, and the next record took that in under its own author's name.
  A roster that only drops keys still counts, since a member with a full disk can keep no record. A ledger node whose folder was put back is offered a roster by a server that it does not know, and fetches the records from that server.
  Letting strangers offer records would be simpler, but anybody who reached the port could then have it check 19,000 signatures a call.
- **`renew` stops after its first step while an auditor runs that gives no version.** One of 0.3.0 fetches no roster, and was cut off at its next connection. Later releases do fetch it, but nothing tells them apart.
- **A server that refuses a record says so in a header of its status,** which `status` shows. Comparing numbers would need no state, but all servers may refuse alike. A command fails if half of the ledger nodes answer and do not take its record.
- **A change that takes two records cannot wait for a second person,** since the first would be in force meanwhile. Where two are needed, `enrol` refuses to raise the demand, and `control apply` does that afterwards.

## How it was tested

[A tester found ten faults](runs/control-record-tested.md), and each now has a test. [The jobs under load, and the upgrade of each release](runs/control-record-under-load.md) were run as real processes.

## What is left, in order

1. **Pins and the retention are still confirmed by `promises.rs`,** the second hand-made quorum. The record only says who ordered them, once people have keys of their own.
   The plan was to give each order a name beside the anchor. That would not do: the quorum is for a store that went back, and by default the anchor goes back with it. Only the nodes' disks then know of a pin, so most must be heard before anything expires, whatever they hold. It can go only where the anchor is apart, which would be a second way and not one less.
   To remove it, pins and the retention must become log commands, as the limits are. Raft's majority is then the only quorum, and its recovery already hears the disks. That takes new entries and checkpoint fields, which old ledger nodes halt on;
   a keeper that expires nothing until a barrier shows the log's policy in the store; `restore`, `anchor found` and `upgrade` taking the policy from old logs; a one-time import of `data/promised`; and a model, since a mistake deletes history. It is a redesign.
2. **The exchange's own folders are still copied** when their keys or the authority change, if `submit`, the desk or the monitor runs on another machine. They have no port, so they would have to ask for a certificate.
3. **The roster's comments** still carry the former ledger nodes, the former delegates, the next keys and the announced trust file. `76499c28` wrote most of them, so their reader must stay for the first record, and fields would be a second home until then.
   Nor can their writer go. Auditors of 0.3.0 refuse a roster with a field that they do not know, and later releases take one only if its comments name theirs as an ancestor.
4. **`old_copies.rs` guards only the first record** of an upgraded cluster. Clusters of `19374bec` and `76499c28` never run `upgrade`, so that cannot make the record for it.
   Without it, an old copy of their folder could bring a revoked auditor back in record 0, since members do not hold that record's auditors against their own. It can go once a release demands that a cluster has a record before it upgrades.
5. **The 300 ms offers of a later roster** can go once a ledger node reads the anchor's records before it passes the rollback check, and then only with an outside anchor.
6. **The store's address and the most rows** are still in each `node.toml`.
7. **Most refusals are still prose.** No decision in the product reads one. `can-stop` compared two sentences of a node's status, and now goes by its field `lacks`, which servers of earlier releases do not send.
   A head still compares a worker's status with the constant `NO_ROOM`, to choose its own refusal. The simulated operator matches words on purpose, since it stands for a person who follows the advice in them.
8. **A server that refuses records raises no alert.** Only `status` and the commands say so.
9. **Two records can still have one number if the anchor is lost or put back,** and an old copy of the cluster folder reaches it before any ledger node has refilled it. The nodes then keep their own, and the next command says which file to remove.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Control

One numbered, signed *control record* has the roster, the trust file, the authorities, the limits on batches, and who may sign the next. The code is in `rpc/src/control_record.rs` and `control/src/records.rs`, and [the journal]() has the alternatives.

1. **The anchor orders the records.** Each takes a write-once name beside it, through any ledger node or directly. So an old copy of the cluster folder loses the race and catches up, and a change needs no majority.
2. **Every member checks each record against the one before,** with one pure function. It fetches those that it lacks from any server, and writes `roster.toml`, `trust.json` and `ca.pem` from the newest.
3. **A new ledger key needs the word of the signing key in force,** and no retirement or revocation is undone. So the administrator's key alone has no header believed.
4. **The log gets only the limits,** by a command, so every result still follows from the log alone. Auditors get records without them.
5. **Only the anchor adds to the chain, but shutting a key out does not wait for it.** Such a change, made while the anchor is away, is a [*shut-out*](shut-outs.md). Members go by the newest record less all their shut-outs, until a record has taken those in.

### Change the members

A token works once, for a day, and a ledger node's needs `offline/`. Keep it private for that day, since a ledger node's fetches the secret and the signing key. The node's first key follows from the token and the ledger's secret, and `renew` has it make one that never leaves it.
Without `--invite`, the command writes a folder for you to copy. Start the node soon, since it counts as down until then.

Batches go on throughout, and an interrupted command is safe to repeat. If a repeat of `add --invite` is refused, remove that node, and add it again. Keep the number of ledger nodes odd, and wipe a removed one's disk.

Each change makes a signed *control record*, which every node fetches, and from which it writes its own `roster.toml`, `trust.json` and `ca.pem`. An old copy of `c` catches up in the same way, unless its authority or signing key is out of date.
Copy files by hand only for auditors that [follow no record](../docs/auditor.md#joining), and for clients that do not use the Rust code. A member or a copy of `c` that was not connected while every server it knew was replaced needs the newest `roster.toml` too. If a running server refuses a record, the command and `status` name it.

| While | You can |
|---|---|
| Any one ledger node runs | Make any change, but `certificates use` and `retire` need most ledger nodes, and a ledger node's `move` half |
| None runs, and the anchor is in a bucket or etcd | Do the same, with the store's keys on your machine. Give `auditor revoke` its `--last-batch`. |
| The anchor is away | Only shut keys out, with `auditor revoke`, or `remove` of a proof server, relay or desk. That takes one running ledger node. |

Servers go by such a *shut-out* at once, and the ledger nodes record it when the anchor is back. If another change reached the anchor first, the keys stay shut out, but a demand that fell beside the revocation must be set again.

To change a demand or a group by hand, edit a copy of `trust.json`, and run `rootbook control apply -c c FILE`.

### Require two people

With `--need 2`, two of them must sign a lower demand, a new cosigner, a looser limit, a new key for the approver once there are limits, an `unpin`, a shorter retention, longer-lasting links or a change of signers. The first person's command exits 1, and leaves a proposal for the second:

Revoking takes one person, unless it needs a lower `--require`. Every change, and `restore`, then needs a personal key. This does not bind whoever has the store's writing keys. Servers of earlier releases, and auditors that follow no record, admit a member on the authority's signature alone.
10. **Fallbacks remain for servers of `19374bec` and `76499c28`,** which run beside this release while they are upgraded one at a time, and for commands that meet an earlier cluster before its `upgrade`.
    Those that served only a running mix with earlier servers are gone, from the rollback check, Raft's recovery, `can-stop` and `ledger remove`.
