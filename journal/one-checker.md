# One checker

There were four: `torture`'s, the simulator's, the outside check's, and the benchmark's judge. Each had its own record, model
and rules, so a rule that one of them had did nothing for the others' runs. The simulator's and the benchmark's used the
product's own hashing and proof code.

## Options

| Option | Why not, or why |
|---|---|
| Keep `torture`'s as the base | It had 27 rules to the outside check's 39, and its tree needs a place for every entry beforehand. |
| Keep the outside check's as the base | Chosen. It has the most rules, a falsified record for each, and a tree that holds 300 million entries in 32 GiB. |
| The weakest form of each rule for all | That would have lost the outside check's exact times and fences, and the simulator's exact window. |
| The strictest form for all | Some are false of other clients. `not_after` for a saved `after` is wrong only if the exchange waits for each id. |

So a rule has its strictest form wherever the record supports it, and the record says what it supports: a submit's `way`,
the bounds on its close time, and three flags in the setup. The model is the outside check's. The search for the applied submit
is `torture`'s: try each submit of the id, and undo it if the root differs. The excuses after a loss of disks are the simulator's.

The record is JSON lines, as `torture`'s was, with the proofs beside it in postcard. A submit holds either its rows or their seed.
A record from 0.3.0 cannot be read: its seeds would give other rows anyway.

## Each old rule

O is the outside check, T `torture`, S the simulator and B the benchmark. All 39 of O's rules keep their names, and their conditions except as listed below.

| Was | In | Now |
|---|---|---|
| unreadable header; untrusted header | T, B | `UntrustedHeader`. It now also goes by a key's `last_batch`. |
| two headers signed for one batch | T, S, B | `SecondHeader`. S finds who held the first, and the checker excuses it only after a loss, with no holder. |
| header missing | T | `HeaderMissing` |
| broken link; a header follows the last, the second header too | T, S, B | `BrokenLink` |
| wrong root; genesis has another root; "no submit that could apply" | T, S | `WrongRoot`, or whichever of the next three fits |
| unclosed batch applied; closed only after its header was sent | T, S | `UnclosedBatchApplied` |
| rejected batch applied | T, S | `RejectedBatchApplied`. A question now ends every submit of its id that was under way, where S held it against one. |
| batch applied out of turn | T, S | `OutOfTurn` |
| The second header is a right result of some submit. | S | The same four, replayed from the batch before it |
| wrong time: within 250 ms of the close, or held back by a clock jump | T | `WrongTime`, with those bounds. Only a submit that could have applied counts now. |
| dated after it closed | S | `WrongTime`, with no lower bound, and the same narrowing |
| saved batch lost; "the chain has no such batch" | T, S | `SavedBatchLost` |
| saved with other rows | T, S | `SavedWithOtherRows`, by net amounts as in S |
| saved id called rejected; a rejection after an earlier submit was called saved | T, S | `SavedIdCalledRejected`, or `FalseReason` with other rows |
| false overdraft; an overdraft with no `after` | T, S | `FalseReason` |
| false reason; "unfair", with the reason's `batch`, `after` and `last_id` | T, S | `FalseReason`. S's checks of those fields now hold for all. |
| "nobody asked for its outcome" | S | `FalseReason`, in S only. T's two writers can fence each other. |
| `outcome` gave `disk_full`, or a reason true of no submit | S | `FalseReason`. T and O get the part that needs no submit. |
| bad cosignature | T, B | `BadCosignature`. T gains O's checks of strangers, slices and handovers. |
| An auditor cosigned another header. | S | `BadCosignature`, but for the second header itself: see below |
| node holds another root; everybody gives a batch one root | T, S, B | `NodeHoldsAnotherRoot`. B still compares as it goes. A backup's root in S is `WrongBackup`. |
| node halted | T, S | `NodeHalted`. A ledger node or worker may halt after a loss. |
| node crashed | T | `NodeCrashed` |
| wrong proof; for another batch; under an unpublished root; a wrong balance | T, S, B | `WrongProof`. The root is the model's, so a proof under it has the model's balance. B still compares balances, since it computes no roots. |
| old answer called fresh; a proof from outside the window | T, S, B | `OldAnswerCalledFresh`, dated by headers, by the exchange's answers and by other proofs, as in T |
| answer before catching up | T | `AnswerBeforeCatchingUp` |
| root in the window called too old | T, S | `RootInWindowCalledTooOld`: by the true head in S, and by the first submit in the others |
| good request refused | T | `GoodRequestRefused`. S had no such rule. A 404 for the newest batch now counts in T too. |
| no recovery, within a limit; a batch within 10 s; enough cosigners, and all | T, S | `NoRecovery` |
| The operator's and the spool's `violations` | S | Still judged where they happen, since they steer the run. They are reported as `WrongBackup`, `WrongRestore`, `SpoolBroken` or `NoRecovery`. |

