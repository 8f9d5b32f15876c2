# Rehashing

The tree here is the copy-on-write one. Two conclusions below were wrong: pages do cost more than lines, and about 20 ms a batch was that design's limit and no floor. The floor is under 4 ms. See [the in-place engine](in-place-engine.md).

## The problem

A batch of 50,000 changes to a large tree needs over a million SHA-256 hashes, nearly all of 65 bytes, which
is one byte too many for one block. At 80 to 100 ns each through `sha2`, hashing alone would use up the
12 ms that the root may take on 8 cores.

## Kernels

One core of a shared AMD EPYC (Zen 5) at 3.0 GHz, best of 2,000 runs of 1,024 messages
(`experiments/src/bin/hash-libraries.rs` and `crates/lanes/examples/speed.rs`).

| Way | 65-byte node | 32-byte message |
|---|---|---|
| `sha2`, one at a time | 93 ns | 63 ns |
| `tape-sha256` 0.2 | 45 ns | 195 ns |
| `commonware-cryptography` 2026.10, with its allocation | 40 ns | 22 ns |
| Ours, AVX-512, as first written | 33 ns | 20 ns |
| **Ours, AVX-512** | 24 ns | 15 ns |
| Ours, SHA extensions, two interleaved, as first written | 57 ns | 25 ns |
| The same, four interleaved | 50 ns | 25 ns |
| **The same, two interleaved, with a table** | 47 ns | 24 ns |

No library came within a fifth, so the kernels are ours.

The first AVX-512 kernel was a third slower than its instruction count allowed. The disassembly showed why:
LLVM regrouped each round's additions so that the round constant came last, which made the chain from one
round to the next five instructions long. Empty `asm!` blocks now pin the order. Pinning the textbook order
gave 28 to 31 ns, and an order with one more addition but a chain of three gave 24.

A node's second block holds one byte of the message, so it has only 256 possible schedules. With the SHA
extensions they are looked up. That matters because many servers have no AVX-512, including the only quiet
machine that was available for measuring.

With eight messages or fewer left over, the SHA extensions finish before one pass over 16 lanes would. That
is the common case in a proof and at the top of a slice.

## Plan, then hash

A recursive update hashes one node at a time and cannot fill lanes. The engine first works out the new
tree's shape, which needs only counts and paths, and files each hash that it will need under its depth. Then
it hashes the deepest level first. One planner serves batches, bulk loads, proofs and the scrub, so the rule
that lifts a lone leaf is written once.

## Bucket depth and node width

Below the upper tree nothing is stored but records, so touching a bucket costs a path, a value hash, a leaf
and about 1.4 inner nodes for each record in it. The throwaway engine cut buckets at one depth. Here each
bucket splits and merges by its own count, so no batch ever has to rebuild a slice to a new depth, and crafted
paths that share 255 bits need no special case in the tree.

These ran on the same 450 batches at 30M entries, on 8 Zen 3 cores with other runs beside them, once each, and
all gave one root. The tree includes 100 versions.

| Nodes | Bucket capacity | To root, p50 | CPU | Tree and index | Disk an entry | Proofs/s |
|---|---|---|---|---|---|---|
| 4-way | 2 | 24.3 ms | 178 ms | 3.5 GB | 50 B | 136,000 |
| **4-way** | **4** | 25.4 ms | 179 ms | 2.3 GB | 50 B | 162,000 |
| 4-way | 12 | 39.2 ms | 283 ms | 1.3 GB | 50 B | 105,000 |
| 4-way | 48 | 103.5 ms | 741 ms | 0.8 GB | 50 B | 47,000 |
| 2-way | 4 | 27.0 ms | 198 ms | 3.4 GB | 50 B | 108,000 |
| 8-way | 4 | 26.9 ms | 198 ms | 2.5 GB | 50 B | 120,000 |
| 4-way, paths and leaves stored | 4 | 24.2 ms | 187 ms | 2.3 GB | 114 B | 160,000 |
| 4-way, paths and leaves stored | 48 | 78.9 ms | 593 ms | 0.8 GB | 114 B | 67,000 |

