# Changed checks, the feed and packing, reviewed

A model that wrote none of this code read `ed6c38ba..26c17897`, but for the two commits on the control record. It compiled nothing, so it planted no fault and ran no simulator.
The runs are of a debug build of `65101e0a`, on five cores that other work shared, so their times say little.

## The fault

Since [a cosignature goes to three relays](../slow-machines.md#the-decisions), a later relay has only those of the auditors that it feeds. It asks the first two when one batch is wanted, but not for its stream, which is what proof servers copy.
With four relays and eight auditors, [a proof server was cut from the first three](../bugs/proof-server-cut-from-three-relays-gives-no-receipt.md). It stayed level, and four of six new batches gave a user no receipt.
`76499c28` passes, and so does a cut from the last three. In another run one cosignature of eight came at once, and the rest after 4 s, after 8 s, and twice not within 12 s. How they came at last was not traced.

Nothing is lost. A proof server that lacks some could ask a relay that it does reach for that batch, as `prove -c` does.

## Changed checks

| Check | As strict as before? |
|---|---|
| `no_question_reads_the_slot_that_is_being_written` | **No,** by reading. Its text is the same, but it infers a read from a root that slept for 250 ms, and a repeat now passes that sleep. It should count the creates that met a read. |
| The checker's `too_much_in` | **A little less.** It takes that reason if the amount is right, without knowing whether any limit was set or passed. A false rejection would pass. |
| The planted `6-early-seal-of-any-term` | It now counts any halt as the catch, so it says less about why. The scenario is unchanged. |
| `require_mended` | Stricter. A batch that is not kept is excused only under a floor that some edition had. |
| The drill's test of files | Yes. Its assertions are the same, and it first removes the new source that would make the file needless. |
| The pacing tests' slow store | Stricter. Creates and removals now wait in its queue too. |
| `a_source_that_turns_slow_is_left_soon` | Yes. Both cases keep the bound of 2 s. The default now expects one stream for four, and the old count is checked with no hedge. |
| Memory in `leaves.rs` | **Looser, by design:** 47 bytes an entry for 41, and fewer slices fit. That is the six more bytes of fingerprint. The bound on the store's memory is unchanged. |
| Memory in `totals.rs` | Not comparable: 5,000 places became 32 KiB that no other copy shares. It still fails if memory grows with the highest asset's number. |
| The load generator's model | Yes. It hides a batch until all its writes are in, and compares as before. With `--proofs-only` it now hears every server's headers. |
| Kafka's cutting and `--skip` | Yes, or stricter. One assertion went with `net_debit`. The model gives all shortfalls, and seeds with limits get 120 batches to settle where others keep 30. |
| `cuts.rs` in `replica` | Yes. It compares the first bad row, as before. The other rows' shortfalls are not compared there. |
| Caches' notes, the overlay, pace, versions, statements, counts of members, `scripts/test` | Yes. They follow an interface, or add assertions. |

Six scripts of known bugs went with their fixes, and were not run again here.

### In the patch for keeper nodes

- **A keeper node need not be at the newest batch.** That is sound, since it holds none. The simulator demands that it names none.
- **A harmed small block need not be mended once it is merged.** The policy keeps no such block, so that is sound, and the check on rebuilding every kept batch stays. But it also excuses a block that is never swept, which it could demand.

The nine seeds' failures therefore need not be faults. On real processes with spans of 8, 16, 32 and 64, one part of a small block was damaged and another lost. The blocks were merged, and the lost part did not come back, which is that case.
With all batches and small and medium blocks up to 192 then removed, a random account's proof at each of 208 batches verified, and matched a model.
Those seeds stopped at their first failed check, so **they do not show that later checks pass,** and must be run again.

## Reading

| What | Found |
|---|---|
| Repeats on MinIO | No wrong win or loss. All copies have the same bytes. A writer that meets its own copy reads the slot back and syncs it, and its caller treats that as a win. The last read begins after the tag. At worst the lead is offered needlessly, since `has_made_unsynced` is then not set. |
| One member of etcd | The read is still linearizable, and must come from the anchor's cluster. Another member is asked after 150 ms. |
| Racing sources | Heads only choose a source. What it sends is checked as before. |
| Three relays | The ledger collects from every relay, and an auditor posts again every 10 s to those that stand in. I found no loss within the stated assumptions. |
| The merge of blocks | A block is still read back against every signed digest before its sources may go. |
| `excuse_cosignatures` | No wrong proof. **A lead:** its excuse lasts, so if a regained batch gets cosignatures and then loses them, a user may be told of too few and not get a 503. Tried later: the new pack has a trace, so its loss gives a 503. Only the loss of both is missed, as for any late cosignature. |

## Runs

| Run | Result |
|---|---|
| Five relays, and five auditors that must all cosign, one of 0.3.0. The first two relays are killed and come back empty, the first three are paused, and then only the fifth runs | `prove -c` gave a receipt at each step, within 2.3 s. Afterwards the store alone gave one for each of 140 batches. |
| etcd of three, each member paused in turn | None of 672 proofs was `stale` or failed. From 2 to 7 in each 96 were not of the newest batch. The promise allows two batches, and I did not record how far behind they were. |
| One MinIO whose link is slowed by 0, 0.1, 0.4 and 1 s | All 92 batches were saved, with no hang. **Repeats open many connections:** 206 for six batches at 0.4 s, and 481 at 1 s, where a batch took 4 to 14 s. The older build was not run beside it. |
| `torture`, seeds 771201 to 771203 for 100 s, and 771204 for 60 s with short spans | 98 faults, 2,764 batches and 111,972 proofs, with no violation. None had over two relays. |

**Three things are not explained.** My first cluster of five relays was not ready within 60 s, at a load of about 260, and its logs were not kept. Nine more starts were ready, the eight that I timed in about 2 s.
The last two runs of `torture` took about nine minutes to end after their faults, where the first two took about one. Their last step was rebuilding batches from the store, and other work may have had the cores.
And the run on four MinIOs that [printed nothing](../minios-locks.md#repeats) was not reproduced, since I ran only one.
