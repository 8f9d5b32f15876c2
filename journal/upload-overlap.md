# Overlapping the upload with the rest

In the hour on separate machines, the leader had its own root 23 ms after the first byte, and a majority agreed at 43. A
follower needed 24 ms once it had the batch. So about 15 ms went somewhere between them, although the leader
[already passed each body on](commit-latency.md#one-hop-not-two) as it arrived.

## How it was measured

Three ledger nodes and a load generator each had a virtual machine of 8 Zen 5 cores, with round trips of 2.5 to 3 ms. A relay, a
proof server and an auditor shared the generator's. There were 20 million entries, and 50,000 rows every 500 ms. Times are in
milliseconds, from `submit` to its answer. Nothing here was run at 300 million entries, and no run is long enough for a p99.

My first runs restarted the cluster for each variant. They showed CUBIC beating BBR by 10 ms, and I believed it. It was noise:
a longer run with BBR then matched the best of them. From then on the variants took turns inside one run, a second each, by the
clock. Most of those runs were cut off before the generator's closing checks, so only its checks along the way apply to them.

## The gap was the leader's link

I expected the leader's hashing to starve its sending. But the same binary had a median of 59 with one machine leading and 40 with
another. These are medians of 1.2 MB over bare TCP, with nothing else to do, until every receiver has answered.

| Sender | To one peer | To the other | To both | To both, with BBR | 0.6 MB to the first | The first, in four streams |
|---|---|---|---|---|---|---|
| The fast leader | 8.3 | 7.2 | 8.0 | 8.6 | 5.3 | 6.2 |
| The slow leader | 16.5 | 11.8 | 14.0 | 13.4 | 9.5 | 12.7 |
| The third ledger node | 23.5 | 15.1 | 28.0 | 26.8 | 11.3 | 17.9 |
| The generator | 9.7 | 9.1 | 12.1 | 10.7 | 5.6 | 11.0 |

So the congestion control hardly matters, and the machine does, though its speed also changes from minute to minute. Followers
took 8 ms from first byte to last with the fast leader, and 20 with the slow one. That the hour had such a leader is my inference: its machines were gone.

## What was tried

Medians of 16 to 18 batches each. The numbers are those of `experiments/commit-variants.patch`.

| Variant | Fast leader, BBR | Slow leader, CUBIC |
|---|---|---|
| 0: none of these | 39.7 | 59.3 |
| 1: tagging during the upload | 39.0 | 53.0 |
| **3: that, and uploading during the ticket call** | **38.0** | **54.0** |
| 11: variant 3, with nothing sent ahead | 45.8 | 60.4 |
| 7: variant 3, and the leader hashes only once a follower has synced | 42.1 | 55.1 |
| 19: variant 3, sending ahead to one follower only | 39.3 | 57.8 |
| 51: variant 19, and the other's entry is held for 4 ms | 41.1 | 54.6 |

[Longer runs](earlier-runs.md#work-during-the-upload) put the gain of variant 3 at 6.0, 2.6 and 4.8 ms. In another, with 40
batches each, variant 3 took 47.7. Walking the tree for each tagged row, to warm the caches, took 48.4, and reading its bucket too, 51.0.

## Tagging during the upload

The bytes that are sent ahead are now visible above the log, on followers too. A request's table comes first and holds each
chunk's digest, so a chunk can be checked and tagged alone. The judge takes that work only if the logged chunk has the same
place, kind and digest, matches that digest itself, and meets the same list of assets. So nothing that was merely sent can
change a verdict, and the tags hold no account's name. No message between nodes changed.

The stage fell from 2.7 ms to 1.0. A node that is busy with another batch does not look ahead, since it has no idle cores to use.

## The ticket's round trip

| Option | |
|---|---|
| Reuse the last ticket | It may be older than a fence, so an honest submit could be rejected. |
| Try the last ticket, and take a fresh one after any rejection | Needs a new argument about every fence, and a pipelined successor could be rejected for nothing. |
| **Guess the ticket, and hold back the last byte until the real one agrees** | The leader gets the very bytes that it would have got anyway. |

The leader names the likely next ticket in a header. A wrong guess costs a connection. An older leader sends no such header, and
an older client ignores it. The Python client does not use it.

With both changes, 1,500 simulator seeds passed, in which 3,649 chunks were tagged early and used. A cluster was also moved from
0.2.0 a node at a time, with 24 batches at each step and none wrong. That build also had the patches below, and the last step
had 0.2.0's client.

## Hashing during the upload: built, and left out

If rows come sorted by path, a node can hash each slice as soon as the rows have passed it. The judge keeps a slice only if just
the same chunks have rows in it. The exchange has the secret, so it can sort. Sorted and unsorted batches took turns.

| Form | Median, unsorted | Sorted |
|---|---|---|
| Rounds of whole slices, as many as there are threads | 40.7, 41.7, 43.4 | 38.2, 36.9, 39.6 |
| Threads take slices and new bytes without a break | 41.8, 44.0, 49.2 | 39.0, 39.2, 46.0 |
| That, with two of the eight cores left to the network | 47.2, 47.3 | 45.0, 42.9 |

I had hoped for 8 ms or more from the second form. But the tunnels use the same cores, and in its traces the followers got few bytes
while the leader hashed without a break.

And the generator sorts beforehand, off the clock. An exchange can work out paths as rows happen, at about 0.8 µs each, but must put them
together at the close. That took 2.7 ms, against 0.9 unsorted, after one round of tuning. So the true gain was 1 to 3 ms, and on a
network that carries a batch in a millisecond it would be a loss. That does not pay for a second way to build a batch, a second way to
number its rows, and changing the tree on the strength of a hint. It is in `experiments/path-order.patch`.

Its tests found two things. Waiting for an early job that had nothing to do delayed a root, under slow hashing. And 2 of 1,500
simulator seeds failed on the checker's own rule, which takes equal net changes for equal rows. The patch's batches of zeros can differ in
rows alone, as they did in the seed that I replayed, so the patch compares rows. The workload without it gives each batch one distinct amount.

## What is left

With the fast leader, a root is about 8 ms of upload, 19 of hashing, and three round trips of 2.8: to the leader and
back, to a follower and back, and the seal. A profile of the hashing had
nothing above a fifth. Half the bytes would save 3 to 12 ms on these links, going by the first table. Rows of these made-up books
could be packed that far, but accounts that are not small numbers could not, and both hops would need a new format. It was not built.
