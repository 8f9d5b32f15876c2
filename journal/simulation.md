# Seeded simulation

**Problem.** The faults that matter here need three or four things to go wrong in one order: a rolled-back disk,
then a pruned batch, then a peer that lags too. Real processes meet such an order rarely and never twice.

## How it is built

| Choice | Options | Why |
|---|---|---|
| Where to cut | Mock each role's collaborators, or replace only the host | Only the host. Everything above `Disk`, `Network`, `Clock` and `Workers` is the shipped code, HTTP included. TLS is left out, since its randomness would spoil replay. |
| Threads | Run jobs inline, or as tasks after a random delay | Delayed tasks. Inline, a sync would always finish before the next message, and a power cut would never find anything unsynced. |
| Seeing headers | Trust what clients fetch, or watch the wire | Every byte sent is searched for signed headers. A second header that only a relay saw would otherwise go unnoticed. It also gives the time of publication, which the check of `stale` needs. |
| Faults | All kinds in every run, or a random subset | A subset. With 15 kinds and about 22 faults a run, a given pair would seldom meet twice. |
| Isolation | Threads, or a process for each seed | A process. A panic fails one seed, and no library's global counter carries over. |

A seed costs 0.65 s of one core, or about 0.5 s with fat LTO. The profile is flat: the largest item is openraft's
own validation, at 6%. So 100,000 seeds are some 15 core-hours.

## What it found

| Seeds | Fault | Fix |
|---|---|---|
| about 1 in 5 | After one failed write, a ledger node called itself halted and waited for a person. It answered no roll call either, so the next restart of any other node stopped the ledger. | The process ends, and the restart repairs the log. `halted` is kept for contradictions. |
| 118, 165 | **Wrong answer.** A saved id sent again to a full disk was called rejected. The client had decided that by itself. | Only the log can say "rejected". |
| 555 | A restore asked for ever for a batch that every peer had pruned. | It fetches later pieces. |
| 1398, 1669 | Two lagging nodes each idled on the other's stream. The advice to move restarted the round of sources, so the answers "gone" never added up. | A round survives advice. |
| 1, once `outcome` raced with submits | **Wrong answer.** `outcome` said rejected, and a submit that was still looking for the leader was then saved. | See `commit-protocol.md`. |
| 10544 | A submit was given an earlier one's reason for rejection. They had the same id, ticket and rows, and differed only in the id to follow. | That id is part of what tells them apart. |
| 4610 | One flipped bit in the only copy of a delta left an auditor joining for ever. The first source's piece was too old, the restore landed where it had been, and the next one began with the same source. | The choice of source outlasts a restore. |

Seed numbers hold for the commit before each fix, since any change to the code changes a run.

## How far it has run

At `e81c9cc`, about 14,900 seeds had one failure, seed 10544. At `71f942f`, seeds 0 to
25,999 all pass: 590,263 faults, 930,720 batches and 3,518,816 proofs.

At `415a175`, seeds 0 to 100,499 had 2,272,191 faults and one failure, seed 4610, which passes at that commit with its fix. The
run took 15 to 18 minutes on 60 cores.

At `cbe37a5`, seeds 0 to 99,999 had two failures, 45554 and 90097, and both were the checker's. A submit was rejected in the log,
lost that answer, met a full disk on its retry and reported that. A later `outcome` gave the logged reason, which was true, and
which the rule allowed only after an unknown outcome. It now allows it after a full disk too, and still requires it to fit that
submit's rows. The change had a second reading. Both seeds pass under it; the others were not run again.

At `d7f9744`, 16,000 new seeds pass, and 3,000 with key ranges. At `5862473`, so do another 12,000 and 2,000.

## Wrong guesses

- *The checker was strict.* It passed 1,000 of 1,000 seeds with fences switched off altogether. Its exchange asked
  `outcome` only after a submit had given up, when there was nothing left to fence. It now asks during submits, and
  that planted bug fails 117 of 300. The real bug in the table turned up in the first 500 seeds after the change.
- *A rejection's reason belongs to the submit.* The first check failed honest runs: `outcome` is asked about an id,
  and may give the reason of an earlier submit of it. The replacement allows that for `outcome` alone, and is
  otherwise stricter: it checks every reason, and an overdraft's row.
- *Safety would break first.* No seed has shown a wrong root, a lost batch or a wrong proof. Half of the faults
  above are a node that never comes back, and the other half are in what the client is told.

## What it cannot see

Pauses, real threads, mapped files, TLS, and a majority of old disks. `torture.md` and `review-findings.md` cover those.
