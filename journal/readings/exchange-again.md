# A second reading of the exchange's side

This took up what [the first](exchange.md) left, and read its fixes, `reconcile`, the Python package and the commands that publish
trust files and rosters. The README's commands, and those for spools, links and reconciling, were run by hand, with an unreadable
folder, a second writer, a late drain, stray marks, an open file and an unsorted dump. Those six held.

## Finds

| What went wrong | Harm | Why no test saw it | Fix |
|---|---|---|---|
| With one digit of `issuer/secret` changed, `prove` and `verify` said that a funded account "held no BTC", with 30 cosigners. With a wrong `exchange/secret`, `reconcile` faulted every row of a true dump. | Wrong answer | Damaged secrets were short or not hex. Nothing ties a secret to its ledger. | `secret-check` lies beside each copy. |
| Our 1 had too many rows, or got no answer. Another writer had saved 1, and 2 with our rows. Our 3 was saved. In Python any rejection did it. | Wrong answer | The rejection was always in the log, and the client was Rust's. | A submit goes out only behind one in the leader's log, or behind a pipeline that is all saved. |
| An old `trust.json` or roster at the top was handed to every node. It revived a revoked auditor, undid `--same-as` or an earlier `--last-batch`, or dropped an enrolled one. | Wrong answer | Only ledger keys were compared. | Any listing, ending or merging that a member's copy has must survive, and the roster may admit no revoked key. |
| `--out` naming the input replaced the dump, in `reconcile`, `key` and `link`. | Loss of the user's file | Nobody tried. | Refused. |
| A `node.toml` with 0.3.0's printed settings stopped a ledger node at `clock_doubt_ms`. | Outage | The stored folder of 0.3.0 does not set it. | The line is passed over. By hand, all else that 0.3.0 prints for a ledger node, relay, proof server and auditor still reads. |

## Options

| Set aside | Why |
|---|---|
| Put the secret's hash in `trust.json` or a header | 0.3.0's verifiers refuse new fields. |
| Put it in `secret` itself | Issuers of the exchange's own read that file. |
| Have Python name its predecessor's ticket | It sends one batch at a time, so it knows each outcome already. It now needs no `rootbook-after-rows` at all. |
| Say `after_rejected` behind an unknown outcome | The caller would infer that the earlier batch was rejected. It is unknown too. |
| Merge the members' copies into an old trust file | Requirements and groups have no order, so they would go back in silence. |

## Suspicions that did not hold

- `reconcile` gave the right verdict and exit code for an empty dump, an empty file, a file of changes, a duplicate and an unknown id.
- Python's amounts are never rounded, whatever the caller's decimal context.

## What is left

- A folder of 0.3.0 has no `secret-check`, but for the `issuer/` that `split-keys` writes. A secret and its check that both come from another ledger pass.
- An old trust file or roster passes if the folder holds no newer copy. So does an old roster that differs only in nodes' keys or addresses.
- A request that is garbled in the log passes nothing on through a repeat. No test has a repeat answered from a full disk in the middle of a pipeline.
