# Undoing a sweep's removals

## The problem

A store can go back to a snapshot between any two requests, and no store makes a removal depend on another object. A sweep so [deleted what the earlier policy keeps](bugs/sweep-goes-on-deleting-in-a-store-that-was-put-back.md): 275 of 435 objects, in the one second for which it trusted a reading.

## Options

| Option | Verdict |
|---|---|
| Read the policy before each removal | The 16 removals under way still land. One part of a snapshot is enough to lose a pin. |
| Rename to a bin, and empty that later | Right in a folder, where a rename goes back with the rest. A bucket copies and then deletes, and the put-back can come between the two. |
| Remove by version | Only in a bucket with versions, and a snapshot of its disks has the same versions. |
| A copy on the node's disk | It would outlive a kill. But a backup's run and a keeper with no room need another way, and the copy needs syncs, a format and a check. |
| **A copy in memory, until the policy is seen again** | Chosen. It works on every store, and writes nothing in plain use. |

A round reads up to 64 objects or 64 MiB, removes them, and then looks. An object that was gone at the read is not removed, since only a store that went back could have it.

The newest policy is not enough to look at. An edition that was on its way lands in the earlier store, and says that the old snapshot may go though the new one went with the put-back. So the look also demands the edition with which the sweep began. If that has gone, the whole round is undone, and the keeper makes the lost layers again before it goes on.

Nothing is written back while no policy can be read. A first draft did, on the ground that a needless undo is only swept again. But a block in an emptied store makes a refill refuse it.

Parts of small and medium blocks and of interim snapshots are not read first. Readers pass over them, a scrub makes them again, and they would double what a keeper reads.

A locked object is read in vain, so a stretch ends once it has read 64 MiB of those.

## What is left

Each takes a put-back within one round, and one more fault. It costs at most that round's objects.

- The process ends before it has written them again. A single `backup` ends if its place does not answer just then.
- A removal that was answered with an error lands after the look.
- The object cannot be read, as in an archive class. It is removed with no copy, since it would otherwise stay for ever.
