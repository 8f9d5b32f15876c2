# Auditors keep leaves

## The problem

An auditor of 4 cores and 16 GiB fell behind at 200,000 changes a second on 300 million entries. It read one bucket from its disk for each
change, and a disk gives 100,000 reads a second. No engine that reads for each change can reach a million. Even with its records in memory it took 3.5 to 4.2 µs
a change and wrote 340 to 425 bytes, where the hashing and the cache misses need 0.75 to 1.05 µs.

The records, 15 or 19 GB, do not fit. But an auditor proves nothing, and to make a root it needs only each entry's leaf hash and its place.

## The layout

There are three layers, and later work should add to them and not beside them.

| Layer | Code in `crates/store/src/` | Holds | Shared with |
|---|---|---|---|
| Upper hashes | `tree.rs`, `subtrees.rs` | Every node down to the cells, and a 64-bit head for each cell | Both engines |
| Buckets | `leaves/buckets.rs` | Each cell's entries in one block of exactly its size, which the head names. An entry is a leaf, 32 bits of path and a note | |
| Records | `log/` | The segment, unchanged in format, and a log of sorted runs. `Stored` reads them as one sorted stream | A start, the merge, twins, evidence and `restore` all use that stream |

`Engine` is either kind of slice, and `Engine::refitted` turns one into the other from its own files. `leaves/plan.rs` shares out the memory.

