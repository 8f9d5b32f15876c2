# Cosignatures that a hub lacks

## The problem

When the only relay restarted while an auditor worked off a backlog, replayed batches never got a cosignature, and a pin of one had
no receipts. We took it for one fault, the auditor's outbox. Reading both sides showed six.

| Where | What was lost |
|---|---|
| Auditor | After any failed post it sent only its last 100. |
| Auditor | Its outbox was in memory, so a restart left only the last 128. |
| Hub | It answered a post up to a second before it wrote it. |
| Hub | It answered a post of batches older than its window of 256, and dropped them. So a longer outbox alone would not have helped. |
| Hub | It dropped those of batches that it had not reached yet, once they left the window. |
| Hub | It dropped any past 65,536 that waited to be filed. |

On 0.3.0, the test on real processes missed batch 60 of 160 in one run. In another, on an overloaded machine, it passed. So it goes
on to remove the hubs' cosignatures and restart every node, which no timing can hide.

## Options

These were weighed by reasoning and arithmetic. Only the last was built.

| Option | Why not |
|---|---|
| A log of cosignatures on the auditor's disk, with a cursor for each hub | The cursor is the auditor's belief. It is wrong once a hub's disk is replaced, rolled back or damaged. |
| Bisect with `GET /v1/cosignatures/N` | The newest must be sent first, so what a hub has is no prefix. |
| The hub reads its files for each question | Eight days of 30 auditors are 6.5 GB, for each auditor after each restart. |
| **The hub says what it lacks, and the auditor signs again** | Chosen. |

The hub reads its files once after a start, newest first, and keeps runs of batches in memory: one run for an auditor that never
missed a batch. It speaks only of the batches whose files it has read. The auditor stores no cosignature. It needs the last header of
each stretch that it replayed, and follows `previous` hashes back through the hub's headers. A valid signature of the ledger is not
enough, since a fork has one too.

## Auditors of 0.3.0

They never ask, so for them a hub's answer has to mean "on disk". The window's file became a write-ahead log of all that is in memory,
and a post waits for its next sync, with 25 ms between two. A cosignature is passed on to proof servers before that. A failing disk
gives 503, after 2 s at most. The cost to roots of these syncs on a shared disk has not been measured.

An auditor still posts its last 100 again every 10 s, because a hub of 0.3.0 cannot be asked. For the same reason it keeps up to 8,192
that a hub has yet to be sent. We first cut that to 100, and such a hub then missed most of a quick backlog.

## An auditor's lag

`status` said "5 batches behind" of an auditor that was 724 behind, because it printed the auditor's own count. An auditor knows only
of the few batches that it has read ahead. Behind a relay that is cut off it knows of none, and called itself `ready`, so `can-stop`
counted it. `status` now counts every lag from the newest batch that any server holds. The monitor's gauge of lag already did.

Two of its other figures looked only at recent batches. An auditor that was over 100 behind kept its last good latency. And the age of
the uncosigned roots looks back 20, so above four batches a second it never reached the alert's 5 s. The alert now also counts them.
