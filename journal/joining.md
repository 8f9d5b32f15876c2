# Keys that no operator copies

## The problem

Every key was made in the cluster folder and copied out. `init` wrote 24 private keys there, a change of certificates took 101 copied files in three rounds, and a new signing key 24 files and five restarts.

## Certificates

A server whose folder is not in the operator's reach makes its own next key, and is sent only a certificate. If the operator does keep a copy of its folder, the key is made there and sent along, since the manual has people replace a lost machine from that copy.
Both run the same two functions, in `admin/src/own_keys.rs`.

`use` once dialled every node with every next key, which needs the private keys. It now requires that each server which answers has taken the record that lists them.
`certificates renew` stops before the last step while a server is down, so it never shuts one out. It has no `--authority`: an auditor that follows no record must be sent `ca.pem` in between, and no command can know that it was.

## The signing key

It is made in `offline/` as before, and sent to each ledger node, which loads it without a restart. A node takes it only with a signature by the key in force. Otherwise `admin/` alone could have the ledger hand over to a thief's key.

## Joining

`add --invite` must return at once, and `join` must then be enough. But a server needs two signatures by the authority on its key: its certificate, and the roster by which stock clients and earlier auditors pin it. The authority is not online.

| Option | Verdict |
|---|---|
| `add --invite` waits for `join`, and signs the key that it made | The only one in which the first key is made on the node, with the authority offline. But both commands must run at once, which no script that passes a token along can do. |
| Ledger nodes hold a second authority | They could then sign rosters, and stop their own removal. Every outside auditor would need a new `ca.pem`. |
| The token is an intermediate authority | `ca.pem` allows none, and the roster would still lack the key. |
| The token is the first key | It would work for as long as that key, and not once. |
| **The first key follows from the token and the ledger's secret** | Chosen. `add` works it out in memory, lists it, and stores it nowhere. A ledger node works it out again for the first machine that shows the token. |

So **a node's first key is not made on its machine.** Whoever has both the used token and the secret can work it out, until `certificates renew NAME` has the node make its own.

- A write-once note beside the anchor makes the token work once, at whichever ledger node. A new anchor has no notes, so the token names its anchor. It also ends after a day.
- `join` keeps the random number of its claim in `DIR.joining` until it has finished, so that a repeat after a kill passes for the same machine.
- A ledger node's token has a signature by the signing key in force, and only then does a peer give it that key and the secret.
- The token carries `ca.pem` and the digest of its control record, so the newcomer believes no server on first sight.
- `move` gives a token if the node's folder is not in reach. The new machine then starts with the default settings and no data.
- An auditor makes its own key, as ever. Its token holds no secret, and only fetches the public files.

## Not done

`--workers` and `ledger split` still write a folder to copy. A node with a read-only folder must be given its keys as files. No command destroys an old signing key on the nodes.
