# What a process must not run out of

Each test failed before its fix: the first three on real processes of 0.3.0, and the last on a disk in memory.

## A reader for its output

With standard error unread, a node blocked in its next log line, on the threads that send heartbeats and handle signals.

| Option | Why not |
|---|---|
| Make the descriptor non-blocking | The flag is shared with every process that has the same pipe or terminal. |
| A queue without a bound | It trades a hang for running out of memory. |
| **A thread and a queue of 4 MiB for each stream** | Chosen. |

A dropped line is counted in its place. Results go the same way, since a spool must not stop roots for want of a reader, but a lost
result also fails the command when it ends. Commands that end by themselves still wait for their reader, as a pager needs. So that
SIGTERM works for those too, and on a hung disk, a thread of its own ends the process a minute after the signal. No test waits
for that. In one run by hand, `bench cluster` with its output full exited 60 s after SIGTERM.

## Descriptors

Only the users' port was sized by the limit on open files, and without the 256 callers that it might be refusing. Now every listener
has a share of the limit, which covers both. That alone would let silent callers fill the share, so when a port is full, the oldest
connection that has shown no certificate or request makes way. It first gets 500 ms, or a crowd of real callers would push each other
out halfway through their handshakes. The last quarter of a members' port is for members that hold few connections.

## Disk, across restarts

Each start begins a new log file, and its second write moves to one of 32 MiB. A quiet ledger purges nothing, so each restart kept one.
A start now cuts the earlier files to what they hold. Looking for the same kind showed a second cause: the ledger counted what lay
behind its checkpoint from its own start, so a node that restarted before 1,000 entries or 256 MiB never purged at all. The log now
counts its own entries. A quiet ledger still keeps up to two small files for each restart, until batches come.

## A bad sector in the log

It ended the node at every start. Treating it as a record that fails its checksum would have been wrong: the sector can also hide the
mark of the last sync, and synced entries would then pass for a torn tail. So without a later mark, the log's end counts as unknown,
and the roll call counts the node with the empty ones. A read is tried eight times first, since `torture` fails up to 29% of calls at random.
