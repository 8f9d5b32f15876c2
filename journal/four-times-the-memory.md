# A tree of four times the memory

## The problem

With a tree of four times its memory, an auditor replayed 45,000 to 64,000 uniform changes a second. The target is the usual load's 100,000, or four fifths of the random reads that the disk gives.
Each change reads one bucket, and uniform keys leave nothing to cache.

```sh
taskset -c 0-3 bench/engine/capped bench/target/release/auditor --slice-bits 4 --entries 75000000 --changes 12500 \
  --warm-up 200 --batches 80 --blind --memory-mib 1150
```

That is a quarter of 300 million entries, with the page cache under the cap. One slice of the 16 is held as leaves. The run ends by measuring the disk's limit on the same files.

## Ways to read

A small C program read buckets of 1,150 bytes from a cold file, three times, on a shared virtual disk:

| Way | Reads a second | µs of CPU each |
|---|--:|--:|
| Whole pages past the cache, from 64 threads: the limit | 119,000 to 147,000 | 12 to 15 |
| 780 hints and then 780 reads, from 4 threads, as the engine does | 125,000 to 127,000 | 11 to 13 |
| The same from 12 threads | 115,000 to 129,000 | 21 to 29 |
| Asynchronous, past the cache, only the sectors needed | 106,000 to 108,000 | 11 to 12 |

So the engine's way of reading is as good as any, and what is left to gain is the time that the disk stands idle.

## Asking a window ahead

A step already asked for all its buckets at once. But a disk's queue holds 256 requests, so asking waits for the disk, and four threads may all read and then all hash.
A step now asks for two groups of 128 buckets ahead of the one that it hashes. That also keeps a large batch from pushing its own pages out before it has used them.

| On a Xeon and a disk that were both busy with other work | Changes a second | The disk's limit, just after |
|---|---|---|
| All at once | 75,000 and 74,000 | 117,000 and 139,000 |
| A window | 72,000 and 79,000 | 79,000 and 126,000 |

A change took 20 µs of CPU either way, read 6.4 KB and wrote 450 bytes. **These runs show no gain, and the target is not shown to be met.** The limit swung by more than any difference between them.

## Next

1. Run it on a quiet disk, in both forms, and at full size.
2. More slices as leaves would spare reads. But the others' trees and waiting changes take most of the memory, and halving those trees would make room for less than one slice more.
