# Upgrading to the store

Earlier releases kept history on the nodes' disks: up to 25 TB of deltas on relays, pins on proof servers, and each of those perhaps in key ranges. No one disk need have all of anything.
A new node treats its disk as a cache, so whatever is not in the store at its first start may be lost.

## Who copies

| Option | Why not |
|---|---|
| New nodes upload their old files as they run | Every old reader and pruning rule would stay, beside the store. |
| One machine reads all through the old routes | Every byte crosses one machine, and stopped nodes and old backups need a second reader. |
| **Each disk sends its own, and the store's contents decide the runs** | Chosen. It costs a stop. |

Headers, deltas, whole small blocks and cosignatures are the same objects whoever writes them, so machines need not agree on anything first, and `--ahead` can send them while the old nodes run.
A repeat lists the store and sends only the rest. Snapshots are different: a pin's slices may be on several machines, and its blinders need the secret. So those slices wait in `upgrade/`, and the command at the cluster folder joins them.

The policy is written last. Until then nothing on a disk has changed, and the old programs can still start.
The length of the stop has not been measured at full size.

## What a run cannot hold

A run begins with a snapshot. Relays also had deltas before any pin, and those let a lagging auditor catch up. A run without its snapshot would have made every reader and the keeper handle that case.
They are instead *bare deltas*: a list in the policy of batches that keep their own objects.

## The gate

Most old folders show themselves by `pins/` or `archive.clock`. A ledger node or relay of 0.3.0 has nothing that a new one lacks, so moved data needs a mark.
A mark on every new folder would be one more file whose loss stops a node. So only a ledger whose `[store]` says `upgraded` asks for it.

The mark is `data/retention.toml`, with text that is not TOML. Old programs refuse the new `node.toml`. With their old one put back, those after 0.3.0 still do not start, since they cannot parse that note.
We guessed the same of 0.3.0, and a test showed that it passes over it. So until the first new start the mark names the newest delta, and any later one makes the data old again. After that start the ledger's log has entries that 0.3.0 does not know.

A disk that comes back later goes through the same code. It adds cosignatures, evidence and holds, but the runs before the newest are fixed. If it has batches in a gap, or would begin a new run, it is not cleared until the operator accepts that.
