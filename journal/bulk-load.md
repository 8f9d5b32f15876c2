# Reading files, and the bulk load

## The problem

Genesis is 300 million rows in whatever order the exchange's database gives them. The tree wants them in
path order, with each entry once. Tagged, they take 17 GB, which a small machine does not have. The
target is 3 million rows a second, and a duplicate must be reported with both of its lines.

## The design

Paths are hashes, so they are uniform whatever the accounts look like. That makes a distribution sort
possible with no sampling and no merge:

1. One thread cuts the stream into 1 MiB blocks of whole rows. Every core parses blocks, tags their rows
   in vector lanes, and deals them into 256 piles by the first byte of the path. A pile goes to a nameless
   file once it passes 256 KiB, so small dumps never touch the disk, and a crash leaves no spill behind.
2. Each pile is sorted in memory and streamed into its slice's segment. A pile that is too large is first
   dealt out again by four more bits. Duplicates then lie side by side, each carrying its line.

A spilled row is 56 bytes. Its path is left out and hashed again, which saves 32 bytes of writing and
reading for one more SHA-256 block. The sort moves 8-byte keys, each the start of a path above a row's
index.

Set aside without being built:

| Option | Why not |
|---|---|
| Sorted runs and a k-way merge | It is the answer for keys of unknown distribution. Here it would add a comparison-heavy pass that is harder to run in parallel. |
| A hash set to find duplicates | Its memory grows with the file. |
| One spill file with extents | Its space comes back only at the end. With a file for each pile, the spill shrinks as the segments grow. |
| Mapping the file and splitting it by offset | It cannot read a pipe, and cannot know whether an offset is inside quotes. |

## Measurements

CSV of 26 bytes a row in the page cache, on 8 pinned cores of an AMD EPYC with AVX-512. The machine was
shared, so each row gives its load average (32 cores).

| Command | Rows | Load | Time | Rows a second | Peak memory |
|---|---|---|---|---|---|
| `root`, runs of 2^18, three times | 30M | 10 | 2.5 to 2.8 s | 11 to 12M | 490 MB |
| `root`, runs of 2^18 | 60M | 10 | 6.5 s | 9.3M | 660 MB |
| `root`, runs of 2^17 | 3M | 100 | 0.6 s | 5M | 320 MB |
| `root`, runs of 2^17, twice | 30M | 100 | 4.8 and 5.5 s | 6M | 500 MB |
| `root`, runs of 2^17, piped from `sed` | 60M | 100 | 19 s | 3.1M | 510 MB |
| `root`, runs of 2^17, on 2 cores | 30M | 100 | 11.5 s | 2.6M | 230 MB |
| `init --ledgers 1`, synced, twice | 30M | 100 | 6.3 and 6.7 s | 4.5 to 4.7M | 510 and 560 MB |

Later, `init --ledgers 1` took 35.2 s for 300 million rows of 20 bytes, or 8.5M a second, at a load of 55. In the profile of `root`, SHA-256 is 35% of the time, parsing about
15%, and the second pass's reading, sorting and gathering under 10%.

The size of a run, from `cargo run --release --example root -- FILE RUN_ROWS` at 30M rows (piles of
117,000), twice each, with the system allocator:

| Most rows in a run | Piles dealt again | Million rows a second | Peak memory |
|---|---|---|---|
| 2^14 | yes | 8.5, 10.4 | 180 MB |
| 2^16 | yes | 9.5, 8.9 | 220 MB |
| 2^18 | no | 9.9, 8.9 | 350 MB |

The first guess was 2^18, on the belief that dealing a pile again would be costly. It is lost in the
noise, and with 2^18 memory was still rising at 60M rows. The default is now 2^17: the smallest at which
300M rows need only one more deal.

## Reading strictly

The `csv` crates never fail on a quote: `"a"b` becomes `ab`, and an open quote swallows the rest of the
file. They also do not say whether a cell was quoted. Both matter when a cell is somebody's identity. So
`csv-core` unquotes, and each result is held against the bytes that it came from. That strictness has a
second use: every quote in an accepted file is one of a pair, so the block cutter can find the end of a
row by counting quotes, with no parsing.

A new `csv-core` reader also drops a leading byte-order mark. With a reader for each block, that could
change an account according to where a block was cut, so each reader is first fed an empty line.

The rule throughout is that a value with two readings is refused. An unquoted ` kim` is the awkward
case: trimming it may merge two accounts, and keeping the space may split one. `1,234` among decimal
points is very likely a thousand and more, but a wrong guess is off a thousandfold and gets signed.

Of 91 generated variants of a CSV and a JSON Lines sample, as spreadsheets and editors save them, each
one that kept the contents gave the clean root or a message naming its line and cause, with two
exceptions that the formats require. An account with decomposed accents is another account, and `BTC.` is
another asset. The variants did show one poor message: JSON Lines under a comment was told only that it
had no CSV header.

## The allocator and huge pages

An idle default cluster, 39 processes, takes 1,300 MB with `mimalloc` and 350 MB with
`MIMALLOC_ALLOW_THP=0`. Huge pages stay on, because a large tree is read at random. What they gain there
has not been measured.
