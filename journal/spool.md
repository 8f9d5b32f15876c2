# The spool

## The problem

Loading genesis takes a while, and the ledger will have outages. Trading cannot wait for either, so batches must
queue somewhere that is always there, and reach the ledger later: each once, in order, and whole. Three things make
that harder than it looks.

- **Ids may skip.** With 10 saved and `30.csv` in the folder, nothing says whether 20 is still on its way.
- **Half a batch is a valid batch.** `kim,ETH,125` cut to `kim,ETH,12` parses, and the ledger cannot take it back.
- **The submitter can die** between the ledger's answer and any note of it.

## Noticing a missing file

| Option | Why not |
|---|---|
| Send whatever is there, in id order | Skips a late file for good, since ids must rise. Even `readdir` may show a later file and miss an earlier one that was renamed during the listing. |
| Wait a while before sending | Turns a wrong result into a rare one, and adds that wait to every root. |
| A sequence number beside the id | Works, but the ledger does not know it, so the submitter would need durable state of its own. |
| A manifest that the writer appends to | One more file that can be half-written, and copying the folder no longer works in any order. |
| **Each name says which id it follows** | Chosen. |

The name is exactly the `after` of a submit, so the ledger enforces the chain, and a bug in the submitter cannot skip
or reorder. A plain `42.csv` follows 41. An exchange whose ids skip, and that forgets to say so, gets a stop and a
message, never a gap. What remains is a missing *last* file, which looks like a quiet market; only an alert on the
age of the newest root shows that.

## Knowing that a file is whole

| Option | Why not |
|---|---|
| Writers must rename into place | A plain `cp` breaks it silently, and so does a power cut after a rename with no sync. |
| Wait until the size stops changing | A writer can stall. |
| The row count in the name | Misses a cut inside the last amount. |
| An end marker in the file | It is no longer an ordinary batch file, and a copy that fills in holes out of order passes. |
| **A `.sha256` file beside it** | Chosen. One line of shell, in any order. The bytes that are parsed are the bytes that were hashed. |

It costs one more step when mending by hand, which is also a gain: a half-edited file is never sent.

## Resuming

The first design asked the ledger for its last id and went on from there. That passes over every file at or below
that id, which is wrong in two cases: somebody submitted a later id by hand, and a file was changed after it was
saved. Both would have been silent.

So the submitter keeps no position. Whatever is in the folder is sent, and moves to `saved/` only when the ledger
says `saved`, which for a repeat means that it compared the rows. The move needs no sync, since losing it only
repeats a submit. It also keeps the folder small, so polling every 5 ms costs next to nothing, and works on network
file systems where notifications do not. Only files at or below the genesis id are put away on trust, and
[only until the first batch is saved](assumptions.md).

A pipeline holds eight batches. On any trouble all of it is dropped and begun again from the oldest file, which is
simpler than repairing it and costs at most eight repeats.

## How it is tested

In the kill test, each batch moves one coin from the account that the batch before paid, so any skip, swap or repeat
overdraws or leaves another root. 150 batches with square ids go through six kills of the submitter, and kills of all
three ledger nodes, together and in turn. The last root must be that of the expected books, at batch 150.

The first message for a missing file suggested renaming the next one to close the gap, even when its name said
outright which id it followed. That invited the very skip that the chain prevents, and is now said only of plain names.

[The times](runs/interface-times.md#the-exchanges-commands) are in the manual.
