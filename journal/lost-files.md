# Files that a restart would not find

## The problem

With `data/` removed under running ledger nodes, batches went on being `saved`. The log's file was open, and the kernel writes and
syncs a file that has no name without any error. An auditor went on cosigning into an `accepted` file that had been moved away.
The same follows from a rename, a changed link, or a mount over the folder. Four tests on real processes failed before the fix.

## Options

| Option | Why not |
|---|---|
| Refuse to sync a file whose link count is zero | A renamed or hidden file keeps its link. |
| Look at the folder every few seconds | Batches in between are `saved`. |
| Reach every file through the folder's descriptor | That makes the node blind to the loss for good. |
| **After each sync, compare the device and inode at the path with the handle's** | Chosen. It is in `host/src/named.rs`, so every promise of durability has it. |

Every call on a folder makes the same check first. Without that, a file in a removed folder read as "no such file", and asking for a
subfolder made a new `data/` that no lock covered. A folder is held open, since a new one could otherwise get its inode's number.

## A removed folder ends the node

At first followers took a lost folder for a failing disk, and waited for it. [A run on separate machines](outside-check.md#fourth-round) removed `data/` under
a proof server, which then stayed `joining` for good. It did not exit, so nothing restarted it.

| Option | Why not |
|---|---|
| Have each loop that retries a write give up on this error | There are several, and the next one written would forget. |
| Exit whenever a folder's path leads elsewhere | A moved or hidden folder can come back. An auditor that restarted without it would forget which headers it had cosigned. |
| **Exit once a folder's link count is zero** | Chosen. That folder cannot come back. The disk says so in one place, and the node ends there, whatever its role. |

## Cost

3,000 writes of 4 KiB with a sync each, in turn with and without the check, on a shared 32-core machine at a load of 13. The path had
seven parts.

| File system | p50 without, µs | p50 with, µs |
|---|---|---|
| ext4 on a virtual disk, three runs | 236, 354, 356 | 244, 364, 366 |
| tmpfs | 2.3 | 5.4 |

So it adds about 10 µs to a sync. A root waits for two.

## Limits

An idle node notices at its next write. The loss of an older file, which no sync touches, is damage: the scrub or the next start finds it.
The tests rename and replace folders, and mount nothing, since that takes privileges.
