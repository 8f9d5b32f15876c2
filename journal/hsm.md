# The signing key in an HSM

**Problem.** The key that signs headers was a file on every ledger node, in `offline/`, and in each copy of those. Whoever read one could sign a second history and halt every auditor, for as long as nobody noticed.

## What stands for the key

Nine things use the signing key or hand it on: genesis, each header, the desk's certificates, mandates, `join`, a change of key, the list of retired keys, the first control record and `restore`.

| Option | Why not |
|---|---|
| A section in `node.toml` with the module, the token and a label | Each of the nine would need a second way, and a change of key would edit every node's settings. |
| A PKCS #11 URI in the key's file | That file is sent to nodes, and the module is code that they would run. Sites also name their tokens differently. |
| **The key's file holds only its public key, and three variables lead each machine to its HSM** | Chosen. Copying, sending and numbering keys stay as they were, and only signing differs. |

The private key is found by its public key's `CKA_ID`, so one from a vendor's key ceremony works too. A key after one in an HSM goes there as well, unless `--no-hsm` says otherwise, so a routine change never puts it back into files.
Rootbook does not copy keys between HSMs, which only a vendor's tool can do. `signing-key use` is refused until every ledger node has made a trial signature with the new key.

The certifying key stays a file in `issuer/`. The web tier signs with it for each link, and it cannot sign a header.

## An HSM that fails

One thread makes every call, and callers give up after 2 s. A second thread would not help with a call that hangs, since modules have locks of their own.

| Question | Chosen | The other way |
|---|---|---|
| A node cannot sign a sealed header | It takes the signature from a peer, which is the same bytes. It starts to ask after 100 ms. | Waiting for the lead to move would hold that root up for 3 s, and stop the node's results meanwhile. |
| The lead | The node counts as hindered, so it hands over, and campaigns last. | Forbidding it to lead would leave no leader if its log were the only one that could win. |
| No HSM answers | The batch stays sealed, and is published once any does. | Halting, as for a key that is missing, would need a restart. |
| A wrong PIN | It is tried once for each process. A mended file is taken up. | Trying once a second would lock the token within seconds. |
| The desk asks for 128 certificates | They take turns, so a header waits behind one at most. | |

Every signature is verified before it is used. An HSM that adds randomness to its signatures is refused, since two nodes would then store different bytes under one name.

## A key that is lost before `use`

`add` went on with the key that it had begun, and `use` rightly refused one that no node could sign with. So the key in force could never be changed again.

| Option | Why not |
|---|---|
| Delete the lost key's files, and use its number again | A node or a copy of the folder that missed that would have another key under the same name. |
| Replace a key whenever the HSM cannot sign with it | An HSM that is away looks the same, and a key that has leaked signs well. |
| **`add --replace` makes the next number's key, and the lost one stays as a file** | Chosen. It was never in a header or a trust file. |

It must not pass over a key that the ledger is about to hand over to, since `retire` would then leave that out of the trust file. So it first asks the leader to change to the key in force. That is refused once `use` has been logged, and otherwise does nothing. Like `use`, it needs every ledger node.

## Speed

SoftHSM adds under a millisecond to a root. These are three runs of `SECONDS_EACH=8 bench/cluster/hsm.py`, in a release build on a quiet machine of 32 cores, each of 40 streamed batches of 50,000 changes.

| Close to root, ms | Key in a file | In SoftHSM |
|---|---|---|
| Median | 9.05, 9.38, 10.26 | 9.70, 10.31, 10.29 |
| Slowest | 13.1, 16.4, 13.9 | 15.5, 14.5, 21.2 |

The signature comes after the anchor's write and cannot overlap it, since nothing may be signed before it is anchored. Each node asks its HSM once for each root, and once a second for each key.

## Open

- **Only SoftHSM 2.6.1 has been run.** A real HSM must have Ed25519, as `CKM_EDDSA`, and adds its own round trip to every root.
- The simulator has no HSM.
- A key that every HSM loses after `use` ends the chain, even if no batch has handed over to it yet.
- The vendor's library runs inside the node, so its crash is the node's. A call that never returns needs a restart.
- An invitation of a ledger node, a change of key, `genesis` and a `restore` of lost batches need the HSM on the machine that runs them.
- The keys of the authority, members and auditors are files.
