# Suspected losses that have no fix

Each was a lead from reading the code. None of the entries here was reproduced: they are arguments from the code, by a model. Leads that showed are in [`bugs/`](bugs/).

## Entry ids that collide after a rollback

Old disks can elect a leader in a term that the lost history used too, so one id can name two entries. Until they pass the rollback check they log only that term's first entry and a `Cancel`.
If newer disks come back and a third node keeps such a `Cancel` where they have another entry, Raft takes the logs for equal. That node's results are then a minority's, so no root rests on them, but it would stop and need an empty disk.
It takes a majority of old disks, and an unsealed command in the snapshot. If the old log ranks higher, [it halts](bugs/unhalted-old-disk-outranks-newer-disks.md) as soon as a newer disk tries to copy it. Random gaps between terms would make a collision unlikely, and were not built.

## A header whose sync failed

The archive syncs a batch's header before it renames that batch's file. After a failed sync the batch is therefore not in the archive, and appending it again writes the header again, whatever the page cache shows.
A header that was only being copied from a peer can seem to be there until the cache drops it. That is one disk that has not kept a write, and the scrub or the next read fetches it again.

## Files that a power cut brings back

`.restoring` is [renamed and synced](bugs/killed-restore-cannot-be-repeated.md) before it is deleted. The removal of `genesis.json` is synced, and the file means nothing beside a data folder that holds anything.

## A fetched roster that cannot be read

With `--data`, a node then starts on its folder's older roster, as if that file had been put back. It asks the servers for a later one every second, and a ledger node [takes up its peers'](bugs/untold-old-machine-counts-in-recovery.md) before it votes.
Until then it admits a member that was revoked in between. Refusing to start would close that, but one bad sector would then need an operator.

## The `audited` mark with distant followers

The mark needs the followers' answers, and a first call takes three round trips. Those calls [now get two seconds](bugs/far-relay-blocks-restart.md), which is the likely cause. It was not run again at 380 ms.

## An assertion in openraft

`LogIdList::purge` asserts that a snapshot which reaches past the log also ranks above it. A deposed leader can rightly get one of an earlier term. It is a `debug_assert`, and the lines after it drop the whole log, which is right.
So a release build is unharmed, and a long simulation can still stop there. The fix belongs in openraft, since turning its assertions off would hide others that have found real faults.

## A leader with a hung disk

It keeps the lead only if the followers' syncs take over 3 s, and no vote would be in time then. That is past [what progress assumes](../docs/guarantees.md#what-they-assume), and nothing wrong is answered.

## Settled elsewhere

[A machine put back with its memory](bugs/machine-put-back-unnoticed-forks.md) is open. [A late copy of `outcome`](bugs/late-outcome-fences-a-later-submit.md), [partitions](bugs/truncated-partition-never-reaches-the-ledger.md) and [`forget` under a publication](bugs/forget-fails-under-a-publication.md) are fixed.
