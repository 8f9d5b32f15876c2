# Passing evidence on

## The problem

One auditor of four was shown a second header, halted, and posted the evidence to both relays. Thirty seconds later the other three still cosigned, and their receipts verified.
Feed servers only stored what was posted. `/v1/contradiction` gave a relay's own evidence alone, and auditors asked for it only while no batch came.

## Options

| Option | Reaches | Why not |
|---|---|---|
| A new route that lists all evidence, for each auditor to fetch and judge | New auditors | One auditor could make all others fetch four files of rubbish, up to 256 MiB, from each relay. Earlier auditors never call it. |
| The relay halts on posted evidence | All | Proof servers move to the ledger nodes, and each relay needs its files removed and a restart after a theft. Evidence that only open auditors may see would stop blind ones with no reason given. |
| The old route gives posted evidence, and auditors ask under load too | New auditors, and earlier ones on an idle ledger | Earlier ones go on cosigning a busy ledger, and they may be a quorum. |
| **That, and the server feeds those auditors nothing past the faulty batch** | All | Chosen. An auditor that asks when idle becomes idle, asks and halts. One of 0.3.0 never asks, and just cosigns no more. |

Either half leaves a hole. Without the asking, one relay that lacks the evidence keeps an auditor busy for ever. The faulty batch itself is still served, so that each auditor in a position to see the fault makes its own evidence.

The server judges first, under its own trust file, and again whenever that or the handovers change. So a declared theft frees the auditors with no step at the relays. Only its disk counts: the store keeps evidence for ever, and would never let a matter be settled.
Evidence that holds takes turns on the one route, since an auditor with a newer trust file may void the first piece and not the second.

## A wrong guess: "stolen keys alone"

The rule was that evidence is a thief's if stolen keys signed all of its headers. That was enough while only relays' own findings were passed on. But a thief needs only one header of their own:

- a false handover under the stolen key, beside the true next header, is a broken link;
- a header for a batch of an earlier key, beside the true one, is a fork.

Both hold, and with evidence passed on, a key that was declared stolen could have halted every auditor for ever. So any stolen header now voids a fork or a link, in all three auditors. For a bad slice or asset list only the second header counts, since it names the first.
`auditor compare` had the same hole, though users are told to have a stranger's receipt compared. It still says "contradicted", and no longer halts on a stolen key's header.

## The way back

An undeclared thief halts every auditor, and receipts stop. Roots go on, so the key can be changed. After `signing-key retire --stolen`, each auditor takes its new trust file, moves `data/evidence` away and restarts. `proven_forks.rs` in the operations tests does that.
Resuming unasked was rejected: the exchange writes the trust file, and could then end a halt by calling its own key stolen, with no auditor's operator having looked.

## What is left

- A dishonest exchange runs the relays, and can drop evidence. The defence is auditors that [watch each other](auditors-peers.md).
- Two certificates for one account go to no auditor, since they name it.
- A feed server keeps four files for each member. After four incidents, old files must be removed, or that member's next evidence is refused.
