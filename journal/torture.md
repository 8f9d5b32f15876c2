# Torture

## The problem

The simulator runs the nodes' code, but one task at a time, without TLS, and it checks with the nodes' own hashing.
Something had to run the shipped command and judge it from outside. The promises were listed from the requirements and
the manual, and the checker was written from the spec, before any ledger, store or proof server logic was read.

## Choices

**Every root is recomputed, so no balance history is kept.** If a proof shows its stated balance under a root, and
that root is the model's, the balance is right. So a proof can be verified as it arrives and shrunk to its batch, root
and times. Whole answers at 20,000 a second would be over 20 GB in 20 minutes (estimated). The record took 1.6 MB a
second, and recording took 1.1 cores, at 3 million entries. Checking those 62 batches and 589,000 proofs took 6.6 s.
The model's tree never changes shape, because every entry that a batch could name is known from the start.

**Batches follow from a seed alone.** The benchmark's batches depend on the balances, which is no use when nobody
knows which earlier batches were saved. Here half of the entries are never emptied and take only tiny debits. The
price is that entries are deleted only by batches of balances, never by a debit.

**A power cut is an undo log.** Killing a process loses nothing, since the page cache survives, and a FUSE or
device-mapper disk needs root. So a wrapper notes how to undo each unsynced write and name change. On a cut it takes
its lock, writes the list out and kills itself, and the torture applies the list. Undoing inside the process would
have cut files from under its own mappings. What a process left unsynced at an ordinary kill counts as durable; only
the simulator loses that later.

**A partition holds bytes up and closes nothing,** because late delivery is the harder case. That is also why `amnesia`
kills its laggards: held bytes would teach them the batches when the cut healed.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| `outcome` said "rejected", and a submit called earlier was then saved. The submit started its stopwatch when its task first ran, which on a busy runtime can be after the whole `outcome`. | Reading the client while making the checker's rule for `outcome` strict. No seed hit it; a test with a stalled runtime does every time. | The stopwatch starts in the call. |
| The same outcome, when the leader changed between the fence and the submit's first question. | The simulator's seed 1, once it asked `outcome` during a submit. | Any leader now ends such a submit. |
| The simulator passed 1,000 of 1,000 seeds with fences switched off. It asked `outcome` only after a submit had ended, and checked no reason but an overdraft. | A planted bug, and a review of its checker. | It now fails 117 of 300. |
| The checker called the last two batches of an interrupted run lost, since their headers had not been fetched. | Checking such a record. | Batches past the end of a record that was cut short are not judged. The record still fails. |
| Wiping the leader seemed to stop roots for up to 6.2 s. The exchange shared a task with the faults, and stood still while a folder was removed. | The table of costs: a wipe should cost what a kill does. | The load has its own task. The worst is now 0.9 s. |

The faults themselves broke no promise. 69 seeds of 45 or 100 s had 1,489 faults, 61,834 batches and
1,604,927 proofs, with no violation. Nodes stopped with an error 134 times. The machine's load average was 70 to
750, and the slowest recovery took 51 of the 60 s allowed. Only the last few seeds had the strict rule for `outcome`.

## Planted bugs

All ten are caught; `docs/guarantees.md` has the table. Three were instructive:

- Skipping the log's sync, or the roll call, was expected to show as a lost batch or a fork. Both showed as a halt:
  a caller presented a header that the ledger had forgotten, before it signed another. The witness rule works.
- Skipping the roll call survived seeds 1 and 2. It needs a bare majority, a rollback and a partition in order.
- A follower that accepts a wrong root cannot be seen from outside while the ledger is honest, and no fault here
  makes a majority lie. Only the auditor's tests, which forge a ledger, catch it.

## Not covered

Key changes, `move`, `--absent`, followers of a key range, damage to memory, and a majority of old disks. The checker
does not see auditors' deltas, and does not judge how long `status` takes; it only reports it.