**Records in place, for ledger nodes and proof servers,** [lost on their restart](written-bytes.md#records-in-place). They would be a third kind of entry in the same buckets: the whole record and its key, with leaves hashed when a bucket is gathered.
It has no twins to look up. `log/` then replaces the overlay, compaction and the restart cache as it stands, since it already stays behind the oldest retained version.
What it lacks is readers. A proof of an old root needs the replaced entries, which `Placed` has, beside `undo.rs`'s hashes, and blocks that are freed only once no reader can hold them.

**The light auditor** is the upper layer alone, with a cell's new hash coming from a witness. `Tree::rehash` takes exactly that, and the head's lone bit is the one fact that it must check at a join.
`hash_each` takes any `Key`, so a witness's shown leaves can go through it.

## Why a short key does not change a verdict

| Case | What happens |
|---|---|
| Open form | The note is the amount. The old leaf is hashed again from the change's own tag and asset with that amount, and must equal the one held. That is exact, and needs no fingerprint. It costs four blocks. |
| Blind form | The note is an 80-bit fingerprint of the whole path: three multiply-shift hashes, under multipliers drawn from the system at each opening. |
| A check fails | The step is undone, the entry's record is read from the disk, and both keep their records in memory as *twins*. Hashed paths do that once in about 500 million inserts. |
| The root differs | Leaves accuse nobody. Evidence is made from the segment and log by the other engine, and checked by the third-party code. Without evidence, the slice is repaired, and that batch is replayed with records. |
| A cell passes 255 entries, twins pass 4,096, or look-ups pass their budget | The slice goes to the other engine for 1,000 batches. |

### How strong the blind check is

A ledger can sign a root in which a new blind path has pushed out an entry with its key. An auditor accepts that only if the fingerprints are equal too. They first had 32 bits, so one such root in 2³² passed.
Now it is one in 2⁸⁰, for each auditor by itself. A wrong guess halts the auditor with evidence, so there is one try, and no computing improves it.
SHA-256 gives the same odds to whoever can hash 2⁸⁹ times, and a collision there fools every auditor at no risk. An honest twin tests a guess for free, but a hit has the slice opened again under a new secret.

**It is not exact, and in this memory it cannot be.** The fingerprint decides every change to an entry that is there, and not some rare case. A leaf says nothing of its path without the old value hash.
So refusing a false path with odds of 2⁻ᵇ takes b bits for each entry, beside the 32 bytes of its leaf, whatever the structure. These are worked out for 300 million entries in 16,000 MiB:

| Check | Bytes an entry | Entries a bucket | Verdict |
|---|---|---|---|
| 32 bits | 40 | 9 | Too weak |
| **80 bits** | 46 | 18 | The most that leaves it the open form's depth. Slices go to the disk past about 310 million entries, where they did past 350. |
| 96 bits | 48 | 36 | Buckets of 36 took the open form 5.6 µs a change |
| 128 bits | 52 | | Does not fit |
| The old value hash in memory: exact | 68 | | Needs 22 GiB. `leaves = false` is exact, and as quick as before in 32 GiB. |
| The old record from the disk: exact | 36 | | One read a change, which was the problem |
| The old value hash from the feed: exact | 36 | 9 | Half as many bytes again to every blind auditor, and 16 more for each change in every feed server's cache. The store has none, so catching up would read the disk. It belongs with the light auditor's witnesses. |

**The price is a level of the tree in 16 GiB.** Side by side on a busy Xeon, once each, with the command below but one thread and 200 batches: the blind form took 3,450 ns a change in 1,000 MiB, and 2,070 in 1,100,
where it has its old depth. The open form took 3,790. So a blind auditor in 16 GiB now costs nearly what an open one does, and those held a million changes a second at full size. It has not been run there itself.
The guess had been 2,800. The figures below are of the 32 bits.

A sum over each slice of keyed hashes of its paths was no help either. It is exact only once every path has been read, which is at the merge, minutes after the cosignature.

## Options

| Question | Chosen | Lost, and why |
|---|---|---|
| Where a bucket lies | One exact block for each cell, with free lists by size, packed in place at 2% waste | The prototype's pages of eight cells need a table beside the tree and spare room in each. Copying every touched bucket would make undoing trivial, but takes 180 MB for each staged batch of 500,000. |
| Undoing | The inverse edits, and hashing again | `undo.rs` copies every replaced hash, for readers that an auditor does not have. |
| Open amounts | 62 bits at one of three decimal scales, and a table for the rest | 96 bits in each entry is 48 bytes, which does not fit. |
| Reading the log | A cursor for each run, and piles of about 8,000 changes | The whole log in memory is 340 MB for each merge, and 2.8 GB at 2.5 billion entries. |
| When to merge | The longest log, whenever all pass half of the segments, or three quarters of the disk's room | A threshold for each slice has all 64 come due at once. |
| A batch that every slice has after a crash | Merges come in rounds, after all logs are synced to one batch | Keeping the last 100 batches out of a merge copies 50 MB of each log at full load: 2.2 to 2.75 times the changes' bytes, by arithmetic. So a stopped auditor's files give one whole batch, and not each of its last 100. |
| Small slices | Under 16,384 entries they keep records | Nothing is gained there, and leaves cannot take short slices: 64 bytes a change for about 40, and 50 for about 20. |

## What failed

- **Changing engines by way of a restore.** It reused the one procedure, but made an auditor ask the feed for a past batch by its own choice. The conformance suite serves each batch once, and hung. A refit now needs no source.
- That version also reopened an open slice one batch back, just under the threshold, and took it for crowded.
- **Refitting at every change of depth.** A slice that hovered at a boundary was rebuilt again and again. One level of slack either way, while memory allows, ended that.
- **Splitting buckets from the top,** as `hash_each` did. Planning took 15% of the blind profile and 22% of the open. Sorting forks by depth takes 9% and 12%.
- A build without any link-time optimisation does not inline the hashing kernels, and was a third slower. Do not profile one.

## Figures

These are of the engine and its upkeep alone, at a sixteenth of 300 million entries in 16,000 MiB, with batches of 500,000. Each ran once, on a virtual Xeon with AVX-512 whose 32 cores had a load of 60 to 180, so
every core was shared. A tenth of the changes were inserts or deletes, and a tenth of the open amounts needed the table.

```sh
cargo run --release --manifest-path bench/Cargo.toml --bin auditor -- --slice-bits 2 --entries 18750000 \
  --changes 31250 --memory-mib 1000 --warm-up 600 --batches 600 --threads 3 [--blind]
```

| | Blind | Open |
|---|---|---|
| CPU a change, in ns | 1,970 | 3,890 |
| Of which the log and merge | 210 | 260 |
| Target, for the whole process | 2,500 | 3,300 |
| Bytes written a change, and over the change's own | 127, 2.0 | 99, 2.0 |
| The leaves and tree, times 16, in GiB | 14.2 | 14.1 |
| CPU to open from the segments and logs, times 16, in s | 101 | 131 |

A second blind run, at a load of about 60, gave 1,870 ns, 128 bytes and 95 s. In each run the worst batch took 500 to 660 ms, probably because a writer waited for its own slice's merge, which comes
sixteen times as often at this scale. The whole process has not been timed.

On 4 cores that is a start of 25 s blind and 33 s open, before any catching up. **The open form misses both targets.** Memory stands in the way: it leaves buckets of 18, so a change hashes about 35 nodes, where the blind form hashes 20.

| Change, alone, with no merge under way | Blind | Open |
|---|---|---|
| Buckets split from the top, and leaves in nine tenths of the memory | 2,205 | 5,574 |
| Forks sorted by depth, and eleven twelfths | 1,945 | 3,593 |

Those two changes were timed together. By the profiles, most of the blind gain is the first, and most of the open gain the second, which spared some slices buckets of 36.
A disk with room for 1.4 times the segments, which is 27 GB blind, took between 2.5 and 4 times the changes' bytes in a test. For 24 GB arithmetic gives 4 times, and it has not been run.

## Next, in order

1. The whole process has since run [in a flood at full size](flooded-auditors.md). Evidence, an own history and eight new pieces beside outdated slices have not, and all draw on the twelfth of the memory that is left.
2. Build a refitted slice in the background. Batches now wait for it, about 1.5 s for each four slices of full size, when a ledger has doubled or memory runs short.
3. Look a twin up by searching the segment and runs. It now reads the slice up to that cell, for up to a second.
4. A start hashes every record. Cells' hashes that were saved with each merge would spare three fifths of that, but only while the log is short.
5. Short slices for leaves in the slices that keep records, if mixed auditors prove common.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Memory and disk

In a ledger of about a million entries or more, an auditor holds each entry's leaf hash in memory, and reads no disk for a batch. That takes about 46 bytes an entry, and 2 to 24 more for the tree, so 300 million entries fit 16 GiB. Slices that do not fit run from the disk, more slowly.
An entry on disk, or a change on the network, takes 64 bytes blind and 50 open. Logs of changes add up to half as much disk, and use less where there is less room, by merging sooner. A slow disk makes an auditor late, and never has it run out of memory. Set `replica.store.largest_batch` to the ledger's limit of rows. [Performance](../docs/performance.md#sizing) suggests machines.
An open auditor also keeps recent batches in `data/last-batches/`: about 320 MiB, or up to a quarter of the disk's room while the store is behind. If the ledger is lost, the exchange may [ask for that folder](../docs/runbook.md#a-batch-that-was-not-stored).

### Invariants

An auditor proves nothing, so it holds a large slice as [*leaves*]() wherever they fit: each entry's hash and 32 bits of its path, in memory and changed in place. Its records are only on disk, in the segment and a log that is merged into it.
No batch reads those. Leaves can only agree with the ledger, and evidence is made from the records. The blind form tells two paths with the same 32 bits apart by a secret fingerprint of 80 bits. A ledger gets one guess at it, which no computing improves, and a wrong one is evidence. The open form is exact.
