# Cosignatures in the store

A receipt needs its batch's cosignatures and a trust file that accepts them. Feed servers kept cosignatures for eight days, in files of 64 batches, and several pieces of code copied and mended those files.
Now they are in the store. But auditors post to relays, which cannot write, and a cosignature may come a month late.

## The way in

1. A feed server syncs a post to its log, answers, and holds the cosignature in its *outbox*.
2. A group of 64 batches is due once nothing has come for it in 2 s, or its oldest has waited 45 s.
3. Each second the leader asks every feed server for what is due, drops what the store has, checks the rest and writes one pack. The other ledger nodes ask every 30 s for what has waited a minute.
4. The feed server reads the group from the store, and lets go only of what it finds there. It takes no node's word.

With a paused clock, five auditors, one relay and three collecting nodes, 191 batches at two a second made three packs. A lone batch's cosignatures were stored within 4 s.
Evidence takes the same way, and also stays on its feed server's disk. Ledger nodes write rosters and trust files as they find them in their folders.

## Choices

The others were weighed on paper, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| When is a pack written? | When its group falls quiet, which suits full load, a quiet ledger and a backlog alike | Every 2 s: 16 packs a group. When the group is full: an hour's wait at one batch a minute. |
| Who collects? | The leader, since a dead one is soon replaced | Every node: their packs would differ by a few late ones, and so be kept three times. |
| How are an auditor's gaps found? | From the newest *coverage*, an object with each auditor's runs of batches that is written every ten minutes, and the 20 or so packs since. Finding it took two requests at ten million batches. | Reading every pack at a start: 7 million of them after seven years. Only recent packs: a long absence would never be made up. |
| A pack is damaged | Its other records are still used, since each has a signature. A feed server that reads it tells the auditors of the gap, and they sign again. | A second copy of each pack, which goes with the first in most losses. |
| The outbox is full | 503 for that auditor. The newest still reach proof servers, so receipts do not wait for the store. | Dropping the oldest, which an auditor of 0.3.0 never sends again. |

## What it costs

- At full load, up to 45 s of cosignatures are only on feed servers' disks. If all of those are lost, the auditors sign them again.
- A ledger with a batch every few seconds gets a pack for each, so a look-up reads up to 64 small objects at once.
- An auditor of 0.3.0 resends only its last 100 after a refusal. So it leaves a gap if the store is away until its share of every outbox is full: nearly five hours with 30 auditors at full load.
- A pack that is lost whole [is missed only if an early coverage tells of it](bugs/lost-cosignatures-pass-for-none.md).
