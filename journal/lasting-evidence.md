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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Checking old evidence

`verify` takes the oldest file that reaches the batch and passes the evidence, for each end of a statement. `prove`, `statement`, `totals` and `pin` choose in the same way, and all but `pin` take a folder in `--trust`.
With `-c`, `--desk` or `--auditor`, a command makes the earlier files from that member's own `trust.json`, which records earlier demands, and adds any `earlier-trust/` in its folder. No command believes the store's copies, which are not signed.

`--trust FILE` means that file alone. The Python and TypeScript verifiers and the page take only a file: give them the `up-to-batch-N.json` with the lowest N that is not below the batch, or what `rootbook trust` prints for a batch that is still kept.
If keys or demands changed during a statement's period, its opening batch's file goes in `--opening-trust`.

### After a routine change

| Change | Evidence about earlier batches |
|---|---|
| `certificates`, for a proof server, the desk or any other member | Holds under `trust.json` |
| A blind auditor goes, or the demand falls | Holds under `trust.json` |
| An open auditor changes its key, or goes | What it signed needs the earlier file. The rest holds under `trust.json` |
| `signing-key retire`, or the demand rises | Needs the earlier file |

Publish `trust.json` and `earlier-trust/` together after each change. A copy of an earlier file from before the last change of the ledger's keys passes no retired key's header, since it cannot show which have been stolen since.
The store learns of `earlier-trust/` from a ledger node's folder, so copy it beside one of them. Several changes at one batch may give `up-to-batch-N.2.json` and so on.

A lower demand ends at the newest batch, so `auditor enrol` raises it only while most ledger nodes answer. A revocation may be urgent, so it goes ahead, and ends that demand at the last batch in the anchor, the store or `exchange/seen`.
A higher demand holds from the command on: a later batch that meets only the old one is "not yet cosigned". So publish the files at once, and copy `trust.json` to the desk. A user who keeps an outdated file can save a receipt that only that file passes.

### After a theft

Nothing dates a statement's signature, so all that a stolen key signed goes. Make those statements again.

| Stolen key | Command |
|---|---|
| An auditor's, even one that was revoked long ago | `auditor revoke --stolen`. For an open auditor, `--last-batch` needs that or `--not-stolen` |
| A proof server's or the desk's | `prover remove --stolen`, `desk remove --stolen` |
| A signing or certifying key, or a key that a proof server or desk had before its present one | `signing-key retire --stolen` |

`signing-key retire --stolen` withdraws every earlier signing key, the certifying key, and every former key of a proof server or the desk. To spare a certifying key that never leaked, or such a signing key that was retired at an earlier change, name it with `--not-stolen KEY` at every such run. A certifying key has `last_batch` 0 in `trust.json`, and `issuer/` gets a new one either way. After `certificates use` that includes the key being replaced, so a machine signs no valid statement until it has its new one.
It reads the store for keys that an earlier release took out of the roster. If it cannot, it publishes the rest and exits 1: run it again. If the store has lost those rosters, only a whole change of signing key, ending with `retire --stolen`, reaches such a key.

No command undoes these. Each earlier file that a command finds is first held against `trust.json`, so an old copy brings no stolen key back. That takes the newest `trust.json`.

No command chooses a file for a header that a stolen key signed, because its thief picks the batch and so the file. Name that file with `--trust` only to make evidence from your own history, or to check what you saved before the theft.

### Limits

- `trust.json` lacks a demand that an earlier release raised, until the next `auditor enrol` or `revoke`. Until then a desk or auditor needs `earlier-trust/` in its folder.
- If a revocation or an earlier release raised the demand while the ledger was down, its `up-to-edition-N.json` has no last batch, and no command chooses it. Name it with `--trust` for a receipt that no other file passes.
- An auditor's key that an earlier release revoked counts as stolen. If it never leaked, say so with `auditor revoke --name NAME --last-batch N --not-stolen`, and `--key` if that name has several. Once this release has been told `--stolen`, that stands.
- Verifiers of earlier releases accept receipts under an earlier file, but endorsed totals only under the `trust.json` of their day.
