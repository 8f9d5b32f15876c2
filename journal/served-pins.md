# Serving a crowd at a pinned batch

## The problem

Exchanges publish one batch as their monthly audit, and their users then all check that one. A past proof rebuilds its cell from the store: 73,000 entries and up to 19 MB for each tag, at 300 million entries.
So a pinned batch served 7 whole checks a second. The aim was 5,000 on two servers, which is 20,000 tags a second on each, beside the usual load.

## Options

Only the last was built. The others' figures are by arithmetic, at 300 million entries.

| Option | Why, or why not |
|---|---|
| A cache of cells that holds the whole batch | 34 GB of memory, and empty after each restart. |
| Keep the version in the live tree | Nothing that later batches replace could be freed, and a new server would not have it. |
| Open a second tree on segments of that batch | Gigabytes of hashes in memory for each pin, and it ties pins to the engine's layout. |
| Proofs written to the store beforehand | A read of the store for each tag, which the anchor may share. |
| A file with all its hashes, and nothing in memory | Two reads for each tag, since 1.5 GB of hashes would not stay in the page cache beside the live tree. |
| **A file of twigs, with the upper hashes in memory** | One read of about 2 KB for each tag, and 52 MiB of memory. |

## The file

`crates/archive/src/batch_file/layout.rs` has the bytes. A *twig* has 24 to 48 entries on average, and carries its own five siblings. Memory has the levels above those, and where each twig starts.

- **Every offset follows from the signed counts.** So one file holds all slices, and one that is damaged is written again in place, with the same bytes, while the others are read.
- **A slice's index is written last, and must give the signed hash.** There is no other record of progress. A restart reads 48 MB of indexes, and loses only the slice that was under way.
- **Records have no checksum.** Every proof is verified before it leaves, as at the newest root. One that fails drops its slice, and that request and others for the slice go to the store until it is back.
- **Nothing scrubs it.** Damage is found by the first user who meets it, who gets a right answer late, or a 503.

## Who decides

The policy lists the served batches beside its holds, so the mark ends with its hold, and ledger nodes give it back to a store that was put back. A server reads the policy every 2 s while it serves, and otherwise every 30 s. The commands have it look at once.

The header and the cosignatures stay in memory too, with those of the next header for users who name a time. So a crowd goes on while the store is away. A server that starts then cannot tell that the pin still stands, and waits for the store.

## Room

The server's own tree comes first. A copy is begun only if half its size would stay free, and is removed when that falls to an eighth. `pin --serve` then fails with the numbers, and the order stands, so the server begins once there is room.
The copy is read at the keeper's gentle pace, and hashed on three threads of low priority. A crowd has 16 threads and limits of its own.

A server that holds a key range still copies the whole batch. Routing to holders would save disk, at a second hop for each tag. With `served.index_mib = 0` a server leaves pins to others, which then need an address of their own.

## Measured

One run of `bench/cluster/audit.sh`, on a quiet AMD EPYC of 32 cores, with TLS and the store in a folder. Each server had 8 cores, and each load lasted 15 s. A whole check is a new connection and 8 tags. Times are p50 / p99 in ms, and no answer was wrong.
**This is 154 million entries and not 300,** since all nodes shared 77 GB of disk. The copies had just been written, and memory had room for them, so this says nothing of a cold disk.

| Case | Whole checks, of 5,000 a second | Cores a server | Beside them: one of 20,000 proofs a second | A root |
|---|---|--:|---|---|
| The usual load alone | | | 3.4 / 8.7 | 32 / 95 |
| While copying | | | 3.5 / 17.7 | 38 / 86 |
| **A served pin** | **All 75,000, in 4 / 8** | 2.9 | 3.4 / 8.4 | 29 / 38 |
| A plain pin at `1d57f6de`, of only 5 million entries, for 5 s | 589 of 25,000 | All | 97 / 683 | 48 / 87 |

`pin --serve` took 48 s, with 8,004 MiB and 105 CPU seconds on each server, counting 15 s of the usual load.

**The later steps failed.** As the page makes them, 17,683 of 75,000 checks failed, and in the step for a cold copy 73,330. `pin --serve` then said that neither server had room, and that neither had a copy.
So the shared disk had filled and both had removed theirs, as they should, and I take that for the cause. The usual load lost no proof, but its p99 rose to 365 and two roots were late.

## At full size the disk is the limit

[On separate machines](where-the-time-goes-57a9a0c1.md#b-a-served-pin) two servers answered 4,402 of 5,000 checks a second. That run blamed stolen cores, but its own figures point at the disks.
Each of 16 threads had eight reads under way, and the disks gave 15,900 and 10,400 a second, at 6 a check.

A check's eight tags lie in eight places, and a twig spans 1.5 pages. With a third of the copy cached, that makes 6.2 reads. So 5,000 checks need about 15,000 reads a second of each server, or more page cache. These are by arithmetic:

| Option | Reads a check | Why not |
|---|--:|---|
| Twigs of half the size | About 6 | Fewer span two pages, but the file grows by a ninth |
| Amounts of variable length | 5.5 | Offsets would no longer follow from the counts |
| Each server caches half of the slices, and asks the other for the rest | 3.3 | A second hop for every check. It is the one to build if memory cannot be added |

A profile with a cold copy gave a check 0.47 ms on the event loops, mostly its handshake, and 0.41 ms to read and prove. A check's twigs are now asked for together and hashed together.
**That gained nothing that shows.** With 10 million entries and the copy evicted twice a second, both builds answered all of 5,000 checks a second in three runs, at a median of 5 ms. A server took 2.80, 2.90 and 2.81 cores before, and 2.79, 3.17 and 2.69 after.

## Falling back, and backing off

With no cosigned root in memory, `cosigned=true` answers under the latest served pin that has its cosignatures, as `stale`. A slice that the store does not give soundly is tried after pauses that double up to five minutes, or at once when `pin --serve` asks.

## A crowd at a batch that is not served

In the same runs, 25,000 checks came in 5 s at a plain pin, and the generator asked again after each refusal.

| | `f48cf11d` | With [wider rebuilds](reading-the-past.md#a-portfolio) |
|---|---|---|
| Checks answered | 898, 902, 844 | 3,132, 2,926, 3,107 |
| A newest proof beside them, p50/p99 in ms | 34/162, 39/218, 69/305 | **81/225, 118/519, 59/220** |

Alone such a proof takes 3. Every core was busy in both, though rebuilding has only four threads of low priority. So I take the cause to be the handshakes of those who ask again.

So past 50 refusals a second, one about a past batch now leaves a second after its request came. In three later runs, with no older build in turn, a newest proof took **3.8/59, 3.6/17 and 3.6/25**, and 3,151, 2,959 and 2,920 checks were answered.
The price is that a crowd's refusals are no longer quick. A lone caller's still is.

## Next, in order

1. Run 300 million entries on separate machines with the page, and with room on their disks.
