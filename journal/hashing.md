# Hashing at the processor's limit

## The problem

Once nodes had fixed addresses, hashing was the largest cost that was left, and the floor of every
other. A change at 300M entries needs about 15 nodes of two blocks each. Tagging a row takes five more
blocks, and after the close the deltas and rows must be digested: 8 MB that went through `sha2` one
message at a time. [Rehashing](rehashing.md) tells how the first kernels were made.

## The limit

With AVX-512 a round is 17 vector instructions and a word of the schedule 11, so a block of 16
messages is 1,616, before moving any data. Zen 5 runs four a cycle at about 3.3 GHz. That allows 7.6 ns
a block, and 13.9 ns a node with its transposes. The SHA extensions take 2 cycles for two rounds, so
19 ns a block and 39 a node.

## Each change by itself

Nanoseconds on one core of a shared Zen 5. Old and new took turns in one process, 640 times, moving
round all 32 cores. The first figure is the third best, which shows an idle core. The second is the
median, with other work on the same physical core. The order of variants can change between the two.

| Change | What is timed | Before | After |
|---|---|---|---|
| Two sets of 16 lanes interleaved, the schedule in memory, eight rounds a loop | a node | 22.8 / 34.1 | 19.5 / 30.7 |
| The second block's schedule from a table | a node | 19.5 / 30.7 | 19.1 / 28.6 |
| No count of lanes inside a kernel, and no call to clear its schedule | a node, 32 a call | 24.5 / 38.8 | 18.8 / 28.6 |
| A lone message no longer runs beside a copy of itself | a lone node | 103 / 158 | 52 / 77 |
| Long messages side by side, 48 of 9 to 13 KB | a block | 37.9 / 48.1 | 10.5 / 15.5 |
| The same with the SHA extensions, two at a time | a block | 37.9 / 47.2 | 26.3 / 32.7 |
| Each 32 rows go through all five hashes together | a row, 8-byte accounts | 77.6 / 125 | 71.9 / 128 |
| | a row, 64-byte accounts | 114 / 181 | 104 / 180 |
| AVX2, against `sha2` without the SHA extensions | a node | 335 / 550 | 62 / 91 |
| | a block | 157 / 263 | 35 / 52 |

So nodes and blocks run at about three quarters of the limit, and the SHA extensions at 85% for
nodes (45 ns). `cargo run --release -p rootbook-lanes --example speed` gives today's figures.

The lone node's gain is in throughput, for calls that do not depend on one another. In a chain each
still waits for 64 dependent instructions.

**The table is 48 KB, the size of the first cache**, so it might have lost in the engine what it won in
a loop. It did not. In profiles of whole batches the node kernel took 2.37 and 2.37 times as long as the
block kernel with it, and 2.53 and 2.55 without. With AVX2, where a rotation is three instructions, it gains
a quarter (82 to 62 ns).

**AVX2 cost one file**, since the rounds are written once over a trait. It serves processors from
before the SHA extensions, and loses to them where they exist. It was timed only on Zen 5.

**Messages of uneven length** need no queue. All go on together until the shortest ends, and the rest
close ranks. The same 20 lines replaced the sorting of short messages by width.

## What failed

- **The schedule as 16 variables, with 16 rounds a loop.** It is the natural form and needs no memory,
  but two sets took 29 ns a node, against 21 for one set. A pass was 3,500 instructions where the kept
  form is 1,900. The cache of decoded instructions is the likely cause, but no counters could show it.
- **The shorter chain of additions**, which gains a fifth with one set of lanes, gains nothing with two
  (18.6 against 18.7 ns) and costs 3% on a shared core. Each width keeps its own order.
- **Clearing the schedule once a call**, through an `Option`. The compiler built it on the stack and copied
  it, for 160 ns a call: more than the interleaving had gained.

## Not built

Building short messages in registers would save 3 of their 13.5 ns. In a profile from rows to header,
writing them was under 2% of the time, so it would gain about 1% for a kernel for each shape of
message in each back end. AVX2 beside the SHA extensions might gain on Zen 3, but the two encodings
stall each other on Intel's processors.

## Wrong guesses

- **That tagging was slow because of its passes over memory.** One pass gained 7% on an idle core and
  nothing on a shared one. It was already five blocks and little else.
- **That the best of many runs is the figure to steer by.** A virtual core is half of a physical one,
  and under load the count of instructions decides, not their latency.
