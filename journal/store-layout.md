# The history's layout in a store

Seven years at 50,000 changes twice a second are 442 million batches, and 1.1 PB as signed deltas. The targets, at 300 million entries and from a store 30 ms away, are
35 bytes a change, a receipt at any batch in 1 s, and an account's statement for a quarter in 10 s. Nothing may slow with age, and no step may need the whole tree.
`crates/archive` has this layout.

## The objects

`N` is a batch, written `000441/504/000`. A *layer* is a folder of `part-000000` and so on, and a `manifest` that is written last.

| Name | Holds | Goes |
|---|---|---|
| `recent/batches/N` | The header, table and signed slices | Once it is eight days old and in a large block |
| `recent/small-blocks/N/` | A layer: the changes of 64 batches | Once its large block is made |
| `recent/medium-blocks/N/` | The same for 2,048 | Likewise |
| `recent/snapshots/N/` | A layer: every entry, each 32,768 batches | Likewise |
| `kept/blocks/N/` | A large block: 131,072 batches, or 18 hours | Below the floor |
| `kept/snapshots/N/` | Every entry, at each run's start, the floor, each large block's end and each hold that the floor has passed | Below the floor, unless held |
| `kept/fronts/N` | Headers, tables, blinders and counts of 64 batches | With their large block |
| `kept/cells/N` | Their hashes at about depth 12 | Below the floor |
| `kept/cosignatures/N/DIGEST` | A pack for 64 batches. Readers take the union | Below the floor, unless held |
| `forever/headers/N`, `forever/assets/COUNT` | 2,048 signed headers; an asset list | Never |
| `forever/loose-headers/N/DIGEST` | Headers that the floor passed before their group was whole | Never |
| `forever/policy/EDITION` | What is kept | Never |
| `forever/{rosters,trust,evidence}/N/DIGEST` | Each version | Never |

Blocks and snapshots have one format: entries in order of path, each with its tag once and then its amounts by batch. A layer is cut by leading bits of the path into parts of up to a million
versions, and those into chunks of up to 512. So any key range takes two ranged reads after the manifest, and a writer holds one part at a time.

Everything in `recent/` also goes below the floor. [The policy](retention-policy.md) says where that is.

## Bytes

An example, since replaced by [a day of a whole slice](runs/store.md), built one 4,096th of the full ledger for 163,839 batches, with the benchmark's amounts and evenly drawn entries.

| | Bytes a change | From |
|---|--:|---|
| A signed delta | 50 | The spec |
| A small block; a medium one | 42.0; 38.0 | Measured |
| **A large block** | **9.9** | Measured |
| Its snapshot | 1.9 | Measured |
| Cells | 2.7 | 4,096 × 33 bytes a batch |
| Fronts, and one pack of 30 cosignatures | 0.3 | 16 KB a batch |
| **Kept for seven years** | **15** | 130 GB a day, and 330 TB in all |

Nearly all of a short block is tags, which repeat only once a span has more changes than the ledger has entries. The benchmark's amounts take about 6 bytes. With 16 random bytes each the sum would be 27.
The batches' own objects add 4 TB, and the oldest is nine days old, so the figure holds from then and not from the seventh day.

The target is missed where entries far outnumber changes. At 2.5 billion entries and the same load, the sum comes to about 44.

## A receipt

A proof reads the batch's front and cells, one cell of the snapshot before it (3.1 MB), and that cell's changes since (16 MB of a large block). It hashes 73,000 entries, and checks them against the root.

| Batch | Time | Requests |
|---|--:|--:|
| The first of a large block | 530 ms | 13 |
| Its middle | 559 ms | 19 |
| Its last but one | 643 ms | 22 |
| After 15 medium blocks, 31 small ones and 63 unpacked batches | 817 ms | 293 |

