# Pinned batches and the archive

## The problem

A hundred roots last 50 seconds, and a regulator asks about last quarter. The hubs kept a week of deltas, but nothing kept
a state to apply them to: segments and snapshot pieces move on every few minutes. So the archive held 3 TB from which no
batch older than about 700 could be rebuilt. Cosignatures went after 256 batches.

## How to get a batch out of a running server

| Option | Why not, or why |
|---|---|
| Hold the version in the store and copy its records | The obvious way. While it is held, nothing that later batches replace is freed. At 300 million entries a paced copy lasts several hundred batches, and a version is about 36 MB, so gigabytes (estimated). It also gives nothing to a server that was down. |
| Make folding stop at the batch, and link the segments | No extra writing, but it ties the engine's pace to a disk that may be full, and a segment cannot prove without a tree in memory. |
| Open a second store on the copy | Its tree and index are in memory: gigabytes for each pin, or seconds of hashing at each first use. |
| **Merge a base with the deltas since** | Chosen. An open segment file costs no memory, and stays readable after folding replaces it. |

The merge needs no tree: sort the changes, keep each path's last, and hash the result as it streams by. The base can be a
live segment, another server's pin, an earlier pin or the ledger's piece. So pinning on time, catching up, repair,
`rebuild`, `totals` and `reconcile` are one piece of code, and none of them believes its source.

Deltas hold new values, not differences. So changes collected since batch A also bring a base at any later batch up to
date. That is what lets slices whose segments are at different batches share one pass over the deltas, and makes it
harmless when the ledger folds a piece between a look at it and its download.

## The file

Records, then a complete tree of hashes and counts down to buckets of 32 to 64 records. A path alone names the nodes that
it passes, so they are read at once, and the counts passed on the left give the bucket's offset. There is no index, nothing
is kept open, and a proof uses no checksum: the walk is hashed up to the signed subtree instead. The nodes add 1.25 to 2.5
bytes an entry.

A damaged slice is marked and not removed, because on a lone server it may be the only copy, and all but one bucket still
proves. The front and the orders are written twice, since a few bad bytes there would cost the whole pin.

## Which batch, and who decides

"The last batch before midnight" is the state at midnight, which is what a regulator means. It follows from signed headers,
so no message is needed, and a new server finds each day's by binary search. Putting pins in the header or the replicated log
would have changed released formats for the sake of something that no root depends on.

Orders are not in the log for the same reason. Servers copy them from one another, and the greatest for each batch wins, so
an `unpin` is not undone by a server that comes back with the old order.

On a full disk the new pin waits. Dropping the oldest would break a promise for good, whereas the new one can be rebuilt for
another week. Expiry takes both the header's time and the server's clock, so one wild clock deletes nothing.

The hubs' default went from seven days to eight, because the oldest partial day has deltas and no base.

## An order never shortens another

The later order used to win whatever it said, so `pin --keep 1day` on a batch that a regulator wanted for seven years
deleted it the next day. A check in the command is not enough: the longer order may be known only to a server that is
down, or two commands may race. So servers merge two pins into the later revision with the longer time, and only a
withdrawal lowers the time. The result is never less than either order, so servers still converge, released ones too.

The merge is not associative. If a server is down through both an `unpin` and a shorter `pin`, the old time comes back
with it. That keeps data too long, which a second `unpin` mends. Remembering the last withdrawal in the order would be
exact, but released servers refuse a new field.

## Receipts for a late pin

Hubs kept a delta for eight days and its cosignatures for two minutes, so a late pin had entries and no receipt.

| Option | Why not, or why |
|---|---|
| Tie the receipt to a later cosigned header | A new receipt format in three verifiers, with up to a day of headers in each receipt. |
| Have auditors cosign again on request | They keep every 64th header, only dial out, and three implementations would change. |
| Raise `keep_batches` | The board is in memory: 41 million cosignatures for eight days of 30 auditors. |
| **File them on the hub's disk as they leave the board** | Chosen. By arithmetic 4.7 KB a batch with 30 auditors, beside a delta of 2.5 MB. No verifier changes. |

They are filed before the board's own file moves on, so a crash leaves each in one or the other. Only batches in the
archive get a file: an auditor can sign any batch number, and could otherwise fill the disk.

## What the tests found

- With every file of a pin damaged, the slices that no proof touched stayed damaged. The scrub's first pass had run before
  the front came back from another server, and the next was an hour away. A pin that finds old slices now wakes the scrub.

