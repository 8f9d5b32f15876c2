# Telling an anchor from its copy

## The problem

An anchor stops old disks only if it has not gone back with them. A folder had no identity at all, an etcd that was restored with its old token kept its
own, and so did some copies of a bucket. Each could end in a second header.

## What a copy cannot keep

| Place | What differs | Noted in | Then |
|---|---|---|---|
| A folder, from `cp`, `tar` or `rsync` | When the file system made the newest segment's files | `anchor/births` | A start waits for `dismiss anchor`. |
| etcd, from one member | The members' ids | `members` | It stands in for no witness. |
| etcd, from a snapshot | The log begins anew, and the revision does not. Each revision takes an entry, so in a living cluster the log's length less the revision never falls. | `other-entries` | The same |
| A bucket with versions | Slot 0's version | The slots, or `origins/` if an earlier release founded it | It is refused, or the same. |

A folder asks for the operator's word, because witnesses are no defence there: on one machine they are all in the copy. Nothing tells a copy of a
stopped ledger's last state from an earlier one, so a move to another file system needs that word too.

| Option | Why not |
|---|---|
| A folder's inode numbers | They are used again at once after a removal, and some file systems change them at each mount. |
| The time of a file's last change of status | It would catch writing in place too, but `chown` and `chmod` would stop a ledger. |
| The birth as part of the anchor's place, in every slot | A moved folder would be a lost anchor, and forget all that it knew. |
| Noting it at the founding | `init` writes a folder that is meant to be copied to the ledger's machine. |
| etcd's term | It begins anew too, but a few elections pass the old one. |

Only etcd 3.4 was run. An etcd with no note of its log, or whose user may not ask for `Status`, counts as made again. Entries that change no key slowly make up the difference, so it shows
for longer the older the cluster is.

## What no program can tell

In each pair, every byte that the ledger can read is the same. Refusing the second means refusing the first, which is plain use.

| Harmless | Forks | Script in `testing/known/admitted/` |
|---|---|---|
| One machine with a folder was off for an hour. | It saved batch 4, and its disk went back to a snapshot. | `disk-snapshot-passes-for-a-folder-anchor.py` |
| The same | `outcome` rejected a call, and the disk went back. | `put-back-relay-forgets-a-rejection.py` |
| It was paused for an hour, and curl then sent id 4. | It saved id 4, and was resumed from before. curl then sent another id 4. | `resumed-machine-and-caller-sign-twice.py` |
| The bucket's server and the ledger's were off for an hour. | They saved batch 4, and all their disks went back. | `snapshot-of-a-buckets-disks-passes-for-the-anchor.py` |

Anything outside the snapshot breaks the tie: a `seen`, an auditor, or the anchor. For the resumed machine we tried an auditor that had batch 4 and was
calling all along. It halted the ledger before a `PUT` that came 1 s or 3 s after the resumption, in three runs of three. One that came at once forked
in one run of three, on a very busy machine.

Two ways to close that second were set aside. Asking the auditors before each batch makes every root wait for other firms. Listening for a while after a
jump of the clock helps only if the machine's clock is set within that very second, since its stopwatch resumes with it.
