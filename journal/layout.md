# The shape of the code

We read the code as a newcomer would, along one batch and one proof, and searched it for repeated runs of lines,
for public functions that nothing calls, and for dependencies that no source file names. The commit path needed no
change. Most of what did lay where several features had been added side by side.

## One model ledger

The vectors, the protocol's tests and the replica's tests each had a ledger in a plain map, with its own chaining
of headers and its own slice table. A change to the header would have been made three times.

They differed in only three ways: the secret, the fields of a header that do not follow from its entries, and
whether a batch may break the rules. These became two fields and one method of `crates/model`. Leaving it inside
`conform` would have made the protocol's tests build an auditor and a TLS stack. Every earlier vector, and the
spec's worked example, came out byte for byte the same.

One auditor test failed on the way. It swaps the asset list after a batch is computed, and our first version had
by then bound the list into the header, so the forgery was no longer signed.

The feed's tests keep their own chain, which holds no tree. The checkers keep theirs on purpose.

## The command table

`--help` listed 34 commands with no headings. clap has none among subcommands. Nesting them
(`rootbook operator backup`) would have broken released scripts, and a page written by hand would drift. So the
table is six enums, flattened into one level, and the page is laid out from those enums.

## Fuzzing private decoders

The fuzzers compiled nine files of other crates by `#[path]`, so that no crate had to export them. But each file
then had to find its imports at the same paths in two crates, and the fuzzers' manifest had to repeat its
dependencies. A `fuzzing` feature now exports them, and the fuzzers run the very code that nodes do.

## What had gone untested

- The handler that turns an unreadable mapped page into zeros had no test in its own crate. Cutting a mapped file
  short raises the same signal, so it has one now, as do the slab's pointer arithmetic and the scheduler's hint.
- One planted bug no longer applied, since the line that it removes had been reworded. Only the long
  `scripts/plant-bugs` would have said so. `scripts/test` now checks that each still applies.
- Joint receipts had no vectors. The Python verifier, written from the spec, agreed with all 22 at the first run.

## Types for batch numbers and ids

A batch's number and the exchange's id for it were both `u64`. In most tests they are equal, so a mix-up would
have passed. They are now `BatchNumber` and `BatchId`. A number takes sums and differences with counts. An id has
only an order and `next`.

The change touches about 280 files, which would have collided with all other work. So the names came first, as
aliases of `u64`. The aliases then became newtypes in one pass, and a script mended the literals from the
compiler's errors.

| Choice | Why |
|---|---|
| Both compare with `u64` | `assert_eq!(header.batch, 3)` stays as it is. Comparing a number with an id still does not compile. |
| `through` and `each` iterate | A range of a type of our own is no iterator on stable Rust. |
| Log fields take `.0` | With `%batch`, a JSON log would have had a string where 0.3.0 has a number. |
| `rootbook_exchange`, `Batch`, `Outcome` and `Reason` keep `u64` | Programs build `Batch { id: 42, .. }` and match on outcomes. `impl Into` serves a parameter, but not a field. |

We expected to find a number used as an id, and found none by mistake. They meet on purpose in the search for
a header by id, which bounds it by the gap in ids, and in the model, the load generator and some tests, which submit
ids 1, 2, 3. The aliases had been wrong three times: on a time, on a cursor among cosignatures, and on a change's
number in the overlay. An alias checks nothing.

It costs about 400 lines of product source, 240 of them the types and their tests, and about 600 lines of tests,
nearly all wrapped literals.

## Plain names in the engine

| Was | Is |
|---|---|
| fold, folder | compaction, compactor |
| leap | merged replay |
| crowd | overflow cell |
| logbook | accepted log |
| edition | batch info |
| dealer | partitioner |

Older pages of this journal keep the old words. So do the settings `fold_cycle_*` and the files `.folding` and
`unjudged`, which 0.3.0 has.

## The move to today's layout

There were 23 crates side by side, five of them test tools, and 262 files that imported each other in circles. There are now 17 under `crates/`, the test
tools are under `testing/`, and CI fails on a circle.

| Choice | Why |
|---|---|
| `books`, `exchange` and `submit` stay crates of their own | `rootbook_exchange` is the name that programs use. Ledger nodes read CSV and the format of a submit too, and should not link a client for it. |
| A word was renamed in one pass over the whole tree only if it had one sense | The pass still went wrong twice. Raft's `Canvass` was a vote request and no rollback check, and `Hub` became a second `FeedServer`. |
| Aliases first, newtypes after | Each crate could name its numbers without breaking those above it. The compiler then found the rest. |

**The source did not shrink.** Lines of Rust under `crates/*/src`, without tests or test tools:

| 0.3.0 | Before the move, `7193b1c` | After, `2b45810` |
|---|---|---|
| 48,300 | 67,900 | 71,200 |

The aim was less than 0.3.0's. But the fixes to cold starts, open batches, split nodes, changes of members, backfill and short slices had all come since, and none
replaced as much as it added. The move itself added 3,300: the route table, the two types, an auditor's own history, `--data`, design notes that left the manual
for module headers, and the imports of the files that were split to break circles. We had guessed that repeats and code for old nodes would pay for that. There was almost none of either to delete.

**The times did not move.** Three runs in turn on an idle Zen 3 with 32 cores, at 20 million entries, by `bench/cluster/pinned.sh --seconds 20 --proof-rate 5000` and `proofs.sh`. No answer was wrong.

