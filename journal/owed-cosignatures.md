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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Joining

Back up `audit/key.pem`. Never restore an old `audit/data/`, which has forgotten what you cosigned: start it empty. It then goes on where it left off. If it has cosigned nothing in its present form and range, it begins at the later of its `from-batch-N` and `needed-from-batch-N` in `trust.json`. With neither it replays all that is kept, as does a founder, or one that was enrolled by an earlier release or while the ledger was down. To spare it that, enrol a next key for it, while the store answers.
An auditor that was away, or finds damage, goes on from the store, and waits while that is silent or [lacks an object](../docs/runbook.md#an-object-in-the-store). It skips only batches that have left the ledger's [retention](../docs/operator.md#retention), seven years by default, and its cosignatures say so.

### Replacing an auditor

The old key ends at the newest batch, or any later one that it cosigns meanwhile, and the new one cosigns only later batches. Its group `from-batch-N` in `trust.json` says so. However late it first starts, it begins at that batch, from the store. If the old one had stopped, and no others can give its missed batches a receipt, `enrol` and `revoke` refuse, and print the `--last-batch N --not-stolen` to add. [Its statements then still hold](../docs/user.md#check-an-old-receipt). To give those batches up, name the newest instead. An auditor that has lost its `data/` can replace itself in this way, with a new key.

If several are down, replace each with `--replaces`. The last one's successor then cosigns the batches that they all missed.
A separate `revoke` and `enrol` end the same, in either order. A newcomer takes the seat that was left last, and begins after that auditor's last batch. If no seat is free it begins after every revoked auditor, or earlier where batches lack receipts that the others were counted on to give. If `enrol` comes first, verifiers of 0.3.0 count both for the batches in between. Pass on no trust file that raises a `last_batch` or lowers a `from-batch-N`.

### Going back

When a stolen key's revocation or a higher demand leaves earlier batches without receipts, the new `trust.json` lowers an auditor's `needed-from-batch-N`. If it joined after N, it replays the kept batches that lack both its cosignature and a receipt, and then cosigns them. It goes on cosigning new ones meanwhile, and halts on a wrong batch as ever.

It replays an eighth of its slices at a time in a second tree, under `data/earlier/`. That takes about an eighth more memory and disk, or more with under eight slices. `status` does not show it, but the log says `it goes back to batches that receipts need` and `it has replayed the earlier batches`.
An auditor of an earlier release does not go back. Enrol one more key for it, which begins at the first such batch.
