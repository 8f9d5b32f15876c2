# Backfill: what a replaced hub copies

## The problem

In 0.3.0 a hub with an empty disk took the newest batch and every header. A relay fetched an older delta only when a
follower asked for it, and a ledger node only what its segments needed. Nobody copied cosignatures or evidence. Each was
`ready` within a second, and `can-stop` then let the next one go. So the runbook's own procedure, on every hub in turn,
left no deltas to bring an older backup up to date, and old batches pinned with no cosigners.

## Options

These were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Copy once, when the disk is found empty | An old disk, an outage, damage and a crash during the copy each need their own rule, and a mark on disk that an old disk would carry too. |
| Walk down with the existing routes until a peer says 410 | It cannot see past a peer's gap. A relay's answer may come from a ledger node, so it does not show a second copy. Cosignatures would take 1.38 million calls to each peer, at every start. |
| Compare inventories, in rounds | Chosen. It has no stored progress, so all those cases are one. |

Cosignatures are compared by a sum over each file of 64 batches, and only files that differ are fetched. Ledger nodes keep
them too. That gives every hub the same rule, and a cluster with one relay a second copy.

A delta is checked against the hub's own header, and is always behind its head. So a ledger node may take deltas from
relays without trusting them, and no backfill can move a head or start a fork. Old batches enter the write queue only while it
is nearly empty, and take no place in the cache. The effect on the time to a root has not been measured.

## When a hub counts as a copy

A flag in its status would be stale: under load a peer always has something newer, and a hub that was cut off would still show
its last success. So `can-stop` has each hub begin a round, and takes that round's result.

The first idea was that any silent peer means "cannot tell". Then one dead relay would stop every rolling restart, and five
ledger nodes would have no spare while one is down. Silence now counts in the two cases where it hides something:

- The hub lacks a batch that it would keep, and no peer that answered has it.
- The silent one is the hub to be stopped.

Hubs of 0.3.0 have no inventory. They count as before, or no upgrade could begin.

## What else a new disk lost

- **Evidence.** An auditor posts it once. A relay does not copy its own back, since it halts on that. A ledger node takes none
  from relays, which could fill its disk under invented names.
- **The retention's clock.** After a leap in the headers' time, a new hub would have found all older batches expired, copied none,
  and called itself complete. It now starts from 1970, and takes the earliest time of its peers.
- **The place in a copy of the headers.** After a restart only the scrub found the rest, which takes a day for a year of headers.
  One header in 4,096 is now read first.

`cargo test -p rootbook --test operations replacing` replaces five hubs, pins an old batch and restores an old backup.

## A deadlock, found by the outside check

A ledger node that was given an old disk under load stopped writing its archive for good, with every thread idle. The backfill
fetches four deltas at once in a buffered stream, and does not poll it while it stores one. Tokio's locks are fair: they go to
the next in line, polled or not. So a fetch was handed the lock on the retention's clock, and the loop and the writer waited behind it.

Two tests with fixed disk delays passed on the faulty code, since the four fetches stayed in step. With a random delay of up to 1 s
on every job, the fifth seed stopped at batch 62 of 100.

| Option | Outcome |
|---|---|
| Read the clock outside the stream | Mends this loop only, and leaves a rule for every later caller. |
| Only the writer reads the clock, and publishes the time | Not built. A backfill would have to wait for the writer to take up a time learned from peers. |
| No async lock in the clock | Chosen. It moves under a plain mutex, and the job that saves it writes whatever it says by then. |

Reading every other such loop found one more shared queue, `Turns`. Three unpolled fetches could be handed all the archive's turns
to read the disk, and a proof server's answers could keep turns while their connection was blocked. Neither was seen in a run. A caller
that has to queue now does so in a task of its own.

The same check saw pruned batches served from the cache, without their cosignatures. Pruning now drops them. That alone made a relay
fetch a batch that it will not keep again for each request, so it holds the last four apart from the archive.