Reading the code for an upgraded cluster showed that its last week has deltas and no base, so the schedule named seven pins that could never be
written. We dropped such pins, to spare the operator an alarm with no remedy. That was wrong: it also hid the loss described under
[bases](#bases-on-ledger-nodes). They are now hidden only from users' list.

## Silence is not "no extension"

A pin was extended while one server was down, and then the two swapped. The one that came back had asked for orders, got no answer, deleted the
pin, and said "not pinned". The rule had been "has asked once since the start", which also let a server that was cut off for a week go on deleting.

Now one function, in `pins/standing.rs`, decides both the deletion and the 410. It needs an answer from every proof server, in a round that began after
the pin's end. The price is that a dead server stops all expiry until it is removed, and that old batches get 503 meanwhile. Asking a majority of
ledger nodes instead would avoid that, but `pin` would then need that majority, and a ledger node with a new disk would have to know that it knows nothing.

The same mistake was in five more places:

| Where | It took this for "none" |
|---|---|
| `rebuild`, `totals` and `pin`, saying that a batch is gone | A silent server, a front that could not be fetched, or a piece that could not be had |
| Reading the orders at a start | An I/O error, after which they were overwritten |
| `prover remove` | An order that only the removed server had |
| `can-stop` | A replaced node that was ready, and had not copied the pins |
| A server with a new disk, and no other | Every order. Ledger nodes now keep a copy. |

## Bases on ledger nodes

With the first proof server started after 1,500 batches, genesis could not be pinned. The ledger's segments had moved on, so the archive had deltas and
nothing to apply them to. Only ledger nodes are there for every batch, so they must keep the base. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Keep the segment that a fold retires, once a day | No hashing, but it is from before midnight. On a quiet ledger that is weeks before, and the archive's age limit takes its deltas. A replaced node would need a new way to copy it. |
| One base, rolled forward as the archive is pruned | One copy instead of nine. But pruning would wait for it, and a rebuild of yesterday would replay a week. |
| Old values in the archive, to replay backwards | Twice the archive, in a new format. |
| Pins on relays | A relay can be late or absent too. |
| **Ledger nodes run the proof servers' keeper, for the scheduled pins** | Copying to a new disk, repair, the scrub, expiry and the alert come with it. |

At first every ledger node kept every day's. By arithmetic that is 140 GB at 300 million entries, and 15.6 GB written daily beside the commit path, for
copies that the proof servers have already. Now `pins/bases.rs` decides from the proof servers' catalogs. Nothing here was timed.

| Choice | Why |
|---|---|
| Two bases, not one | The next must be written before the oldest one's deltas go. A rebuild may then replay a week, which is slow and right. |
| Oldest whose deltas are left, not oldest by date | A small disk prunes the archive long before eight days. |
| Two copies on proof servers, not one | The runbook lets any proof server be emptied. By then it is too late to copy from it. |
| An hour's patience while one server has it | Otherwise each restart of a proof server, and each midnight with a short archive, would start a write on every ledger node. |
| A base goes only when earlier ones are on disk, not when they are planned | After a restart the failed ones look untried, and the only real base would be deleted. |

The price: if every proof server loses its disk at once, the days before need the operator's copy of the pins.

Genesis has no earlier pin. The keeper held its segments open, which a restart undid.

| Option | Why not, or why |
|---|---|
| Fold nothing until the pin is written | Changes pile up in memory for minutes, and for ever on a disk with no room for the pin. |
| Write the pin in `init` | Every load would hash and copy twice as much. |
| **A hard link to each segment of batch 0, made before folding starts** | It writes nothing, and folding already leaves a file with two names alone. Without hard links the old risk stays. |

I had taken the links to cost nothing. They cost nothing to make, and a whole second copy once every slice has been folded. At 300 million entries on disks of 24 GB
no node had room for the pin, so the links stayed, and at batch 450 all five ledger nodes were full and rejected every batch for good. 0.3.0 ran on the same disks. Now they go
when the disk is within four slices of its reserve, which is before the archive starts to prune. Only a run at full size on small disks showed it.

## What is left

- Each pin is a whole copy, though most entries do not change in a day.
- The ledger's pieces move on during a long rebuild of a recent batch. The remaining slices then start from the last pin,
  which is right but replays up to a day.
- The effect of writing a pin on roots and proofs has not been measured. On cores with ten times as many runnable threads,
  writing slowed to about 4 MB/s, from 46 on quiet ones: it yields, as folding does.

## Pieces from a relay

The [outside check](outside-check.md) at 300 million entries could not get `totals`: "its copy at batch 1415 does not lead to what the ledger signed". The copy was sound.
A rebuild opened a piece to learn its batch, fetched the deltas since, and opened it again. We had assumed that it would get the same piece or a later one. But a relay asks the
ledger's nodes in turn, and after faults they had folded over 600 batches apart. One older piece was allowed for, by fetching all the deltas again, and a second was not.

A rebuild now fetches only the deltas that it lacks, until they reach the piece in hand. It passes over a piece that is later than the batch, or older than the archive.
Holding the first download open was set aside, since a server drops a reader who pauses. The result was always checked against the header, so this gave a false
refusal and never a wrong total.

**Four slices at once.** We took the repeated fetching of deltas for the cause of the slowness too, and were wrong: with it gone, `totals` and `rebuild` side by side still passed 600 s.
At 300 million entries each slice is a group of its own, and groups went one at a time, at one connection's 37 MB/s. Now two groups are planned while four download, and
the two commands took 298 and 291 s. That was on other machines, so it is not a comparison in turn. Four is a guess, from the 130 MB/s that followers reached; no other number was
tried. Eight was set aside for memory, since each slice in flight holds its changes. That memory was not measured.
