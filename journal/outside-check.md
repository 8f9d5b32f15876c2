# The check from outside

## The problem

`rootbook torture` submits through the product's own client, and its rules predate the spool, pins, totals, backups and
changes of key. So nothing showed that the manual alone is enough to use a failing cluster safely.
[`outside/`](../testing/outside/README.md) was written from the requirements and the manual, without reading the product's source.

## Choices

**The recorder judges nothing.** Every proof is kept whole, at 10 GB a run. In return the checker is a pure function of
the record, so a test can falsify a record for each rule and see that rule object.

**The plainest tree: a box for each node.** The first version freed and allocated every inner node that it touched. On 16
busy cores a 20-second record took 83 s of CPU. Changing nodes in place, on four threads, took 14 s. A full run is checked
in 2 min 40 s on four cores.

**After a rejection, an id gets new rows.** If they were the same, a rejected submit that applied late would give the right root.

**Only two of the five ledger nodes ever get a bad disk,** which keeps those a minority with no bookkeeping.

## The runs

Both had the same workload, seed and timetable of faults: 20 million entries and 505 s, on 19 virtual machines. The exchange
makes good the ticks that an outage costs it, so both saved the same number of batches.

| | First, `8c229d1` | Second, `cbe37a5` |
|---|---|---|
| Leader killed, paused, stopped | 13, 8, 2 | 11, 8, 2 |
| Other nodes killed, paused, stopped | 25, 7, 9 | the same |
| Power cuts: one machine, all relays, all ledger nodes, everything | 8, 1, 1, 1 | the same |
| Partitions: one-way, two-way; a lossy link | 8, 6; 1 | the same |
| Disks: slow, full, wiped, rolled back, damaged | 6, 11, 9, 7, 12 | the same |
| Clock jumps | 19 | 19 |
| Batches, changes | 1,557, 50,576,571 | the same |
| Proofs, and those that said `stale` | 9,013,111, 459,713 | 9,207,741, 418,383 |
| Requests refused with 503, and unanswered | 176,727, 33,409 | 136,593, 30,230 |
| Receipts, cosignatures | 1,190, 38,389 | 1,259, 40,810 |
| Longest gap in roots, in proofs | 24.7 s, 32.9 s | 22.2 s, 29.5 s |
| Headers' times | a day ahead | within 16.6 s of when each was first seen |
| Violations | 0, but no rule looked at times | 0 |

The leader is whoever says so at that second, hence the different counts. No node's log had a panic. Certificates were
changed only in the small test, on one machine.

## What it found

**An eight-second clock jump dated every later header a day ahead.** The first run passed every rule. Then `status`
called a root that was over a minute old "0.0 s old". All five ledger clocks had stepped a day ahead and back, and a header's
time may not fall. `pin --at` gave a batch that had closed nearly five minutes before the time asked for, with exit code 0, and the
day's pin was of a batch from the afternoon. The list of promises had missed this one, because the spec calls the time
"the ledger's word". [The fix](header-time.md) came with a new rule, `WrongTime`, and the second run passed it under the same jumps.

