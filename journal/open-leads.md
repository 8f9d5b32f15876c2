# Leads that were not followed up

None of these has a script on real processes, so none is among [the known issues](../docs/known-issues.md). Models noted them while they tested or fixed other bugs.

Three of [the earlier seeds](runs/seeds.md#five-thousand-more-at-67ee8fe5) may show a fork or a loss: a second header after everything went back to a snapshot, and twice a batch 0 with no receipt. Five more do not recover in time.

| Lead on availability | Ground |
|---|---|
| After every ledger disk was rolled back, a node that was being removed halted while four went on. | Seed 380 with `--members`, at `faa4ae0a`. Whether the halt is right is not known. |
| A thief's evidence of a bad slice or bad assets may halt an auditor, and the Rust one even past the handover. | Read in the code. |
| After `dismiss` of a relay that remembers a lost rejection, the next restart waits for it again. | Seen once. |
| Two writers that race with the same ticket and rows can get `after_rejected` behind a saved batch. The batch is truly not saved. | Seen about 35 times in a run with 25 failovers, of which four were read. |
| With a full worker, the first refusal still says "there is no leader yet". | Seen once. |
| `a_restore_that_is_killed_at_any_rename_on_a_surviving_disk_keeps_as_much_when_run_again` once had `restore` exit 1 before it changed anything. | Seen once, while other clusters used the same ports. |
| A relay's own damaged evidence is not mended from the same bytes under another member's name. | Seen once. |
| Batches stalled for 3.5 s with no fault. | Seen in [one timed run](cost-of-the-fixes.md). |
| One bad sector makes a node repair the readable headers after it again and again. | Seen in logs. |
| With the store silent, two moved ledger nodes were `joining` for over 105 s, copying about 2,300 small deltas. | Seen in [r10](runs/mixed-faults.md), at a load of up to 185. |
| Waits for cosignatures or freshness may fill a proof server, and one with a key range is ready without the other range. | [Seen or read](runs/mixed-faults.md#why-proofs-fail-while-a-server-is-up). |
| With requests to the store of up to 100 ms, a refill takes 35 to 45 s, and the simulated operator interrupts it after 30 s. | [Two seeds](runs/seeds.md) failed so, and passed with 90 s. Seed 9100057, of 740 at `40c5e198`, fails and looks the same, but was not run with a longer limit. |
| A leader whose requests to tag a slot hang keeps the lead, and batches take 0.55 s. | Seen. |
| On one shared line of 2.5 kB/s, a submit of 4,000 rows opened over 460 connections, and was `unknown` after 100 s. | Seen once, and at `1f0f5ba2` too. |
| On a saturated machine, the ledger may slow itself further by changing leader. | Seen once in `a_range_is_added_and_a_machine_is_lost_under_load`, with roots after up to 30 s. It may be plain overload. |

## Around the anchor

- A proxy that drops the signed condition is blamed on the region or endpoint, and a wrong session token on rights.
- In MinIO, a flipped bit in the newest slot reads as "The service is busy". `anchor found --lost --gone` goes on from there.
- Two etcd members that lose their disks and start again with the same flags should keep their ids, so the check of members would not notice. Only read.
- `anchor found --lost` that is killed after its work exits 1 on the repeat, and does not print its gaps again. With `--lacks` the repeat founds another generation. Seen.
- While only a stray etcd member answers, `anchor found --lost` may found there without `--gone`. Not tried.
- A move that is undone by putting the folder back, and later made again, may reuse the stale `generation-2`. Not tried.
- A rejection that only `status` has shown may be forgotten with a lost anchor. One that a caller heard was not, in one run.
- With the bucket and two of three disks put back over a rejection, and the third down, only a relay's memory kept that call from being saved.

## Around the store

These were read in the code, unless they say that they were seen.

- The reserve can take nearly all of a short MinIO's room. With 0.8 of 12 MB left, 300 batches were still saved. Seen.
- A put-back between the write of an asset list and a retried upload should leave a stored batch without that list until a scrub.
- For 2 to 7 s after a put-back, `prove -c` said as a verdict that cosigned batches have no receipt. Seen, and none was missing at the end. It did not repeat in eight later runs, none of which had a batch with no running auditor.
- After flipped bits in MinIO in `kept/fronts` and a small block's manifest, `check --store` still found one after about 30 s. Seen.
- Under kills and cuts of the bucket, `status --json` gave a `stored_id` below ids that the spool had deleted. Seen, and in the run that looked the bucket had them.
- A trust file that is stored after an outage is dated by the store's last batch then.
- At ten million entries, a cluster's folder grew from 5.9 to 21 GB in 236 batches. Seen, in a run too short to show whether that levels off.

## Backups and restores

| Lead | Ground |
|---|---|
| After `--accept-gap`, a proof server that joins anew stays `joining` with 99 roots until more batches come. It still proves. | Seen three times. |
| After a late disk fills a gap, the existing backup fails, saying that the store was put back. | Seen. |
| A late disk whose batches have only expired is refused without `--accept-loss`. | Seen. |
| With the store wholly lost, and no backup or ledger disk, `restore` stops before it looks at a proof server's tree. | Read. |
| The last batch of a restored stretch had no cosignatures 9 s after `restore`. | Seen once, with no longer wait. |
| Right after a `backup` under a short retention, `--verify` warns that it lacks objects such as `kept/fronts/`, and exits 0. | Seen often. |
| After `restore`, a running `totals -c c --follow` exits with "copy it again", though `c` has the new key. | Seen once. |
| `anchor found --store` passes a damaged or lost group of headers, on which `restore --drill` fails. | Seen. The old store has the same harm. |
| The drill does not name the damaged snapshots of old pins. | Seen. |
| A running node with an empty disk, which the heir's old log does not list, would be dropped from the roster. | Read. |
| `anchor found --lost` ignores `c/NAME/data` of a node whose host is another machine, though `restore` takes it. | Seen. |
| In a refill, `upgrade --node --ahead` ends with the advice for an upgrade, which is not the manual's next step. | Seen. |
| With a retention of 15 to 25 s, a batch can expire before a backup has its cosignatures. | Seen. |

## Proofs and statements

| Lead | Ground |
|---|---|
| With the first of two relays frozen, `prove --desk` took 23 s, and 37 s with `--all`. The answers were right. | Seen. |
| On a slow store, `statement` failed on the relay's limit of 256 connections. | Seen. |
| `prove --offline --at` an unsettled time exits 1, and 2 by every other way. | Seen. |
| `verify` of a statement does not say that its closing receipt is stale. | Read. |
| `prove --all` asks each server for the asset list once, so one 503 or 404 behind a balancer ends it. | Read. |
| On an overloaded machine, with a bucket or etcd, level proof servers go in and out of `stale` with no fault. That failed one run's rule on recovery. | Seen at loads over 200 in [the final check](runs/final-check.md#thirty-auditors) and four earlier runs. It fits the known slow anchor, whose times were not measured. |

## Submitters and the PostgreSQL recipe

These were read in the code, but for the last two.

- Two processes prepare `.seen.last` with no lock, so an older copy could land there. After a power cut, a submit would then refuse until `seen` is copied again. Python drops a header in `.seen.next` before its own draft is synced.
- `spool follow` exits if `exchange.toml` is unreadable for a moment, or `saved/` is on another file system.
- While the database's clock is over 5 s fast, `follow` reconciles at each restart, and so cannot restart with the store away.
- A restart of `spool follow` forgets when it first saw other programs' files, so those from a slow clock stay early.
- PostgreSQL allows deleting a middle row of `rootbook.batches`. Its effect on `follow` was not run.
- A `PUT` with no ticket whose first answer was lost is told `fenced` on its retry, and never the first reason.

## Auditors and monitoring

| Lead | Ground |
|---|---|
| One auditor's requests for stored pieces took over 400 MB of a feed server, and there is no limit over all auditors. | Seen. |
| In a long outage of the store, a returning blind auditor stays `joining` behind an emptied relay, though ledger nodes have the queue. | Seen. |
| With too few outside auditors up for any receipt, `status` says that the others can do without each site. | Seen. |
| The spool's log has a refused row's amount, which the status page hides. | Seen. |
| Copying `key.pem` and then `cert.pem` logged an error. | Seen once. |
| `StorePutBack`, `StoreMended` and `DamageFound` miss a count from before a node's first scrape, if it was down for over an hour. | Read. |

## Around the fixes since 19374bec

These were read in the code, unless they say that they were seen.

**The anchor and `restore`**

- An anchor that lacks only batches whose objects are damaged is moved as a sound one. A start still waits on their names.
- `move` counts a stopped node on this machine as knowing, though it may run from a copy.
- `restore` does not compare the header of an auditor that is named in `--absent` with the store's for that batch. It now demands that flag for every running auditor of an earlier release, unless the anchor vouches.
- `restore`'s refusal for running auditors of an earlier release says to start what is down, though they run. Seen.

**The store and backups**

- A stand-in for lost editions redoes no new run, which may then be swept. It can also revive an ended pin that has no snapshot.
- A put-back that loses only older packs of cosignatures is noticed after up to 600 s.
- `backup` drops `--drop-older` after its first pass, even if that fails.
- A failed sync can leave a draft for good.
- Without `MINIO_FS_OSYNC=on`, a power cut just after `stored` took that batch's object, which is not tagged, and the running ledger put it back within 8 s. Seen four times of four. It was not tried with the ledger's disks lost too.
- A backup's warning calls a shortened pin unpinned. Seen.

**Followers**

- In a ledger that was seconds old, a relay was killed and a needed auditor was emptied, and a batch got no receipt. Seen in three runs of three, but not in one since empty auditors begin where their duty does.
- Before the first coverage is stored, as in a ledger's first 5 s or just after `upgrade`, a relay that lags the store by over 100 batches knows of no gap, so an empty auditor that asks it may skip.
- If the nearest snapshot is damaged, a feed server does not try an earlier sound one, so an auditor waits.
- A newcomer that is enrolled while the store is away still owes all since the last revocation. It owes all history if no server has read the store since its start, or receipts lag by 50 batches.
- The floor may overtake an auditor's slow join again and again.
- With two auditors dead, one replaced and the other revoked with no successor, two batches had no receipt. Seen once. Enrolling one should mend that.
- After a gap, an auditor's own history may take a snapshot at each pin.
- With the ledger down, the store away and a relay that keeps nothing, a restarted proof server proved nothing for 40 s. Seen.
- Only a good answer ends `totals --follow`'s count of refusals, so two that are far apart, with an outage between, would end it.

**Trust files and input**

- A desk, auditor or submitting machine with an outdated `trust.json` can still make evidence under the old demand after a rise.
- After a killed and repeated `enrol --replaces --require`, a key that ends at batch 3 had the group `counted-0-to-39`, beside a successor from 4. That was seen, but not whether both can count.
- With the store away and the relay restarted, `enrol --replaces` said that no feed server knows how far a running auditor has cosigned. Seen once.
- `prover remove` counts a proof server that was added and has never run, since it goes by the roster.

## From the testers of 0.4.0

[Their runs](runs/testers-after-0-4-0.md) say what held.

| Lead on clients | Ground |
|---|---|
| Two rows of `rootbook.flows` whose sum passes the largest amount commit, and stop `follow`. | Seen. |
| `update` and `delete` of a committed row of `rootbook.flows` are not refused. After a `delete`, `follow` stopped at a `balanced` limit. | Seen. |
| The Python and Java submitters take a roster on the authority's signature alone, even where records need signers. When only `ca.pem` changes, Python keeps a fetched roster, and Java drops it. | Read. |
| With account and asset swapped in a file, and limits set, `status` shows the account as an unlisted asset. | Seen. |
| Java's `check` says to try again under an outdated trust file. After `retire --stolen`, it fails a link with a withdrawn certificate even for a balance that is held. Rust and TypeScript do neither. | Seen. |
| In Java, a 507 while a batch is open makes its later submit `disk_full`. It leaves `seen.N` to root, and on a full disk says unknown for saved batches. | Read. |
| Four writers with four later batches open each could fill the leader's 16 places, since the bound of four is for each client. | Reasoned. |
| `certificates renew` fails at first whenever a Python or TypeScript auditor runs, though both fetch rosters. | Seen. |
| Those auditors take relays' addresses only from flags, so moving every relay would silence them. | Read. |
| `spool add --replace` keeps the old flows, and its help does not say so. | Seen. |

| Lead on operations | Ground |
|---|---|
| After a restore on a MinIO of four, the store still lacked one small block 16 s later. | Seen once. |
| A power cut of a proof server during `certificates use` left it on the old authority, and `retire` refused. | Seen three times. It may be the known node that is down over such a change. |
| An interrupted `split-keys` from 0.3.0 leaves a `trust.json.edited` that nobody edited. | Seen at 42 of 88 points. |
| `pin --keep 6m` is six minutes, where `retention` refuses that unit. | Read. |
| `restore` from a copy of `c` from before a `move` keeps that node's old `listen`. | Read. |
| `limits --approvals` sorts by each leader's clock, so a withdrawal may be listed after a later approval. | Read. |
| A proof server does not repeat a failed save of the links' keys until they change. | Read. |
| A full ledger node gives up its log on others' word that they hold a position, which a node that has only copied a checkpoint can give. So a batch could be left on one disk. It takes a node that was down past the purge too. | Read, in `raft`'s `full_disk.rs`. |
| Giving up that log needs one free block, for the checkpoint's draft. | Read. There was always room in the runs. |
| A row of totals in a file of limits becomes the asset `TOTAL`. | Seen. |
| The simulator now always has a small `backlog_entries`, so it never runs the default. | Read. |
| `proofs-stop-roots-on-a-minio-of-four` has given no verdict since slots are read by HEAD: 5 of 40 roots were late, and 2 in its control. | Seen on three busy cores, where the build before had 15. It needs a quiet machine. |
| After a put-back in mid-sweep, a small block's part stayed lost until a scrub, and `check --store` exited 1 meanwhile. | Seen in two of six runs. |
| One `restore` took over 150 s, at a load of over 400 on a stalled disk. | Seen once. |

| Lead on the new Kafka reader and control record | Ground |
|---|---|
| `--from` after a truncation, or on a new topic, forgets the lost events' ids, so a producer that replays them doubles them. It drops held debits at or above it without naming them. | Read. |
| `--held keep` past a truncation may hold an offset that is now another event or a marker. | Read. |
| The reader never forgets a dead broker's address, whose stale epoch or topic id may outrank the others'. | Read. |
| The clock of a held debit runs while the merge only waits for a slow partition. With a full note, one early debit also pauses the partition that has the credits. | Read. |
| If an auditor stops between a proposal and its signature, `control sign` asks for flags that it does not take, though its record is in force. The author's command works with them. | Seen once. |
| After a kill between a proposed revocation's records, nothing warned that the stolen key still counts. | Seen once. |
| 0.4.0's `signing-key change` asks new ledger nodes for 60 s, and then says that the change is begun. | Seen once. |

### Fixes that were not fully tried

- The slow anchor ran at 800 proofs a second, and not at 20,000. Its script may fail because a server learns the allowance only about when the first batch is saved, or because a read of 1.5 s leaves a look under 1 s of slack.
- No stored format of the ledger's rose after 0.4.0, so the log has never chosen between 0.4.0's and a newer one. Mend [the halt in a rolling upgrade](../docs/known-issues.md#roots-stop) before one does.
- The Rust tests of the fixes for links and answers were not run against the unfixed code. No test has the minute's wait of `links --last`, or the uptime that is carried through a restart.
- With two signers, `control sign` could set `links_ended_ms` in its closing record, so that no link that expires meanwhile is revived.
- `BackupOld` and `StoreDamaged` were changed, and not run in a real Prometheus. No test types the runbook's steps for the loss of every machine.

## Behind the changed checks

These come from [three](readings/changed-checks.md) [separate](readings/changed-checks-again.md) [readings](readings/changed-checks-third.md) and [a run of the planted bugs](runs/planted-bugs.md), all by models.

- Nothing cuts the power under a backup to a folder, between its new objects, its policy and its sweep.
- `storms/faults.py` does not follow `restore`'s advice on `--absent`. Only read.
- The simulator missed the planted bug `2-discard-keeps-hashes` in 100 seeds.
- `plant-bugs --check` does not compile the patches.

## Read in the code of restores and backups

- With only some of the `ROOTBOOK_BACKUP_` variables set, the rest may fall to the library's defaults, which are AWS's.
- A restore that is killed between regaining a pin and serving it may never serve it, since its repeat finds the pin held.
- `data/scrub-faults` may outlast its chapter, or the store.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Missing features

- The simulated spool replaces any batch that stops on `limit:`, even in a run with no limits, so a false rejection of that kind would pass there. `testing/simulation/src/spool.rs` should ask `shape.has_limits`.
- A node does not start with a setting that `19374bec` removed, such as `archive.keep_ms`, and names it. `upgrade` takes those out, but not from your own templates.

### Slowness

- A statement of every asset makes thousands of small reads. On a store that answers only 100 a second it takes about a minute.
- A slot in MinIO takes three requests in turn, so with 1 s for each, a root takes over 3 s. Before slots were tagged it took 1.1.
- Batches from an outage of the store of over three minutes get no cell hashes. A proof of one rebuilds a whole slice, for good.
- `pin` and `retention --keep` give each ledger node up to 30 s, so they may time out on a very slow store. One that takes 0.4 s for a request will do.
- After a restore of ten million batches, a shorter retention had not taken effect in three minutes.
- A member that reads 100 kB a second through a receive buffer of 20 MB can be cut off as stalled.
- `restore` reads unpacked batches one after another. In the simulator, 8 to 19 of them took about 30 s with requests of up to 100 ms.

### Waste

- With 64 slices, even an empty batch keeps 12 KB for the whole retention.
