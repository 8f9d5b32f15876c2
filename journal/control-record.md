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
- **While the anchor is away,** a record that only shuts keys out is handed out if most ledger nodes answer that they cannot reach it either. That worked before, and a stolen key cannot wait.
  Only a node that has read the anchor since it started answers so, since a tester undid a revocation that was made while all were down.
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
- **A change that takes two records cannot wait for a second person,** since the first would be in force meanwhile. Where two are needed, `enrol` refuses to raise the demand, and `control apply` does that afterwards.

## Fixes that are not yet confirmed

[A tester found ten faults](runs/control-record-tested.md). The first four tests below passed once, on a build from before the last rebase. **No script has been run on the fixes**, so every line and script stays in the known issues.
First run the whole suite, clippy, the simulator's scenarios, and each script with its control. Then delete the scripts that pass, with their lines and the manual's warnings.

| Script | Change | Test |
|---|---|---|
| `renew-locks-out-the-submitter` | Records are fetched by the authority alone. The desk and auditors of 0.3.0 still need `roster.toml`, and `renew` says so. | `out_of_reach::members_that_slept…` |
| `used-token-works-again…` | The token names its anchor. | `out_of_reach::a_used_token…` |
| `applied-group-demand…` | Any higher demand, or a lost group, keeps the earlier file. | `choosing_trust::a_demand_on_a_group…` |
| `unsigned-proposal-stops-receipts` | It is refused before any record. The script expects a proposal, so it will be unclear. | `two_people` |
| `one-person-uses-an-unpin-order-again` | A pin catches up first. | none |
| `rival-record-undoes-a-revocation` | Narrowed: see item 8 below. No weakening passes for urgent, unless beside a revocation. | rpc's `a_lower_demand_passes…`, for the second half, not yet compiled |
| `killed-join…`, `damaged-record…`, `server-that-refuses…` | The claim is kept, `control log` fails, and a first record is not held against the server's own auditors. `status` still shows no server that refuses records. | none |
| `joined-node-cannot-be-moved` | Not fixed. Only the message is better. | none |

The simulator failed on two seeds. Both were read from their logs, and neither was replayed with its fix, which for the first was not even compiled.

- **28 with `--workers`:** a `move` was not confirmed, and the simulated operator did not repeat it as the message says. It now does. The folder gets its new key before the record is ordered, so the node cannot start in between.
- **12 with `--members`:** the record of an unconfirmed `add` reached the anchor late, and the new node's folder never got a roster. Any later change now gives it one. That this is why no batch was saved is a guess.

`an_old_site_runs_on_after_a_restore` failed before the record landed, and its fix has not been seen to pass either.

## What is left, in order

1. **Pins and the retention are still confirmed by `promises.rs`,** the second hand-made quorum. The record only says who ordered them, once people have keys of their own, and a ledger node refuses an unpin or a shorter retention that two have not signed.
   To delete the quorum, give each order a name beside the anchor in a sequence of its own, since pins are too many for records of 20 kB, and have each edition of the policy cite the last that it includes.
2. **A member still takes a later roster on the authority's signature alone.** That is how servers of `76499c28` and Raft's recovery learn of one. So two people guard the trust file and the history, but one can admit a member, and the next record takes that in under its own author's name.
3. **The roster's comments** still carry the former ledger nodes, the former delegates, the next keys and the announced trust file. Make them fields, and keep only the ancestors and the retired keys in the export.
4. **`old_copies.rs` guards only the first record** of an upgraded cluster. Move it to `migrate`, and have `upgrade` make that record. `data/papers/` can then go, since the records have every roster and trust file.
5. **The 300 ms offers of a later roster** can go once a ledger node reads the anchor's records before it passes the rollback check.
6. **The store's address and the most rows** are still in each `node.toml`.
7. **Most refusals are still prose.** `Refused` has those of the record, and `ControlRefusal` those of its rules.
8. **A record that was handed out while the anchor was away can get a rival,** if a second administrator reaches the anchor but no ledger node before those do. Nodes then keep the first, and the next command says which file to remove.
9. **`control sign --show` names what changes, and not to what,** for limits and groups.