**A new leader misdates fences.** In a small trial a submit was `fenced` by a rejection that had come before it began.
`fenced_ms_ago` was too low after each of six kills: 40 where the truth was 548, and 344 for 3,394. That errs on the safe
side, and a new submit works, so [the manual](../clients/README.md#outcomes) was corrected and the ledger was not.
Both runs were judged by the rule that forbids it, and passed. `FalseReason` now allows just that case: ticket 0, an
earlier rejection of the id, and a term later than any that the client knew when it began. That also admits an
election which ended before the submit began, since a client cannot see when one ends.
[The ledger was fixed later](commit-protocol.md#dating-a-fence), and the rule now needs an earlier `outcome`.

**A bug of the recorder's own.** It started a second submitter before the killed one had gone. The spool rightly refused.

## Second round

The manual had gained promises about fences, witnesses, header times, pins, short memory and a replaced machine. The list
went from 28 rules to 30, and several were tightened.

| Promise | Before | Now |
|---|---|---|
| `fenced` is true | Excused by any new leader after an `outcome`, any retry, or any submit that was given up. | A new leader excuses it only if polls show that most ledger nodes were away. A retry does only for a batch that breaks a rule. |
| A new leader dates fences rightly | Met only if a kill fell in the few ms between an `outcome` and the next submit. | A probe asks, waits 200 ms and submits, all through the run. |
| A header's time | Within 10 minutes. | Within 5 s of the span from first sending to publication. `rebuild --at` must find the right batch. |
| Rows that are tagged during the upload | Only hang-ups. | Every eighth batch is first sent with a flipped bit (`DamagedRequestTaken`). |
| An upload that overlaps its ticket | The product's client sent only 50 rows. | Each spool has a batch of 50,000. |
| A majority knows every seal | Seen only through `stale`. | Polled ten times a second (`SealBehind`). |
| Pins | One, of the newest batch. | Also one about 400 batches late. Both are then pinned for a day, must keep their seven years, and must give receipts. |

The new rule for pins fails on 0.2.0, which did shorten them.

**The manual was wrong about damaged requests.** It said that a bad checksum gets 400 and is in no log. In the first trial all
19 garbled requests got 200, and a second showed the answer to be `retry`. 0.2.0 does the same for a chunk (7 of 7), and says 400
for the head or table (8 of 8). Nothing is applied, so the manual was corrected. The rule now allows `retry` for a chunk only,
and that change was reviewed apart from its author.

### The runs of that round

Each had 20 million entries and 720 s, on 21 virtual machines, and was made once. Partitions, power cuts and slow disks
came from the machines' host, and the rest from a seeded timetable on each machine. Neither is in this repository.

| | Seed 1, `054798c` | Seed 2, `ec86999` |
|---|---|---|
| Faults | 159 | 169 |
| Leader killed, paused, stopped | 8, 13, 10 | 13, 12, 6 |
| Slow disks | 5 | 15 |
| Other processes killed, paused, stopped | 25, 9, 9 | the same |
| Power cuts: one machine, all relays, all ledger nodes, everything | 6, 1, 1, 1 | the same |
| Partitions: one-way, two-way; a lossy link | 6, 6; 1 | the same |
| Disks: full, wiped, rolled back, damaged | 11, 9, 7, 12 | the same |
| Clock jumps; a ledger node moved; a proof server short of memory | 17; 1; 1 | the same |
| Batches, changes | 2,221, 75,084,956 | the same |
| Proofs, and those that said `stale` | 12,932,318, 692,426 | 13,017,212, 575,037 |
| Requests refused with 503, and of those for lack of memory | 264,181, 14,135 | 219,621, 5,621 |
| Requests unanswered | 28,205 | 35,619 |
| Receipts, cosignatures | 1,918, 56,273 | 2,047, 62,539 |
| Garbled requests: 400, `retry` | 89, 91 | 97, 83 |
| Polls of a majority's seals | 6,625 | 6,855 |
| Submits with ticket 0 | 3 | 2 |
| Longest gap in roots, in proofs | 24.6 s, 33.4 s | 18.1 s, 21.9 s |
| Furthest header time | 46 ms | 116 ms |
| Violations | 0 | 0 |

No log had a panic or the secret. The ten extra slow disks were for [the hand-over](slow-disks-and-sources.md) that was added
between the runs, and the logs show two.

**A fault that nobody planned.** In the first run `ledger-2`'s disk was full when the roster with `ledger-5`'s new machine was
copied out, so it kept the old one for the last eight minutes. Batches went on, and both nodes came back from two power cuts of the
whole ledger. The second run copied until it succeeded.

**Most disks old.** After each run, all five ledger disks were put back ten batches, with every relay and proof server down and
no `exchange/seen`. A new `submit` and an `outcome` for a lost id both said `unknown`. When the relays returned, three ledger nodes
halted and the other two had no leader. During the wait every ledger node's state is `ready`, and only its `detail` says that it
takes no batch. In the first run `submit` said only who led; now it says whom the ledger awaits.

**Not reached.** No machine was destroyed: the moved node was killed and its data removed. Certificates changed only in the small
test, and the old signing key was not retired. Only one ledger node's clock was ever slow, and no ledger node or auditor was short of memory.

### On one machine

`23498c2` moved the users of a proof server that [shares its machine](proof-speed.md#loops-cost-the-tail-on-a-shared-machine) to its shared runtime,
which neither run above used. So a third was made, once: 5 ledger nodes, 3 proof servers, 3 relays, 10 auditors and the recorder on
32 cores, for 360 s, with 50,000 changes every 500 ms and 40,000 requests a second. The disk had room for only 10 million entries.
A 20-second trial without faults held those rates, and no higher ones were tried. The faults were `torture`'s, through its
sabotaged disk and clock and a proxy on each link, from a seeded timetable that is not in this repository.

`b893ffd` then fixed a race on that path, so a fourth was made, once, with a new timetable and proxy. It had 5 auditors, to fit the disk, and 20 cores that a
build and tests also used. It lasted 300 s, with 5 million entries, 50,000 changes every 500 ms and 20,000 requests a second.

| | Seed 3, `23498c2` | Seed 4, `b893ffd` |
|---|---|---|
| Faults on ledger nodes, proof servers, relays, auditors, with all 15 kinds on each role | 31 (20 on the leader), 41, 34, 49 | 46 (20 on the leader), 39, 37, 41 |
| On the cluster | 2 splits, amnesia, all killed, a power cut everywhere, all ledger clocks a day ahead | the same |
| Batches, changes | 1,111, 37,567,479 | 598, 20,259,377 |
| Proofs, and those that said `stale` | 13,435,232, 517,777 | 3,603,548, 887,292 |
| Requests refused with 503, and unanswered | 95,903, 28,355 | 132,817, 32,406 |
| Receipts, cosignatures | 1,041, 9,409 | 338, 2,858 |
| Longest gap in roots, in proofs | 12.9 s, 9.7 s | 54.3 s, 12.9 s |
| Violations | 0 | 0 |

In both, the signing key changed under load. No log had a panic or the secret. No node moved, and none was short of memory.

**The fourth run did not hold its load.** It saved 20 of 30 million changes, and sent about 3.8 of 6 million requests, since the recorder sends none
while no server has room. Its longest gap spans amnesia, several other ledger faults and the kill of every node, and a ledger node took 3 to 7 s to restore its tree.
But after each split healed there was also no working leader for 14 to 21 s, though a majority was up and met only brief cuts. The proxy is the suspect: it was one Python
process with two threads a connection, and its own 10-second timer ran up to 5 s late around splits and amnesia. The record cannot tell that from a slow election.
No rule of the check bounds these gaps.

`rootbook torture --seconds 90 --faults split`, with its own proxy, did not show it. In four runs of `b893ffd`, two of them with `slow-disk` too, the longest gaps in roots were
0.7 to 1.1 s, and in four of 0.2.0, 0.8 to 1.3.

Each suspect was then tried alone, on the replicated log in simulated time, with 200 or 400 seeds:

| Suspect | Until a commit |
|---|---|
| Disks that were slow, at 1 s a job | 5.0 s at worst, and only after six terms without a leader. Too little to be the cause. |
| Disks that are still that slow, on five nodes | 10.6 s at the median, and 40.7 at worst. That was [a fault, and is fixed](slow-disks-and-sources.md#elections-on-slow-disks). |
| A proxy that takes 0.7 s to connect, or makes round trips 0.2 s | 2.0 s and 3.5 s at worst. |
| One that takes 3.1 s to connect, or makes round trips 0.4 s | None in 55 s, with any seed. A leader's lease is 320 ms. |

So a stalled proxy or a slow shared disk would each explain the gaps, and the record does not say which it was. The log's tests now demand a
commit within 1 s of the end of splits and slow disks, and the simulator a batch within 10 s.

Nor does the run show that the race is gone, since no rule objects to an unanswered request during faults. The unit test in `party.rs` covers that.

## Third round: 300 million entries

**The checker's tree had to shrink.** A box for each node would have taken about 60 GB, and the largest machine had 32 GiB. Both of these
gave the same report for one record, on 8 cores:

| Buckets hold | Memory | A check |
|---|---|---|
| Entries' numbers, so that every neighbour's tag is derived again | 22 GiB | 13.5 minutes |
| Half of each path, and the leaf's hash. This was kept. | 26 GiB | 9 minutes |

**No room for a second copy.** A machine's disk had 24 GB, so `--no-copies` leaves out pins, backups and reconciling. Only 8 GiB of it could
lose unsynced writes. That part held the log, the archive and the followers' headers, and the segments lay outside it.

**New in the check:** receipts from before the old signing key was retired must still verify, and the report lists every gap of over 1.5 s.

Each run lasted 720 s at the full rates, was made once, and saved 2,221 batches with 75,084,956 changes.

| | Seed 5, `a8978e4` | Seed 6, `e6f2fd2` | Seed 7, `e6f2fd2` | Seed 7, `904b91f` |
|---|---|---|---|---|
| Entries, auditors, machines | 300 million, 6, 18 | 300 million, 30, 44 | 20 million, 30, 20 | the same |
| Faults | about 110 | 173 | 181 | 180 |
| Proofs, and those that said `stale` | 12,990,810, 98,329 | 13,229,986, 252,630 | 13,098,289, 411,280 | 13,172,855, 536,927 |
| Requests refused with 503, and unanswered | 261,403, 22,073 | 279,113, 29,776 | 233,765, 34,526 | 249,802, 39,391 |
| Receipts, cosignatures | 3,342, 18,863 | 3,572, 114,268 | 1,957, 62,186 | 1,897, 58,618 |
| Longest gap in roots, in proofs | 21.7 s, 53.3 s | 24.3 s, 35.4 s | 16.4 s, 34.4 s | 16.1 s, 28.7 s |
| From the end of the load until every node was level | 41 s | 68 s | 0.4 s | 0.4 s |
| Violations | 0 | **3** | 0 | 0 |

Seed 7 was run again only because the code had changed. The two runs of `e6f2fd2` were side by side. Lifting the cap on their auditors' disks timed out, so some of those were slow for longer than planned, and the host's later faults came
28 s late. The auditors' machines were given up once every node was level. Seed 6's genesis was made by `6a28eea`, and most
of its auditors started from a copy of another's data.

**`totals` could fail on a sound cluster.** Seed 6's three violations are `totals`, `verify` of the statement that it never wrote, and `rebuild --at`. The recorder
killed both downloads after 600 s, where seed 5's had taken 430. That looked like a limit set too low. But when they were run again, `rebuild`
took 452 s, and `totals` failed after 63 s: "its copy at batch 1415 does not lead to what the ledger signed". That piece and the deltas since gave another node's piece at
batch 2047, record for record, so the data was sound and the command was at fault. A relay passes each request for a piece to the next ledger
node, and the command failed if its second piece was older than its first. `904b91f` fixed that.

**They were also too slow.** With `904b91f`'s commands on the same cluster, both were killed at 600 s again. Alone, `totals` took 409 s, and its statement verified.
It fetched one piece at a time at 37 MB/s, and `curl` got 36 to 46. `775682e` takes four slices at once. That cluster was given up by mistake before the
new commands were tried on it, so they ran on a fresh and smaller one, whose links may have been faster.
There, with 300 million entries, one proof server, one auditor, 1,079 batches in 100 s, 1,000 requests a second and two kills, the two commands took 298 and 291 s side by side, with no violation.
Seed 7 at `775682e` had none either: 181 faults, 13,108,052 proofs, 1,837 receipts, and longest gaps of 19 s in roots and 28 s in proofs. It changed the members' certificates, and destroyed and replaced a ledger machine.

**A submitter's start waits 2 s for a silent node.** Many gaps of 2.2 to 2.5 s fell 12 s apart, where the recorder starts `spool drain`. With one follower paused, draining
one row took 2.02 s in place of 0.02, and `submit` was unaffected. It waits so that a deposed leader cannot pass for genesis, so the manual now says so.

**The long gap after a split did not recur.** These four runs had 27 splits, ten of them during or just after slow disks on every ledger node. Roots were back at most 2.4 s after a heal.
The slowest were those in which the disks were still capped at 15 operations a second. In the runs of `e6f2fd2`, the other gaps of over 5 s came when
the recorder was cut off, or overlapping faults left no majority that held a tree and had a working disk. A restart takes about 17 s at 300 million entries.

**Most disks old,** as in the second round, was tried after seed 7 at `e6f2fd2`. The nodes now say `joining` while they wait. `submit` and `outcome` said `unknown`, and when the relays
returned, three ledger nodes halted and two had no leader.

## Fourth round

The manual had gained promises about close times, copied history, old cosignatures, backups and cold starts. The list went from 30 rules to 32.

| Promise | Before | Now |
|---|---|---|
| A header's time is the close | Within 5 s of the span of all submits of the id, rejected ones too. A ledger that dated batches on arrival passed unless one waited longer than that. | Equal to a stated close, or to the previous header's later time. |
| Replayed batches are cosigned | Only the last batch had to have every cosignature. | Every batch on every hub, back to each auditor's last `since` (`CosignatureMissing`). Earlier stretches are excused, since an auditor's disk may have been wiped. |
| Replaced hubs copy all history | Only headers. | Every relay gives every batch (`HistoryLost`). |
| A backup is the newest, or fails | Only the backup after the faults. | Every backup, with a new one begun 20 s after the last all through the run. |

### The run of `fb0db96`

It was made once, with seed 8: 20 million entries and 600 s at the full rates, on 22 virtual machines with 79 cores. Five ledger nodes, three proof servers and
three relays had a machine each, and 30 auditors shared ten. One proof server had 1,200 MiB throughout, where it asked for 3,598. The signing key was changed and retired.
As before, the timetable of faults is not in this repository.

| | |
|---|---|
| Faults | 159 |
| Leader killed, paused, stopped | 6, 7, 12 |
| Any process killed, paused, stopped | 15, 12, 9 |
| Power cuts: one machine, all relays, all ledger nodes, everything | 4, 1, 1, 1 |
| Partitions: one-way, two-way; a lossy link | 4, 5; 1 |
| Disks: slow, full, wiped, rolled back, damaged, removed under a running node | 4, 13, 10, 9, 9, 9 |
| Clock jumps | 24 |
| Relays replaced in turn, and how long `can-stop` took for each | 3: 2.5, 8.3 and 24.6 s |
| Batches, changes | 1,851, 62,579,130 |
| Proofs, and those that said `stale` | 10,018,079, 870,203 |
| Requests refused with 503, and unanswered | 398,079, 48,806 |
| Receipts, backups, cosignatures in the archive | 1,548, 12, 54,517 |
| Longest gap in roots, in proofs | 33.7 s, 17.5 s |
| Violations | **105**, all `NoRecovery` |

No root, proof, receipt or time was wrong, and no log had a panic or the secret. Users sent about 10.5 of the 12 million requests planned.

**A follower whose `data/` was removed never came back.** `prover-2` lost its folder at 514 s, and was still "waiting for its disk" at the end. It proved none of the
100 roots or 3 pins, had no cosignatures and was not `ready`, which makes 105. Six other followers had met the same fault, and recovered only because a later fault happened to restart them.
The wait came with that day's check for lost files, whose test moved a folder away and back, and never removed one. [A node now exits](lost-files.md#a-removed-folder-ends-the-node).

**"Stop the leader" stopped up to three nodes.** Each machine asked its own node whether it led, and a hand-over was quicker than the others' questions. The longest gap began so, and ran on into the power cut of everything.

### Afterwards

`prover-2` was restarted by hand. Then all five ledger disks and two relays' were put back ten batches. The third relay, the proof servers and the auditors were down, and `exchange/seen` was away.
So the relays agreed with the ledger, and only the auditors could tell.

| Step | Result |
|---|---|
| Other rows under a lost id | `unknown`. Every ledger node was `joining` at the old batch, and named the auditors. |
| The auditors return | All five ledger nodes halted at the old batch, and the submit was `unknown` again. |
| `restore` by the runbook, from the run's backup | It asked for the roster to be copied, and then reached the last saved root. The two runs and the restart took about 4 minutes. |
| Go on | The last id was `saved`, the other rows were rejected, and five more batches followed. All 41 nodes were `ready`, every hub had the original headers, and receipts gave the right balances. |

**Not reached.** No machine was destroyed, no certificate changed under load, and `dismiss` was not used. `restore` had no surviving ledger disk.

### The tests of the rules, read by somebody else

The falsified records for `WrongTime` are stricter than before: a close that is 1 ms out, where it was 6 s. The new one for `NoRecovery` was weaker. It made a batch
stale on every proof server, where the old one changed one server's answer. It now does so on one server only, and a checker that was altered to take any server's proof fails it.

### The run of `a35d22c`

The set-up, seed and timetable were those of `fb0db96`. It was made once, and failed.

| | |
|---|---|
| Faults | 159 |
| Batches, changes | 726, 24,761,188, all in the first 255 s |
| Proofs, and those that said `stale` | 10,613,822, 634,080 |
| Requests refused with 503, and unanswered | 298,854, 52,876 |
| Receipts, backups, cosignatures in the archive | 1,958, 15, 22,090 |
| Violations | **5**: `SpoolBroken`, `NoRecovery`, `WrongReconciliation`, and two of `FalseReason` |

No root, proof, receipt or time was wrong, and no log had a panic or the secret. All nine nodes whose `data/` was removed exited, and all 41 were `ready` at the end.

**`spool drain` gave up on a full disk.** At 255 s the leader's disk filled for a second, and so did that of the node to which it handed over. The ledger rightly said `disk_full`.
The spool took that for a fault in the batch, wrote `STOPPED` and exited 1, though the manual says that it waits out any outage. `follow` would have tried again after 10 s,
and the simulator runs only `follow`. Since `313c297` a full disk is an outage like any other (`a_drain_waits_until_the_ledger_has_room`).
The recorder had booked the spool's ten batches, so each later batch followed an id that was never saved, and was rejected. That explains `NoRecovery` and `WrongReconciliation`,
and means that the last 345 s of faults met no writes.

**Two slow answers can fence a submit.** The recorder went on to send one id over and over, each time about 60 ms after the last rejection. Twice its own machine or link stalled for 300 ms:
the quickest proofs of that moment took 39 to 163 ms, where they had taken 2 to 4. Both tickets of that submit then seem to have come back too late to tell whether the fence or the submit was first.
So it used ticket 0, as [the manual](../clients/README.md#outcomes) says, and was `fenced`, with no change of leader. The record does not hold the tickets, so the cause is inferred from those times.
Nothing was applied, and the next submit was not fenced. `FalseReason` objects to it. [It was fixed later](submitting.md#a-slow-ticket-is-not-a-fence), in the step that every client has.

### The run of `e58a3d3`

The same again on fresh machines, because the code had changed. The recorder and checker were the same build as in both runs above. It was made once.

| | |
|---|---|
| Faults | 153. The leader was killed 6 times, paused 7 and stopped 7, and 12 disks filled. The rest were as for `fb0db96`. |
| How long `can-stop` took for each relay | 2.8, 8.1 and 32.9 s |
| Batches, changes | 1,851, 62,579,130 |
| Proofs, and those that said `stale` | 10,660,470, 476,808 |
| Requests refused with 503, and unanswered | 277,368, 51,891 |
| Receipts, backups, cosignatures in the archive | 1,387, 14, 55,749 |
| Longest gap in roots, in proofs | 23.0 s, 17.8 s |
| From the end of the load until every node was level | 4.6 s |
| Violations | 0 |

No log had a panic or the secret, and all nine nodes whose `data/` was removed exited and came back. No submit used ticket 0, so the run says nothing of the slow answers above.
The recorder met `disk_full` once, and the record does not show whether a spool did. Its test covers that.

Then the disks were put back ten batches, as after `fb0db96`. With the auditors down, a submit of other rows was `unknown`, and every ledger node was `joining`. With them back, all five halted, and it was `unknown` again.

`restore` followed the runbook, from the run's backup. Its first run, of `e58a3d3`, asked for the roster to be copied. Its second was of `4da173a`, which also checks the secret, and reached the last saved root.
The nodes stayed at `e58a3d3`. The last id was `saved`, the other rows were rejected, and five more batches followed. All 41 nodes were `ready`, every hub had the original headers, and receipts gave the right balances.

That took about 7 minutes, against 4 after `fb0db96`. `ledger-1` had its tree 115 s after its start, which includes over 30 s of waiting for the others' folders to arrive. The cause was not looked for.
A plain copy of the ledger disks also took 275 s on these machines, against 45, so their disks are the suspect.

## Fifth round: open batches

Since the last run the ledger had gained open batches, a new client, `rootbook stream`, files over HTTP, fast elections, a new engine and a new proof path.
The check had been extended to those, but had run only on a small cluster on one machine. Reading the manual against it again gave these changes, which the first run below lacks.

| Promise | Before | Now |
|---|---|---|
| `stream` rides through failovers | A burst was one write, once in 12 s, so a fault seldom found a batch open. | Three times as many bursts, each written in 16 pieces over 250 ms. |
| A file may be JSON Lines | Only CSV was sent. | Half of the files are. |
| `keep_alive` keeps a batch open | Counted. | A 408 is `GoodRequestRefused`, if the ledger was calm. |
| Failover is quick | Only gaps of over 1.5 s between roots were listed, which hides it. | Each close that waited over 250 ms is listed. No rule bounds them. |

Each run was made once, with 20 million entries at the full rates, on 13 virtual machines with 52 cores. Five ledger nodes and two proof servers had four cores each.
Nine auditors shared three machines, two of which were 100 ms away. As before, the timetable of faults is not in this repository.

| | Seed 1, `6ee2e51` | Seed 2, `81e95ad` | Seed 3, `39fbce7` |
|---|---|---|---|
| New in it | | Short slices, hedging, a relay fed by a relay | Signed rosters, a thread for freshness |
| Seconds, relays | 360, 2 | 420, 5 | 420, 5 |
| Faults | 118 | 150 | 149 |
| Leader killed, paused, stopped | 8, 11, 3 | 16, 8, 2 | 8, 9, 4 |
| Batches, changes | 1,291, 39,223,659 | 1,856, 49,266,951 | the same |
| Batches that carried on under a new leader, and under the same | 3, 14 | 3, 26 | 4, 33 |
| Proofs, and those that said `stale` | 5,686,739, 355,971 | 6,096,543, 379,612 | 7,270,112, 363,496 |
| Requests refused with 503, and unanswered | 165,116, 18,103 | 217,818, 25,327 | 179,965, 19,525 |
| Receipts, backups | 719, 15 | 1,124, 15 | 1,056, 16 |
| Longest gap in roots, in proofs | 11.8 s, 19.7 s | 9.2 s, 37.8 s | 9.9 s, 13.4 s |
| Closes that waited over 250 ms | 29 | 28 | 27 |
| From the end of the load until every node was level | 64 s | 0.6 s | 5.5 s |
| Violations | 0 | **378**, all `CosignatureMissing` | 0 |

No log had a panic, and no node halted or exited by itself. Memory, threads and open files were sampled every 2 s and ended near or below their peaks, but most processes lived only a minute or two, so a slow leak would not show.
Users offered 7.2 or 8.4 million requests, and the recorder sends none while no server has room.

**The second run's violations were the fault of its set-up.** All were on `relay-5`, for batches 1 to 63, and seven minutes later it still lacked some. The first suspect was its backfill,
since its disk had been wiped and it was then killed while copying. But it shared 8 GiB with three auditors, and its archive had 2,246 MiB beside 2,245 free. So it had
pruned batches 1 to 91, [as it should](../docs/operator.md#retention), and with them the first file of cosignatures. The check demands room for every batch, and that run did not give it. No rule was changed.

It did show a hole. The relay fetched each pruned delta from a ledger node when asked, so the checker took it for kept, and `HistoryLost` said nothing. That rule cannot tell a relay that
has copied the history from one that passes it on. Only the missing cosignatures show the difference, in files of 64 batches. What a hub holds is told only to other hubs, so the README lists this as not checked.
The third run had another seed and later code, and gave that relay a larger disk, which a power cut does not touch. It also replaced a ledger machine, whose last 50 s of logs, and any faults in them, went with it.

**The long gaps.** The longest in roots were the power cuts of every ledger node. The others of over 2.5 s each fell when overlapping faults had left fewer than three nodes with a tree and a working disk.
A restarted ledger node needed 3 to 14 s for its tree, and an emptied or rolled-back one up to 33 s, while a fault came every 4.5 s. One looked worse: a leader was stopped, handed over in 20 ms, and the next root took 3.7 s. Two other
nodes had just rebuilt their trees, and were still 120 batches behind. Several gaps of 2.1 to 2.3 s had no slow close in them, which fits [the spool's start](../docs/exchange.md#the-spool-folder) beside a silent node.
Most short waits fell under lossy links or slow disks. One of 1.0 s in the second run, after a paused leader had been replaced in about 0.2 s, is not explained.

The long gaps in proofs came when both servers were down or starting. Late in a run one took 12 to 44 s to start, or to refill an empty disk.

**A distant auditor is slow to restart,** since it fetches again every delta since its segments were written. Late in the first run that took 47 to 72 s. In the second it took at most 34 s, with short slices and more relays, which were not measured apart.

**Not reached.** No key or certificate changed on these machines, no node was short of memory, most disks were never old, and the whole cluster never lost power at once. Only 10 batches carried on under a new leader through the recorder's own client.

## Sixth round: split nodes and changes of members

Ledger nodes could now be split into a head and workers, and members could change under load. Neither had been checked from outside, and the recorder read the roster only once.

| Promise | Rule |
|---|---|
| Nodes are added, removed and split under load | The recorder follows the exchange's roster. The closing rules go by the last one, and `status` must show every node in it. |
| A proof server with any roster is right or says `stale` | `SealBehind` also polls as the first roster would. Its question now names the voters, as a proof server's does. Otherwise it would get no answer while there is no leader, which is when it matters. |
| Rosters are signed, never go back, and spread by themselves | `FalseRoster`, `RosterWentBack`, `RosterNotSpread`, from asking every port four times a second |
| A removed node is not elected | `RemovedNodeLeads` |
| A relay holds the history, and does not just pass it on | No new rule. What a hub holds is told only to other hubs, so the ledger nodes were given `archive.keep_bytes` of 500 MB, and had nothing old to pass on. The report counts those batches. |

### The rehearsal

It ran `8c011bf` on one machine, with 100,000 entries, for 150 s, under the timetable below without its network faults, power cuts, clocks and full disks. It failed, in two ways.

**An archive stopped for good.** A head was given an old disk. Two seconds after its start its archive wrote no more, every thread was idle, and its workers waited for batches that it never synced (`NoRecovery`).
The backfill fetches several deltas at once, and each fetch takes the lock on the retention's clock. The loop that consumes them takes the same lock, and does not poll them meanwhile.
A fetch that is handed the lock then never gives it back, and the writer needs it to prune. That was read from the code. Any hub that copies history could meet it, and no earlier run had.

**A ledger node gave deltas that it had pruned.** It had fetched 120 old batches for a new worker and then pruned them with their cosignatures, but still served them from its cache. That made 867 of `CosignatureMissing`, of which only the first were looked into. Nothing false was served.

### The run

It was made once, with seed 4: 20 million entries and 420 s at the full rates, on 17 virtual machines with 60 cores. As before, the timetable is not in this repository.
A split node had two workers, one on its head's machine and one on a 2-core machine of its own. The ledger began with three nodes, two of them split.

| From | Change | Struck meanwhile |
|---|---|---|
| 60 s | A sixth relay is added | It is killed 5 s later, and then paused |
| 90 s | A fourth ledger node is added | It is killed and wiped as a learner, and then cut off with one other |
| 128 s | A fifth, split from the start | Its worker and its head are killed, and the ledger is partitioned |
| 190 s | The first is split | A new worker is killed, and another head gets a disk from when there were three |
| 235 s | The first relay is removed | It is cut off from the ledger |
| 270 s | The second ledger node is removed | It is cut off with one other. Later a head gets the disk from when there were three |

Each command but the split was killed once and run again. Until 345 s the timetable also aimed at a ledger node and at a worker every 10 s, mostly the leader and its own. Only one ledger node had a bad disk at any time.

| | `8c011bf` |
|---|---|
| Faults | 176 |
| Batches, changes | 1,813, 48,111,012 |
| Proofs, and those that said `stale` | 7,830,757, 195,956 |
| Requests refused with 503, and unanswered | 67,795, 9,855 |
| Receipts, backups | 1,115, 15 |
| Batches that only relays had at the end | 1,074 |
| Longest gap in roots, in proofs | 14.7 s, 0.5 s |
| Closes that waited over 250 ms | 34 |
| Violations | **1**, `StreamBroken` |

**`stream` stopped on a sound batch, and gave a false reason.** It printed that id 1032 was saved, and then that 1033 "must follow id 1032, which was rejected". An earlier `stream` had been killed just after closing 1032.
The next one sent it again, cut into other chunks, just as the leader's disk filled. A full leader answers a repeat without logging it, so the ledger never learned the digest of that cut. The client still named that digest in the close of 1033,
and the ledger took it for another writer's rows. That was read from the record and the code. The spool sends such a batch again, which hides it.

**The long gaps.** The longest followed the power cut of every worker's own machine. In the others of over 2.5 s, most polls found no majority `ready`, except one, where a partition had cut two of three heads from a worker each.
Four voters need three, so after the removal any two overlapping faults stopped roots. The very first batch waited 1.3 s, and 1.0 s in the rehearsal. Seven small fresh clusters did not do so, and it is not explained.

### After the fixes

`02fa7dc` fixed the deadlock, `eee38cf` the cache and `c7a6628` the false rejection. **The run at full load was not repeated.** Only the rehearsal was, once at each of two commits.
It fills no disk, so it says nothing of the false rejection, and the deadlock was a race that the full run had not met either.

| Commit | Batches | Violations |
|---|---|---|
| `fee5f9d` | 1,656 | 0 |
| `ff585c7` | 1,656 | **4**: two of `RosterNotSpread`, `NoRecovery`, `CosignatureMissing` |

The second met a kill that the others had not. `ledger add --workers` died after it had begun the folders of `ledger-5-worker-1` and `-2`. Run again, it left those without a roster, and made `-3` and `-4`, as its output said.
The script went by fixed names and started the first two, so the real workers never ran and `ledger-5` stayed `joining`. The split was then rightly refused until the time was up, and the removals were killed and not run again.
That accounts for the first three violations. The fourth is on `ledger-5`, for the last batch, and was not looked into. No rule was changed. The half-written folders are still left for the operator to delete.

In the full run, the head with the old disk logged 272 errors that no peer keeps a batch. Its peers had a small `keep_bytes`. It became `ready` all the same.

## Seventh round: after the refactoring

The whole tree had been refactored since the sixth round. It had gained one table of routes and rights, `node --data`, a limit on ids and an auditor's own history, and the three checkers [had become one](one-checker.md).
Reading the manual against the rules gave no new rule, and five more rows under [what is not checked](../testing/outside/README.md#not-checked).

Two runs had the same timetable and seed 7: 20 million entries and 420 s at the full rates, on 17 virtual machines with 52 cores. As before, the timetable is not in this repository.
Four of six auditors were 100 ms away, and nine nodes ran with `--data`. The ledger began with three split nodes. Under load a relay, a whole ledger node and a split one were added, the whole one was split, and a relay and a ledger node were removed.
Each of those six commands was killed once and run again. Only one ledger node had a bad disk at any time.

The sixth round had met `stream` with a full disk by chance, so this one aimed at it. In each of 27 windows the leader's machine waited for two batches within 30 ms, which is how a burst ends, and then filled its disk for 0.8 to 2 s.
It left either nothing or less than the log's reserve. A window in which the lead moved or was vacant had no fill. Twice more, every ledger disk filled at once.

| | `94786d4` | `ab3a9f1` |
|---|---|---|
| Faults, with clocks and full disks counted by machine | 212 | 204 |
| Of those, the leader's disk alone was full | 21 | 16 |
| Batches, changes | 1,597, 42,336,164 | 1,731, 46,004,087 |
| Proofs, and those that said `stale` | 5,948,411, 386,999 | 6,451,856, 288,458 |
| Requests refused with 503, and unanswered | 241,802, 20,787 | 186,592, 21,078 |
| Receipts, backups | 924, 15 | 913, 15 |
| Times that `stream` was killed and started again | 91 | 99 |
| Batches that only relays had at the end | 903 | 998 |
| Longest gap in roots, in proofs | 15.5 s, 26.1 s | 15.3 s, 30.7 s |
| Closes that waited over 250 ms | 57 | 50 |
| From the end of the load until every node was level | 0.5 s | 0.5 s |
| Violations | **4**, all `StreamBroken` | 0 |

**`stream` gave up on a full disk.** Four times it printed that a sound batch was rejected because the disk was full, and exited 1, which tells the writer to mend that batch. The reason was true, and nothing wrong was saved.
Once every disk was full. The other three times only the leader's was, but it had been full within the last 20 s too, and a node offers its lead only once in that time. The spool had [the same fault](#the-run-of-a35d22c), and its fix was not carried over to `stream`.

The spool reads a rejected batch from its file again, but `stream` keeps no rows outside the submit. So since `1ee3a1a` its submitter takes a 507 for an outage: it fences nothing, waits a second and tries again.
Other submitters still get `disk_full`. The test `it_waits_until_the_ledger_has_room` fails without that.

In the second run four streams that began in or just before a full disk took 1.4 to 2.4 s, where most take under half a second, and all ended rightly. The record does not show whether they met a 507.
Neither fill of every disk fell on a stream in that run, so only the test covers that case. The sixth round's false rejection came up in neither run.

In both runs no log had a panic or the secret, and no node halted or exited by itself. The only errors in the logs were of full disks. No node with `--data` left a new file in its own folder.
The script copied the newest roster there before each wiped or old disk, as the manual says. Afterwards the auditor with `history_days`, which had been through a power cut, rebuilt batch 900 with `--offline`. In the second run that root was also held against the record, and matched.

**The long gaps.** The longest in roots followed the power cut of every worker's own machine, and the next that of everything but the recorder and the distant auditors. In most others of over 4.5 s, most polls found no majority `ready`.
The two exceptions, of 7.7 s in the first run and 5.5 s in the second, began with a partition. Each gap in proofs of over 2.5 s came when both servers were down or starting, on three cores each.

**Not reached.** The runs did not hold their load. They saved fewer changes than the sixth round, since the backlog was not made good, and sent 6.2 and 6.7 of 8.4 million requests, since the recorder sends none while no server has room.
No disk was damaged, no key or certificate changed, and no node was short of memory.