| | `7193b1c` | `6d4cafb` |
|---|---|---|
| Streamed root, p50 / worst of 40, in ms | 6.7 / 25, 6.5 / 16, 5.8 / 12 | 5.8 / 8, 6.0 / 8, 6.7 / 10 |
| Whole | 30.7 / 52, 32.2 / 40, 28.5 / 34 | 29.7 / 35, 30.9 / 37, 31.1 / 39 |
| A proof at 20,000 a second, p50 / p99 | 1.4 / 5.4, 1.4 / 5.5, 1.4 / 24 | 1.4 / 4.6, 1.4 / 5.3, 1.4 / 5.9 |
| Thousands of proofs a second, flat out | 168, 152, 137 | 146, 152, 130 |

The last row drifts by a fifth with the host: `7193b1c` gave 120 to 134 on another machine of the same kind.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Glossary

| Word | Meaning |
|---|---|
| Anchor | The chain of *slots* outside the ledger that holds every result. A *marker* is the slot of a start, a restore or a succession, and its term is an *epoch*. |
| Approval | A command that lets the batch with one id and just some rows pass the limits. |
| Batch id, number | The exchange chooses the id. The ledger numbers the batches that it saves. |
| Blinder | Secret bytes that hide a slice's totals from blind auditors. |
| Block | The changes of a fixed span of batches, sorted by path. |
| Cache | A feed server's recent deltas, beside which it has all headers. It is `DeltaCache` in the crate `feed`, and `archive` in settings and in `data/`. A *restart cache* is another thing: a slice's saved hashes and changes. |
| Cell | A subtree whose hash is stored for each batch: a 4,096th of the tree at 300 million entries. |
| Close | The end of a batch's rows, which asks for it to be saved. |
| Command | A log entry that needs a result: a close, a fence, or a change of key or of limits. |
| Control record | The signed list of members, keys and limits. Its *signers* may make the next, and a *weakening* can be set to need two of them. |
| Delegate | A proof server or the support desk, which signs statements under a *mandate* from a ledger node. |
| Delta | The new value of each entry that a batch changed. Its *open* form has amounts, and its *blind* form only hashes. |
| Draft | A result that awaits its seal. |
| Entry | In the tree, one account's balance in one asset. In the log, one item. |
| Feed server | A ledger node or relay, which serves deltas to followers. |
| Fence | The mark left on an id by a rejection, or by `outcome`, which asks whether it was saved. |
| Floor | The oldest batch that is kept without a hold. |
| Flow | A batch's stated deposits less withdrawals, in one asset. |
| Follower | A relay, proof server (`prover` in the code) or auditor. |
| Handover | A header that changes the signing key. |
| Head, worker | The parts of a split ledger node (`ledger/src/split/`). The head has the log and keys, and each worker a key range of the tree. A *feed's* head is its newest batch. |
| Hold, pin | An entry in the policy that keeps one batch past the floor. `pin` makes it. A reader's `Pinned` is only a handle on a recent root. |
| Keeper | The task that tends a store. A *keeper node* does shares of its work, and has no data. The anchor has a keeper of its own. |
| Key range | A run of slices. |
| Note | A writer's own bytes, saved with a batch in the log, the anchor and the store. No header binds it. |
| Leaves | An auditor's form of a slice, with only hashes in memory. To *refit* a slice is to change its form or depth. |
| Piece | The entries of one slice at one batch, as a joining node fetches them. |
| Pipelined | Submitted before the previous batch is decided (`client/src/submit/pipeline.rs`). |
| Policy | What the store keeps. Each change is a new *edition*. |
| Proof key | An account's secret, from which its tags derive. |
| Published | Sealed, anchored and signed. A tree or follower *publishes* a batch by making it readable. |
| Receipt | A proof with its signed header and cosignatures. |
| Result | What a node makes of a command, such as a header's hash or a rejection. |
| Roster | The members' names, roles, keys and addresses. |
| Row | A change to an entry, or its new balance. Rows travel in *chunks*. |
| Run | A snapshot and the unbroken batches after it. A *gap* between runs is history that was lost. |
| Seal | The log entry with the result that a majority reported. |
| Served pin | A hold of which every proof server keeps a copy on its own disk, for a crowd. |
| Short slice | A slice's delta with abbreviated paths, for followers that hold the tree (`feed/src/short.rs`). |
| Slice | The entries whose paths share their first bits, by default six. |
| Snapshot | Every entry at one batch, in the store. Snapshots and blocks are both *layers*. |
| Statement | An account's changes over a period, signed and between two receipts. A *statement of totals* says what is owed in each asset. |
| Store, stored | The bucket or folder with the history and, by default, the anchor. `stored` is the batch up to which it has every delta. |
| Submit, attempt | One call to save a batch, and each request that it makes. |
| Tag, path | An entry's secret name, and its hash, which places it in the tree. |
| Ticket | The log index of the newest decided command when a submit began. |
| Term | Raft's number for a period with one leader. |
| Top tree | The nodes between the slices and the root. |
| Trust file | The keys that a verifier believes, and how many cosigners it demands. |
| Undo record | The hashes that a batch replaced in a slice's tree. |
| Window | The latest 100 roots. |
| Witness | A follower or the exchange, whose newest header *vouches* for a ledger node in the rollback check. The store can only object. In evidence, a *slice witness* is part of a tree. |
