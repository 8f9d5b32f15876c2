# Evidence that outlasts keys

We ran five routine changes on small clusters of real processes. Each had a receipt, the exchange's statement, an auditor's statement and endorsed totals, made both before and after it.

| Change | Before this work |
|---|---|
| Every TLS key | All held under `trust.json`. |
| The signing key; a higher demand | All held, but old evidence only under a file that the reader had to pick. |
| An open auditor's key; its replacement | **No file passed** its statement or its totals. |

Afterwards all of it held, in all five runs, with `--trust` naming the folder.

The run with a higher demand misled us at first. New evidence about old batches passed, but only because the newcomer had cosigned the whole short ledger. The test leaves it stopped.

## An auditor's old key

Nothing dates a list signature or an endorsement, and `revoke` could not tell a routine end from a theft, so it voided them always.

| Option, argued and not built unless chosen | |
|---|---|
| Count a retired key under the newest file, up to its last batch | Three verifiers and the spec change, and every discarded disk becomes a risk under the file that all users hold. |
| Have the new key sign everything again | Customers hold the statements, and the batches expire. |
| **Keep an earlier file at the key's end, and record in the newest whether it was stolen** | No verifier changes. The record is a group, which 0.3.0 takes for free text. |

The group marks the good case, so keys that earlier releases revoked stay void. Their runbook reported a leak with `--last-batch`, so that flag still means a theft, unless `--not-stolen` says otherwise.

A later open auditor must be able to sign for a batch under a retired signing key, which only the earlier file lists. So earlier files gain such auditors, with a range of batches that is empty.

## Finding the file

[Choosing by batch was set aside before](trust-files.md), since a thief picks the batch. That holds for a stolen signing key, so commands never choose for its headers, and `--trust FILE` still means one file.

The published file lacks retired signers, so it cannot say which of them are stolen. An earlier file supplies them only if its other ledger keys equal the published ones, which every theft changes.

Ledger nodes on their own machines never see `earlier-trust/`. The store then has only each `trust.json` with the batch at which a node first read it, and the next one's batch ends it.

A mandate was under the newest signing key, which a user's trust file of the time does not know. It is now under the key of the closing batch, while the ledger node still has that and it is not stolen.