The benchmark keeps no record: it must check 20,000 proofs a second as they come. It calls the checker's `spec` and `trust`.

These are looser:

- O called it `RejectedBatchApplied` as well as `WrongRoot` when a batch's id had no submit at all. It is now `WrongRoot` alone.
- O took the last submit that could have applied. Now any that could have, and gives the root, will do.
- O and T called two batches the same only if their rows were. Neither sends other rows with the same net amounts.
- T and S wanted the cluster whole in one last look. Now each part may be shown at any time after the faults. Both recorders still go on
  until one look shows all, and fail the limit otherwise.
- In disaster seed 1874, with a planted bug, an auditor cosigned an excused second header 1 ms after it was sent, in the tick
  that ends the run. The old checker failed its seed 2810 with that rule too. Such a cosignature is now judged with the header.
  A second reading agreed: a second header that is not excused still fails the run, and none is excused if an auditor held the first.

A review by reading found three more, which were put back: the rejection that comes before an earlier submit is saved, the 410s
that a restore made the simulator forget, and new assets that each had only one slot.

`HistoryLost` could not tell a relay that keeps a delta from one that fetches it when asked. A relay must now also list it in
`GET /v1/deltas`. That is still its own word, unless the ledger nodes have dropped the batch.

## The workloads

All three draw on `testing/workload`. Rates, ways of sending, manners and faults are in the recorders, and did not change.

| | Before | Now |
|---|---|---|
| T's batches | Three in ten give balances; tiny debits; one row overdraws; empty batches | `Batch::independent`, with the same shares |
| T's books | `bench init`'s entries, then a sixteenth and 1,000 more in 300 new assets | The same, and the empty slots among them. New accounts are named like the others, not `new N`. |
| O's batches | Deletes, round amounts, a debit that only its net makes valid | `Batch::affordable`, the same. An overdraft is now 2^120 units, not the balance and 2^100. |
| O's books | 200 assets, look-alike names, one slot in 16 empty | The same, with the benchmark's asset names and opening balances |
| S's batches | 0 to 200 tiny rows, a second chunk, a sweep | `Batch::crowded`, the same |
| S's books | 48 entries under one secret; 0, 1 or 24 held, at 1,000 units; 2 new assets | 48 entries under a secret from the seed; 0, 1 or 24 held, at the benchmark's amounts; 8 to 12 new assets |

The draws differ, so a seed gives another run than before. The first 300 seeds, with no violation in either:

| | Faults | Batches | Proofs | Restores | Left open | Lost most disks |
|---|---|---|---|---|---|---|
| `7b4a112` | 9,790 | 5,109 | 36,133 | 76 | 796 | 87 |
| `78ec03c`, before its rebase | 9,555 | 5,969 | 36,184 | 90 | 850 | 93 |

## Planted bugs

The patches had three lines of context, and nine of 23 broke within an hour of moving files about. They now hold only the lines that
they change.

`1-restore-any-seal` was missed in 600 runbook seeds, and the first guess was the new checker. But the old simulator and checker at `7b4a112`
miss it too, in 451 restores. A new leader now seals a close that it inherits, so a dead leader's last seal is no longer voided, unless the
next leader has restarted since. The simulator never restarted a majority without the dead node.

| Change to the disasters | Result |
|---|---|
| Two in five restart the others with `--absent` | Missed in 600 seeds. The cut seldom fell between a close and its seal. |
| Three in ten also cut the leader off once most nodes have logged a close, and keep its disk first | Found at the 210th runbook seed |

`1-unknown-key` is found in about one disaster seed of 1,000: 3 in about 1,300 before the merge, and 2 in about 2,000 after. Its search now has 6,000.

`4-answer-any-roster` was missed by its test. Today's proof server also learns the voters from the answer, which is a second guard. The test now
asks as one of 0.3.0 would, too.

With `5-no-backfill` planted, seed 136 stopped on a debug assertion in openraft's `LogIdList::purge`, after partitions alone. A node that had led
a later term was sent a snapshot of an earlier term that reached past its log. That is a legal state, and without the assertion
openraft drops the node's entries, as it should. It is not mended, so a long search may meet it again.
