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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The servers, from `2124f31e` or earlier

| If | Then |
|---|---|
| A server's disk is unreadable, or is gone and may have had batches that the others lack | Add `--without NAME`. If it comes back, its node refuses to start until you run `upgrade` for it, which the others need not stop for, unless it has batches in a gap. To take those in, stop the ledger nodes, and give `--node` a ledger node's folder too. Then start a new backup. |
| A file has no sound copy | Add `--accept-loss`. Batches that no disk leads to are printed: `Gap: batches 21 to 69 cannot be rebuilt.` |
| Every ledger disk was lost before the upgrade | Run `upgrade -c DIR --without ledger-1 --without ledger-2 --without ledger-3`, and then `restore -c DIR BACKUP`. If `upgrade` found "no pin or segments", run it again afterwards. Old backups still verify and restore. |
| An old program says that `retention.toml` is damaged | Leave that file, which marks the data as moved, and start the new program. |

### Afterwards

- In Rust, `CloseTime` gains `Marked` and loses `stated_or`, and `retire_signing_keys` takes a second argument.
- The old `can-stop`, `pin` and `unpin` need routes that are gone, and an old `backup` copies no history. An outside auditor's old `pins`, `rebuild` and `totals` go on working.
- For [a support desk](../docs/exchange.md#the-support-desk), run `rootbook desk add -c DIR`, but only once every ledger node, relay and proof server is upgraded. An earlier server would give its key the exchange's rights.
- With the PostgreSQL recipe, have a superuser [install its event triggers](../clients/postgres/README.md#rights), and stop `follow` while you install `batches.sql`. Trading goes on, and the recipe's step 2 may exit once. Another role that closes batches needs `update` on `rootbook_migrations.watched`. If `public` may not execute functions, grant the new ones to the roles that had the old.

  That step's role must be able to read and update `rootbook.settings` and the sequence `rootbook.failed_watch`, and a separate role for `follow` must be able to read and update `rootbook.settings`. A role that dumps with grants by column also needs `select (tableoid)` on `balances`.
- The recipe refuses an `entries.sql` that reads a table or a virtual column, or uses `now()`, another changing value, or a function of yours whose body is not `begin atomic` or `return`. Rewrite such a file, with `create schema if not exists` and `create or replace function`, and put `-f entries.sql` before `-f batches.sql`.
  If `entries.sql` writes a time or a date, upgrade from a session with the traders' time zone and `DateStyle`. The recipe keeps those for every session.
