# The control record, tried as an operator

A model that wrote none of the code ran these on real processes: a debug build of `65101e0a`, on loopback, on a busy machine. Each trial ran once, and none is a measure of speed.
Unless a line says otherwise, `c` had no node's folder, and `submit` ran from a copy of `exchange/`, as on a machine of its own. No bucket and no worker was tried.

## What failed

Each had a script, whose control passed. All are fixed, and have tests in `crates/rootbook/tests`.

| Trial | Seen |
|---|---|
| `certificates renew`, with a `submit` every 0.4 s | It exited 0, and no batch was saved again. `add` and `use` are moments apart, so a member with no open connection knows only old keys, and can fetch no record. A stopped auditor, an old copy of `c` and an auditor's unused token were locked out too. So were auditors of 0.3.0, but only at their next start. |
| A used token of a ledger node, after `anchor found` | A second machine got the secret, the signing key and the running node's key. |
| `revoke --stolen` through etcd with no node running, a start while etcd was paused, and `desk remove` from an older copy | Two records had one number. The nodes kept the stolen key, and `status` showed nothing. |
| `control apply` with a demand on a group | No earlier file was kept, and a receipt from before failed under the published folder. |
| Two people needed, and one proposes `enrol --require 4` of 4, or `revoke --require 3` | The first of its two records was in force at once, and receipts stopped until the second person signed. |
| Two people unpin, an old copy of `c` pins again, and one person unpins | It was unpinned. |
| `move` of a node with no folder in `c` | It cannot write the signing key. |
| A bad bit in `control-1.json` | `control log` listed record 0 alone, also after a further change. |
| `join`, killed after 20, 40 and 80 ms | Each repeat was refused, and a draft folder stayed behind. |
| An auditor that 0.3.0 revoked, marked as the manual then said | No server took any record until it was given the marked `trust.json`. A later `revoke --stolen` exited 0 meanwhile. |

The manual was also wrong in these, and is corrected:

- `control apply` lowered a demand while the anchor was away, since only the roster is asked whether a record "only shuts out".
- Revoking takes two people where the demand must fall with it.
- An auditor that follows records, but was stopped during a change of authority, needs `ca.pem` and `roster.toml`.
- A repeat of `add --invite` is refused.

Two messages name files that do not exist if `c` has no node's folder: `anchor found` names `c/NAME/node.toml`, and `signing-key retire` an auditor's `trust.json`.
`control sign --show` says only "changes the terms of auditor-3" and "from 2 cosigners to 2" for a change of groups, so the second person cannot see what it is.

## What held

Where these include `renew`, the submitter was given the new `roster.toml` by hand.

| Trial | Seen |
|---|---|
| A ledger node, a relay and a proof server invited, joined and renewed under load, then `ledger remove` and `auditor revoke` | Each worked, and a second use of each token was refused. |
| A token that was 25 hours old, one of a removed relay, and a ledger node's for an auditor's folder | Each was refused. |
| `renew` killed six times and `signing-key change` three times under load, the last with a kill of a ledger node each time | Each repeat finished, and all 25 batches were saved. |
| `revoke --stolen` with every ledger node down and the anchor in etcd | They took it at their start, and receipts went on. |
| Then `renew`, `signing-key change`, the loss of every ledger node, and `restore` from the first copy of `c` | It asked for the signing key, then restored, and the auditor stayed revoked. |
| With two people needed: `enrol --invite`, `enrol --replaces`, `renew`, `signing-key change` and a change of authority | Each worked. A second signature was asked for the first two, and for `unpin` and a shorter retention. |
| With two people needed: `retire --stolen` while an auditor and the proof server were down, then `restore` | Both caught up. `restore` needed a personal key, and two people were needed afterwards. |
| The ways out that the manual now gives: `roster.toml` for a stopped auditor, one of 0.3.0 and an old copy of `c`, `ca.pem` too after a change of authority, and an earlier trust file made by hand | Each worked. |
| `signing-key use` with a ledger node down | It was refused. |
| A ledger of `76499c28`, upgraded with its auditors left running, then `split-keys`, `signing-key change` and `renew` twice | Receipts went on, also after the old auditors restarted. The first receipt still verified. |
| The same from 0.3.0, with the servers' folders in `c`, and a revoked auditor marked first | The mark held, and receipts went on until the auditors restarted. |

## The tests that changed with it

These were read, and not run.

| Tests | As strict as before? |
|---|---|
| `desk`, `workers`, `ranges`, `routes`, both `control_record`, the ledger's harness, the simulator and torture | Yes. They gain file names, routes or an `await`. |
| `choosing_trust`, `replacing_auditors`, `can_stop`, `gateway` | Yes. They make the old trigger in a new way. |
| `lasting_evidence`, `members`, `leaked_keys`, `unfinished`, and those on old copies in `shut_out` | Yes. An old file is now put right where it was refused, and they check the result. |
| `rosters` | Nearly. The deleted test's two cases moved to another. Gone are `restore` from a copy with a rival roster, and the check that a rival reached no ledger node before the next change. |
| `after_restores` | Nearly. An old copy is really restored only where the backup alone can tell. From the store it is only drilled. |
| `signing_key` | Nearly. Only the ledger crate's own test now shows that `use` is refused while a ledger node lacks the key. |
| `backup`, `rotation` | No. `restore` no longer says what to copy to a server that takes no record, and two refusals in a change of authority are not tested. |
| Those on majorities in `shut_out` | No, by design. A revocation that most ledger nodes have not taken now exits 0 with a warning. |

`backup`, `rotation` and `shut_out` have since got those refusals back, for a server that takes no record. One that is down no longer fails a change, since it reads the anchor when it starts.

The new `out_of_reach` submits from `c` itself, which is why it does not see the first fault above.
