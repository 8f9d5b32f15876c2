# Rehashing

## The problem

A batch of 50,000 changes to a large tree needs over a million SHA-256 hashes, nearly all of 65 bytes, which
is one byte too many for one block. At 80 to 100 ns each through `sha2`, hashing alone would use up the
12 ms that the root may take on 8 cores.

## Kernels

One core of a shared AMD EPYC (Zen 5) at 3.0 GHz, best of 2,000 runs of 1,024 messages
(`cargo run --release -p rootbook-lanes --example speed`).

| Back end | 65-byte node | 32-byte message |
|---|---|---|
| `sha2`, one at a time | 96 ns | 32 ns |
| SHA extensions, two interleaved | 55 ns | 25 ns |
| AVX-512, 16 lanes, as first written | 32 ns | 20 ns |

The design had timed `tape-sha256` at 36 ns against 24 for a plain kernel, and at 165 ns on short messages,
which a bucket needs two of for each record. That is not within a fifth, so the kernel is ours.

With eight messages or fewer left over, the SHA extensions finish before one pass over 16 lanes would. That
is the common case in a proof and at the top of a slice.

## Plan, then hash

A recursive update hashes one node at a time and cannot fill lanes. The engine first works out the new
tree's shape, which needs only counts and paths, and files each hash that it will need under its depth. Then
it hashes the deepest level first. One planner serves batches, bulk loads, proofs and the scrub, so the rule
that lifts a lone leaf is written once.

## Buckets are rehashed

Below the upper tree nothing is stored but records, so touching a bucket costs a path, a value hash, a leaf
and about 1.4 inner nodes for each record in it. Storing leaf hashes would add 32 bytes to an entry's 50,
against a target of 56.

The throwaway engine cut buckets at one depth. Here each bucket splits and merges by its own count, so no
batch ever has to rebuild a slice to a new depth, and crafted paths that share 255 bits need no special
case in the tree.

## A wrong guess

Adding up the hashes gave about 1.5 µs of CPU a change at 30M entries. The first measurement was 3.9 µs, and
24 ms to root on a busy machine. Only a third of that was hashing.