That is one run of the same example, in a debug build on a busy machine. Its store is in memory, with 30 ms a request and no limit on bandwidth, so add 0.2 s for 19 MB on one connection.
It leaves out the cosignatures, which can be fetched meanwhile. Over half of the time is eleven or more round trips in a row, which [now overlap](reading-the-past.md). Nothing depends on the batch's age.

## A statement

One entry's changes in one block take two requests, and about 4 KB. The example took 17 requests and 98 ms for 8 entries, and 401 and 104 ms for 200. The rest is arithmetic, at 256 requests at once.

| A quarter, which is 119 large blocks | Requests | Time |
|---|--:|--:|
| 8 named assets | 2,000 | 0.4 s |
| All 200, since nothing lists an account's assets | 48,000 | 5.6 s |
| All 200, up to now, with 94 blocks not yet merged | 85,000 | 10 s |

So the last case has no room, and a bucket's own limit on requests may slow it further. Longer blocks would help statements, and cost each proof as much.

## Age

Readers work out names, and list only for documents. A sweep lists each folder from its start, and stops at the first page that reaches what is kept: ten requests with ten million batches and nothing to do.
Seven years leave about 50 million objects. A folder holds at most 1,000 names, or a large block's 8,192 parts.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How long is a block? | Three levels. The newest 63 batches are within the live window, and a recent proof reads at most 46 blocks. | One level of 128 batches: about 42 bytes a change, and 121,000 blocks a quarter. |
| How is a block cut? | By its own size | By slice: 1 GB objects at full load, and 64 tiny ones on a small ledger. A multipart upload cannot create-if-absent. |
| What is a snapshot? | The blocks' format, with its cells in the manifest | Today's pin files: a second reader, and 2 GB a slice at 2.5 billion entries. A public proof from a held batch now hashes a whole cell, so proof servers must cache it. |
| Does a large block hold its snapshot? | No | That would save 1.5 bytes a change, but a restore would read five times as much. |
| When is a block right? | When it has been read back and has given every signed delta's digest. Deltas are in path order too, so one pass feeds all the digests. | Checking only the last root would miss a wrong amount that a later one replaces. |
| A damaged object has the name | A sound copy goes under `NAME.1`, then `NAME.2`. A manifest says which copy of each part it checked. | Removing it: a lock refuses that, and a late delete could take the mended copy. |
| How old is a batch? | By the ledger's running time, which ticks raise by at most two hours each | Headers' times, or a wall clock: one jump would erase years. The price is that time spent down lengthens retention. |
| What keeps a hold? | Its own snapshot, which must exist before the floor passes it | Its whole block: 100 GB against 13. |

Interim and lasting snapshots have different names for one reason. A process with an old policy may remove an interim snapshot, and a later hold may be on that very batch.

The floor may lie inside a block, which then stays until the floor has passed all of it.

## Under a bucket's lock

Nothing is overwritten, and a refused delete is counted and passed over. But a lock of seven years on the whole bucket keeps `recent/` too, which is ten times the bill.
So a bucket's default lock should be about a week, with the long one put on `kept/`, `forever/` and `anchor/`. Nothing here sets an object's lock yet.
A bucket with versions needs a rule that expires old versions and delete markers, or a sweep frees nothing.
On MinIO with a compliance lock, a sweep succeeds and the names leave the listing. Refused deletes are tested only on the store in memory.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### History

| Folder | Holds | For |
|---|---|---|
| `recent/` | An object for each batch | Eight days |
| | *Blocks* of 64 and 2,048 batches, and *snapshots* between | Until their large block is made |
| `kept/` | Large blocks of 131,072 batches, snapshots, each batch's tables and *cell* hashes, and cosignatures | The retention |
| `forever/` | Headers, asset lists, control records, rosters, trust files, evidence and the *policy* | Ever |

