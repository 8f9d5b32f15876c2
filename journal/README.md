# The journal

These notes record each design decision: the problem, what was tried, and what failed. They describe the code as it was when they were written.
[The manual](../docs/design.md) describes it as it is.
[`bugs/`](bugs/) has a file for each bug that testers found after `dcf91ee`, with its cause and its fix, or why it is still open. [`releases.md`](releases.md) lists what each earlier release added and fixed.

## The commitment

- [The commitment and its encodings](commitment-and-encoding.md)
- [Statements of totals](totals.md)
- [Live totals](live-totals.md)
- [Letting a stranger write an auditor](conformance.md)
- [The time in a header](header-time.md)
- [A stolen retired key](stolen-keys.md)
- [Trust files that pass one history](trust-files.md)
- [One way to choose a trust file](choosing-trust.md)
- [Naming the disputed entry](explain.md)
- [Passing evidence on](passing-evidence-on.md)
- [Auditors that watch each other](auditors-peers.md)

## The ledger

- [The commit protocol](commit-protocol.md)
- [Open batches](open-batches.md)
- [Doing a batch's work before its close](steps.md)
- [The Raft log, and fitting openraft to it](raft-log.md)
- [One new format for the log, the checkpoint, the anchor and the store](one-format.md)
- [Failover, and the log under open batches](failover.md)
- [Old and empty disks](old-disks.md)
- [Nodes that are behind](nodes-that-are-behind.md)
- [Suspected losses that have no fix](suspected-losses.md)
- [Leads that were not followed up](open-leads.md)
- [One rule for a cold start](cold-start.md)
- [The anchor](anchor.md)
- [The anchor in etcd](anchor-in-etcd.md)
- [A slow anchor, and the batches that were sent twice](a-slow-anchor.md)
- [Waiting for a slow anchor, without losing a proof](waiting-for-a-slow-anchor.md)
- [Writing the anchor while the seal commits](anchor-beside-the-seal.md)
- [A root in one round trip](one-round-for-a-root.md)
- [Why a tag sleeps on a MinIO of four](minios-locks.md)
- [Telling an anchor from its copy](copied-anchors.md)
- [The echo: a folder anchor's newest slot, in memory](echo.md)
- [Changing the members](members.md)
- [Sites, and where the lead goes](sites.md)
- [Raising the most rows in a batch](max-rows.md)
- [Splitting a ledger node](split-ledger.md)
- [Files that a restart would not find](lost-files.md)
- [A slow leader's disk, and a slow source](slow-disks-and-sources.md)
- [The highest id](highest-id.md)
- [Write-once slots in a bucket and in a folder](write-once-slots.md)
- [Which batch is the newest](newest-batch.md)

## The engine

- [Node storage](node-storage.md)
- [The in-place engine](in-place-engine.md)
- [Auditors keep leaves](leaves.md)
- [Auditors in a flood](flooded-auditors.md)
- [A tree of four times the memory](four-times-the-memory.md)
- [A ledger with many assets](many-assets.md)
- [What a change costs a ledger node and a proof server](written-bytes.md)
- [Holding a flood to the memory that a node really has](real-memory.md)
- [Hashing at the processor's limit](hashing.md)
- [Rehashing](rehashing.md)
- [Restarting from a cache](restart-cache.md)
- [A start after a power cut](reading-before-replay.md)
- [Folding without freeing, and auditors short of memory](folding.md)
- [Compaction on its own threads, and what auditors spend](compaction-threads.md)
- [Large batches without a coarse tree](outlines.md)
- [The whole window at any memory size](roots-on-disk.md)
- [One way to restore, and never crying wolf](restore.md)
- [Two billion entries, and beyond](growth.md)

## The feed and proofs

- [One transport for everything](transport.md)
- [Fan-out: from one batch to thirty auditors](fan-out.md)
- [Distant auditors: one flight for each batch](distant-auditors.md)
- [One slow machine, and the way to a cosigned proof](slow-machines.md)
- [Cosignatures that a hub lacks](owed-cosignatures.md)
- [Knowing that an answer is fresh](freshness.md)
- [One look at the anchor for a round of freshness](one-look-for-a-round.md)
- [Key ranges, joint proofs, and every interface](key-ranges.md)
- [Proofs a second](proof-speed.md)
- [The Python and TypeScript auditors on many cores](auditors-on-many-cores.md)
- [A feed server's deltas are a cache](delta-cache.md)
- [The user's page](user-page.md)
- [Users ask about a time](users-ask-about-a-time.md)

## History

- [The history's layout in a store](store-layout.md)
- [Putting each batch in the store](uploading.md)
- [Genesis in the store, and what submitters keep](genesis-and-submitters.md)
- [Cosignatures in the store](cosignatures-in-the-store.md)
- [The one rule that deletes](retention-policy.md)
- [Undoing a sweep's removals](undoing-a-sweep.md)
- [Reading the past](reading-the-past.md)
- [Where a past portfolio's time goes](past-portfolios.md)
- [Pacing reads of the store](pacing.md)
- [Serving a crowd at a pinned batch](served-pins.md)
- [Packing a million changes a second](packing-a-million.md)
- [Statements of an account](statements.md)
- [Statements for every account](statements-for-all.md)
- [Evidence that outlasts keys](lasting-evidence.md)
- [Links that expire](expiring-links.md)
- [The support desk](support-desk.md)
- [Past proofs on the public port](past-proofs-in-public.md)
- [An auditor's own history](own-history.md)
- [Restore from the store](restore-from-the-store.md)
- [Upgrading to the store](upgrading-to-the-store.md)
- [The bugs that the store closed](bugs-that-the-store-closed.md)
- What the store replaced: [pins and the archive](pinned-batches.md), [backfill](backfill.md) and [the archive's room](archive-space.md)

## The exchange

- [Submitting: one path for every way in](submitting.md)
- [The spool](spool.md)
- [Correcting the times that a slow clock gave](correcting-close-times.md)
- [Faulty and unfinished input](inputs.md)
- [Spare columns that change what a row means](spare-columns.md)
- [Reading files, and the bulk load](bulk-load.md)
- [A file over HTTP, in one call](files-over-http.md)
- [Fewer bytes for a row](row-bytes.md)
- [Overlapping the upload with the rest](upload-overlap.md)
- [Reconciling](reconcile.md)
- [Seeing PostgreSQL's migrations](postgres-migrations.md)
- [What the PostgreSQL trigger costs a trade](postgres-rate.md)
- [The Kafka connector](kafka-connector.md)
- [Reading Apache Kafka exactly](kafka-reader.md)
- [Limits on batches](limits.md)
- [The signing key in an HSM](hsm.md)
- [The exchange's client in Python](python-client.md)

## Operating

- [A restore that cannot fork](backup.md)
- [What a backup keeps](what-a-backup-keeps.md)
- [A lost majority](lost-majority.md)
- [Changing keys under a running cluster](rotation.md)
- [A key for each job, and one name for each auditor](separate-keys.md)
- [A key for administration](admin-key.md)
- [The control record](control-record.md)
- [Shutting a key out while the anchor is away](shut-outs.md)
- [Keys that no operator copies](joining.md)
- [A node's keys apart from its data](keys-and-data.md)
- [Monitoring](monitoring.md)
- [Tracing every batch](tracing.md)
- [The units under systemd](systemd.md)
- [Contradictions in the manual](contradictions.md)
- [Overload and bad input](overload.md)
- [One call for a check, and a port that makes way](one-call-checks.md)
- [Serving a crowd](crowds.md)
- [Answering users through crowds, outages and questions about the past](crowds-and-outages.md)
- [Proofs while a site is slow](slow-sites.md)
- [What a process must not run out of](starved-processes.md)
- [The defaults](defaults.md)
- [Assumptions and defaults](assumptions.md)

## Testing

- [The test tools](test-tools.md)
- [A quicker `scripts/test`](ci.md)
- [Tests that failed now and then](flaky-tests.md)
- [Seeded simulation](simulation.md)
- [New seeds, planted bugs and old faults](runs/seeds.md)
- [Every planted bug, after the round of fixes](runs/planted-bugs.md)
- [Torture](torture.md)
- [The check from outside](outside-check.md)
- [What is promised, and how each promise is checked](promises.md)
- [One checker](one-checker.md)
- [What the checks excuse](strict-checks.md)
- [Testing against the release](released-programs.md)
- [Freshness, evidence, columns, traces and leaves, tested on real processes](runs/first-fixes-tested.md)
- [A MinIO of four, on separate machines](runs/minio-of-four-on-machines.md)
- [The main job after the first changes, in turn with `76499c28`](runs/main-job-after-the-first-changes.md)
- [The main job at 0.4.0, in turn with `76499c28` and the baseline](runs/main-job-at-0-4-0.md)
- [Leaves and last batches, tested on real processes](runs/leaves-and-last-batches-tested.md)
- [Kafka, the fallback and the admin key, tested on real processes](runs/kafka-fallback-and-keys-tested.md)
- [The control record, tested on real processes](runs/control-record-tested.md)
- [The control record under load, and after each upgrade](runs/control-record-under-load.md)
- [A first run from the manual alone](first-run.md)
- [What a reading of the code found](review-findings.md)
- [Readings since 0.3.0](readings/README.md)

## Measuring

- [Performance](runs/cluster.md)
- [Engine performance](runs/engine.md)
- [Runs of the store](runs/store.md)
- [Interface times](runs/interface-times.md)
- [Runs under faults](runs/faults.md)
- [Twelve runs with mixed faults](runs/mixed-faults.md)
- [Seven more runs with faults](runs/seven-more-fault-runs.md)
- [The final check](runs/final-check.md)
- [0.4.0, checked from outside](runs/outside-check-0-4-0.md)
- [At full size, with the store](runs/full-size.md)
- [A lost site at full size](runs/sites-at-full-size.md)
- [The cliffs' scripts at 0.4.0](runs/cliffs-at-0-4-0.md)
- [Where the time goes, at `76499c28`](where-the-time-goes-76499c28.md), [at `3f7db251`](where-the-time-goes-3f7db251.md), [at `57a9a0c1`](where-the-time-goes-57a9a0c1.md), [at `9cda93d5`](where-the-time-goes-9cda93d5.md) and [at 0.4.0](where-the-time-goes-0-4-0.md)
- [Two hours at the brief's rate](endurance.md)
- [The manual's figures up to `76499c28`](runs/figures-up-to-76499c28.md)
- [A crash day and a crowd](runs/crash-day.md)
- [What the fixes after dcf91ee cost](cost-of-the-fixes.md)
- [What the fixes after 19374bec cost](runs/cost-of-the-correctness-fixes.md)
- [The testers' scripts at 0.4.0](runs/finds-at-0-4-0.md)
- [Testers after 0.4.0](runs/testers-after-0-4-0.md)
- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [Running the full load on separate machines](full-load.md)
- [From close to published root](commit-latency.md)
- [Winning back the streamed root](close-to-root.md)
- [A whole batch, and the leader's link](a-whole-batch.md)
- [Tails](tails.md)
- [Throughput on one machine](throughput.md)
- [Comparing with peers](peers.md)
- [Runs before open batches](earlier-runs.md)
- [Runs of the copy-on-write engine](copy-on-write-runs.md)

## The code and the manual

- [One table of routes, and one retry schedule](routes-and-retries.md)
- [The shape of the code](layout.md)
- [Splitting `admin`](splitting-admin.md)
- [The manual](manual.md)
- [What differs between the releases](differences-between-releases.md)

## Old names

Older notes use names that the code has since dropped. They also cite pages of the old manual, which `git show 7193b1c:docs/NAME.md` prints.

| Then | Now |
|---|---|
| the crates `store` and `archive`; `feed::Archive` | `engine` and `store`; `DeltaCache` |
| hub | feed server |
| crown | top tree |
| board | cosignature store |
| courier | uploader |
| canvass, witnesses; testimony | rollback check; rollback answer |
| roll call | recovery |
| fold; leap | compaction; merged replay |
| crowd; logbook | overflow cell; accepted log |
| seat, in Raft | member state |
| motion, docket, judge, enact | command, pending entries, execute, apply |
| verdict, tally | result, quorum |
| reign, throne; heir | leader; transfer target |
| the crates `lanes`, `host`, `wire`, `consensus` | `hash`, `io`, `rpc`, `raft` |
| the crates `cluster` and `monitor` | `admin` |
| most of the crate `admin` | `control`, `migrate`, `recovery` and `node` |
| the crates `auditor` and `prover` | `follower` |
