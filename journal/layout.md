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