Blocks and snapshots are sorted by path. So the entries of any key range at any batch are a few ranged reads: the snapshot before it, with the blocks since laid over it.
A proof rebuilds one cell that way, and a restore one key range at a time. A [statement](../docs/exchange.md#statements) reads an account's paths from each block of its period.
Work that would read the same bytes many times copies them to a local disk first. Each proof server has such a copy of a [served pin](served-pins.md), and [statements for all accounts](statements-for-all.md) are made from one of their period.

1. **Objects are written once.** Any two writers make the same bytes, so they need no lock, and taking turns only saves work. A sound copy of a damaged object goes under a spare name.
2. **A reader believes only what a signed header binds.** A block counts only once it has been read back and has given every signed delta's digest.
3. **A cache drops only what is stored.** Each ledger node works out `stored` by reading the store itself, and keeps every later delta. So it notices a store that was put back, and refills it. It also keeps the pins, the retention, the rosters and the trust files, to give those back, and a pin is confirmed only once most ledger nodes have it. A feed server holds each cosignature in the same way.
4. **One rule deletes.** The policy is a chain of write-once *editions*, each with the retention, the *floor* and the *holds*. What one edition does not keep, no later one keeps, so a process with an old one removes too little and never too much. Only `restore` adds history back, from a backup, while nothing sweeps. If the newest edition is beyond mending, its stand-in keeps all that is left.
5. **The floor rises only to a snapshot,** and only once each hold that it passes has its own.
6. **Age is running time.** It is counted on a ledger node's stopwatch, so no clock and no pause expires anything.
7. **Only the policy says "gone".** That is 410. A missing, damaged or silent object is unknown, which is 503.
8. **A loss leaves a sign.** An object that only a listing would find has a *trace* in another folder.

Of the nodes, only ledger nodes and keeper nodes write. Each ledger node runs the *keeper*, which packs blocks, counts time, raises the floor, sweeps and scrubs, and has no state of its own but the scrub's place. Its requests, like every reader's, are [paced](pacing.md) by how quickly the store answers.
It makes a layer's parts [side by side](packing-a-million.md). Where there are keeper nodes, it deals each some paths to make or check, in `store/src/sharing.rs`. It still writes the manifest and the policy, and does whatever they cannot.
A backup and an open auditor's own history are stores too, with the same code.

### The store

| Name | Holds |
|---|---|
| `ledger-id` | Whose store it is. No other ledger is founded there. |
| `recent/`, `kept/`, `forever/` | [The history](../docs/design.md#history). |
| `forever/max-rows/N` | A limit that `max-rows` has raised. A restore takes the highest. Backups lack it. |
| `anchor/` | The slots of the first anchor. In a folder, `births` there tells its files from copies. |
| `origins/` | Notes of the first slot's version, which tell a bucket with versions from its copy if the slots do not name that. |
| `control/`, `joined/` | Beside each anchor: the control records, which these names put in order, and a note for each token that was used. |
| `generation-N/anchor/` | Those of the anchor that `anchor found` made in its place, from N = 2. |
| `successor` and `successor-N`, beside a closed anchor | Where the next one is. A cluster folder that was put back can found no other. |
| `check/`, `generation-N/check/` | What is left of a trial of the store or anchor, if it may not delete. |
| `left/GENERATION` | A sign that the ledger has moved to another store, on which `backup --offline` fails, and relays and proof servers stop reading. |
| `upgrade/` | What machines hand to each other during `upgrade`. Only `store.toml` and a note of withdrawn pins stay. So do empty objects in `lost-pins/`, for pins whose batches a refill lacked, until `restore` brings those back from a backup. |
| `ROOTBOOK-RESERVE` | Up to 4 MiB of filler in a folder, given up when the disk is full so that a shorter retention can take effect. |
| `ROOTBOOK-RESERVE-INODES/` | Likewise, up to 256 empty files, once under 100,000 inodes are free. |
| `recent/reserve/` | Likewise, 1.5 MiB and 56 bytes an entry, and at least 2.5 MiB. A bucket has it if a variable names its endpoint. A folder with over about 37,000 entries has it once under 4 GiB, or 16 times its size, is free. |
| `ROOTBOOK-STORE` | Nothing. It tells a folder from a volume that is not mounted. |
