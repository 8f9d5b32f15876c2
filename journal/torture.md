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

## At the full rates

The first such run was on one machine: a 32-core AMD EPYC with 125 GiB and one disk, which held every
node's data. The load average was 23 to 228, with a median of 128. Other tests shared the machine at first, and the short seeds below
later. The commit was `b4d80dc`, the parameters were chosen beforehand, and it ran once.

```sh
rootbook torture --seed 100 --ledgers 5 --auditors 30 --entries 6000000 --changes 50000 --period-ms 500 \
    --proof-rate 20000 --seconds 840 --recovery-seconds 180
```

The seed gave no relays, 64 slices and default settings. Ten million entries were estimated not to fit in 60 GB of free
disk. That was too cautious: six million took about 20 GB.

| What | Measured |
|---|---|
| Violations | 0 |
| Faults | 107. Six each of `kill`, `pause`, `kill-all`, `power-cut-all`, `isolate`, `one-way`, `flaky`, `wipe`, `roll-back`, `corrupt`, `full-disk`, `slow-disk` and `failing-disk`; five each of `stop`, `power-cut`, `split`, `clock-jump` and `amnesia`; four of `lose-files` |
| Batches | 1,424, with 70,550,000 rows |
| Proofs | 6,614,614 verified, of which 761,202 said `stale` |
| Requests with no proof | 8,288,723 got 503, 560,213 silence, 156,349 got 410 and 11,783 got 404 |
| Cosignatures verified | 34,059 |
| Nodes that stopped with an error | 4 times, all one ledger node on I/O errors |
| Longest gap | 46.7 s between roots, 76.1 s between proofs |
| Recovery at the end | 18.8 s |

The aim was 200 faults, and it was missed. Half of the rounds first wait up to 20 s for the cluster to be whole, which at this
size it often was not. The five longest gaps of each sort all began with a `kill-all` or `power-cut-all`, after which 37 nodes
rebuild their trees on the same cores. Proof servers were `joining` for 49% of the run, which matches the 503s. So the run
shows right answers under faults, and says little of the time that a fault would cost on separate machines. The part of it
that was the design is in [restore](restore.md#leaping-over-old-deltas).

Seeds 101 to 116 and 121 to 128, of 40 s at the default size, had 359 faults, 18,403 batches, 404,768 proofs and no
violation. The longest gaps were 8.0 s and 7.4 s, and the slowest recovery took 4.9 s.

## On separate machines

Commit `b7e5edf`, once, with `torture -c DIR --no-faults --seconds 1740 --recovery-seconds 300` and 20 million entries.
The 19 virtual machines (AMD EPYC, 4 GiB a core) had 4 cores each, and the relays 2. Traffic crossed tunnels. A power cut
was real: the machine's unsynced writes were dropped beneath the file system. Most faults were drawn at random, from three
seeds fixed beforehand. Old, empty and damaged ledger disks were confined to two nodes of the five.

| Fault | Times |
|---|---|
| Power cut: one machine; every ledger node; everything | 37; 2; 2 |
| Machine destroyed and replaced by an empty one: a ledger node; four auditors | 1; 1 |
| Leader killed, paused or stopped | 28 |
| Another node killed; a proof server paused | 22; 3 |
| Partition: one way; both ways | 18; 4 |
| 10% loss with delay, reordering and duplicates | 6 |
| Disk: slow; full; four bytes overwritten under a running node; wiped; rolled back | 10; 16; 21; 6; 5 |
| Clock set ahead or back by 30 s to a day | 32 |

| What | Measured |
|---|---|
| Violations | 0 |
| Batches | 3,028, with 150,350,000 rows |
| Submits | 3,023 saved, 138 unknown, 121 overdrafts, 100 fenced, 78 rejected for other reasons |
| Proofs | 27,466,771 verified, of which 2,826,510 said `stale` |
| Requests with no proof | 5,693,765 got 503, 801,103 got 410, 271,980 silence and 1,476 got 404. The recorder does not try another server. |
| Panics or halts in the logs | none. The logs of the replaced auditors' machine went with it. |
| Recovery at the end | 37 s |
| Checking the record | 5 minutes on 4 cores |

It found one fault, in a message. The replacement ledger machine got its folder as `init --no-data` had written it, so it
refused to start and told the operator to run `genesis`. Nobody was watching, and two minutes later the power was cut
everywhere. The other four then waited for it, as the roll call must, and no root came for 241 s. Removing `genesis.json`
by hand let it join empty. A node now [does that itself](old-disks.md#a-replacement-with-genesisjson). That intervention is part of this run. It also showed the rule at
its limit: by then a second ledger disk had been wiped, and three good disks of five brought both back.

A wrong guess: that proof servers catching up for half of the one-machine run meant a flaw in the design. With machines of
their own they answered 80% of requests through more and denser faults, and outside the two total power cuts some server
always answered within half a second.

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

Reading the rules against the promises showed that these are checked in part, or not at all:

- **A rejection's reason is true.** `not_after`, `after_rejected`, `fenced` and `disk_full` are always accepted. The
  simulator checks that the first two fit the submit, and accepts the others too.
- **The latest 100 roots are provable, and a server in touch does not say `stale`.** During faults any 503 or `stale`
  passes. Both are required only at the end.
- **A node catches up before it votes, and `saved` is durable on a majority.** The rules see no votes or disks, only a
  fork, loss or halt that follows. The rule on catching up judges only proof servers.
- **The proof API's** `stale` on a named batch, `catch_up=true` and `/readyz` have no rule.
- **Totals, slice digests, receipts, and the batch from which a cosignature claims replay** have no rule.