Four-way nodes win on every count: binary ones hash least but visit twice as many nodes, and eight-way ones
rehash too many siblings. Storing hashes gains a quarter with large buckets and nothing with small ones, for
more than twice the disk and the overlay. So buckets are rehashed, and are as small as memory allows.

## Less work around the hashes

The first engine spent 22% of its time in the kernels. Everything here ran on 8 cores of a shared Zen 5 virtual
machine, where the same binary moved by a fifth from one minute to the next, so each change was judged by its share of
the profile against the kernels', whose work is fixed.

- **Inner nodes lost their plan.** Each has the same three hashes to do. Filing those one by one, choosing
  between a stored and a planned hash for each child, and copying every result twice cost more than hashing the
  occasional half that turns out to be lifted. A new node's hash now goes straight into its slot, and its parent reads it there.
- **Buckets go from fetch to leaves in groups of 128.** A slice's batch had kept about 1.5 MB of scratch, by a count of its
  buffers, beside a 1 MB cache. The price is that slots are taken before the batch is known to succeed, so the lists of them free
  themselves when dropped. Merging got simpler: it reads the new buckets back like any others.
- **The descent does not branch on what it reads,** and odd slots keep their body first, so that no hash crosses a cache line.
- **Two stalls were stores read back at another width:** masking a prefix a word at a time, and indexing children
  that had just been unpacked. Each was a sixth or more of its function.

Runs at different times first suggested a gain of 30%. Taken in turn with the release, it is 22% on Zen 5 (18.8 to 14.6 ms at
100M entries), and **nothing on Zen 3** (19.4 and 20.3 ms at 30M, within each other's range). Why is not known. One guess is that
the new bursts of prefetches are too long for that core, but shorter ones were only tried on Zen 5, where they did not help.

Two ideas that looked better than any of these did nothing. Shares of the profile, at 70M entries:

| Engine | Kernel | Descent | Siblings: fetching and gathering | Taking slots | Tree |
|---|---|---|---|---|---|
| **As kept** | 19.0% | 8.4% | 9.9% | under 1% | 3.57 GB |
| Slots reused by the page, once 8 of 64 are free | 20.4% | 8.1% | 10.9% | 7.0% | 3.76 GB |
| The same, once 20 are free | 19.6% | 7.3% | 10.9% | 6.5% | 4.17 GB |
| Prefetches spread between the rounds of SHA-256 | 23.6% | 8.8% | 9.0% | under 1% | 3.55 GB |

The first was to spare the TLB, by keeping a batch's nodes on few pages. The stalls stayed, so it is the lines that
cost and not the pages. Huge pages were not the trouble either: at 300M entries they held 97% of the heap and 99% of the
mapped segments. The second was to hide memory behind hashing, and only moved the stall into the kernel. A small test
agreed: on this machine 16 random lines took about as long beside a loop of vector work as alone.

That leaves fewer lines. Nodes that hold their children's hashes would read one place for each level and not four,
but a version would be three times as large, and 100 of them no longer fit in 8 GiB. That was worked out, not built.

## Wrong guesses

- **That the hashes were the cost.** Adding them up gave about 1.5 µs of CPU a change at 30M entries. The
  first measurement was 3.9 µs, and only a third of it was hashing. Two linear passes in place of a recursion,
  buckets read in groups of 128, and no branch on where a hash is kept removed some of the rest.
- **That a capacity of 12 was small enough.** A change lands in a bucket in proportion to its size, and at 30M
  entries most buckets sat just under the split, at about 8 records. The `baseline` tag has that default. With
  4 and the table above, the time to root fell from 29.3 to 20.3 ms (medians of three runs in turn).
- **That prefetching would hide memory.** It hides the latency, but a prefetch that misses the TLB still
  stalls. The two hottest lines outside the kernels are prefetch instructions.
