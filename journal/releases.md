# What each release added and fixed

These are the lists as they were published. [`bugs/`](bugs/) has each bug, and the changelog has today's upgrade steps.

## How 0.4.0 was checked

A model ran all of this on one busy machine, at load averages of 60 to 550, so the times say little.

### Upgrades

`scripts/upgrade_drill.py` takes the changelog's steps. Its cluster has three ledger nodes, two relays, two proof servers and three auditors, with 200,000 entries, a pin and a backup. At least 150 batches of 1,000 changes come before the upgrade, and as many after.
The old `submit` goes on throughout, and the old auditors are never restarted. Then:

- All three auditors cosign, and nine receipts from before and after verify with the old program and the new.
- Batches 0, 10 and 100 are proved, and every entry agrees with the script's own books.
- The old backup verifies, and `restore --drill` reaches the newest root, with and without a new backup.
- The auditors still cosign after a change of the signing key, one of the exchange's certificate, and a restore of every ledger node.

These are the runs to a release build of `ae31a8f3`. The same ten had passed with one of `ebda8326`.

| From | On one machine, with a folder | With copied folders and MinIO | `restore` with a folder asks for `--absent` for the old auditors |
|---|---|---|---|
| `6940935` | Passed; batches stopped for 10 s | Passed; 25 s | Yes |
| `dcf91ee` | Passed; 4 s | Passed; 14 s | Yes |
| `2124f31e` | Passed; 5 s | Passed; 14 s | Yes |
| `19374bec` | Passed, one node at a time | Passed | Yes |
| `76499c28` | Passed, one node at a time | Passed | No |

They found no fault in the program. That `--absent` was missing from the steps, and failed the drill's first try at a restore. In one other run MinIO itself did not start.
The drill does not cover systemd, etcd, a spool, split nodes, the PostgreSQL recipe, auditors in Python or TypeScript, or the full size.

### Installing

| From | Built | The README's steps | `demo` |
|---|---|---|---|
| The Debian package, with `dpkg -i`, and purged afterwards. `packaging/test deb` passed too. | Around that build of `ae31a8f3` | Passed | Passed on 4 cores: no late root, and 60,000 proofs |
| A git URL, with `cargo install --locked --git file://…` | `a15874f8`, at level 1 and with no LTO to spare the machine, in 36 CPU minutes | Passed | Passed on 4 cores, but with 7 of 30 roots late, and 18,642 of 60,000 requests unanswered |

A third `demo`, of `ebda8326`, sized itself to all 32 cores while the load was near 300. It exited 1, with 2 batches unpublished and 7 roots not cosigned. No answer was wrong in any of the three.
The machine had no running systemd, so the units were not started. The OCI image was not built.

Each client was installed outside the checkout, passed a receipt of 0.4.0, and refused one with another balance:

| Client | Version | From |
|---|---|---|
| Python | 1.1.0, since it was published as 1.0.0 | Its wheel, in a new environment |
| TypeScript | 0.4.0 | What `npm pack` made |
| Java | 0.4.0 | The jar of `mvn install`, offline and with Debian's plugins. Maven's own registry was not tried. |

## 76499c28

### Fixed

**Forks and freshness**

- After `anchor found --lost`, a batch or rejection that had waited for the lost anchor was released with no anchor, and could be signed twice.
- Old disks could sign a batch that the store already had. The store is now a witness at each cold start.
- `restore` let `exchange/seen` excuse emptied followers, took a refilled proof server for a witness, and could fork unasked.
- A `move` across a cut could make two majorities.
- `restore` with survivors never read the store, and a bucket's lagging replica, or an etcd that was rebuilt from a lagging member, passed for the anchor.
- A copy of a folder anchor, an etcd that was restored with its old token, and an unmarked copy of a bucket with versions passed for the real one.
- `anchor found --lost` left a shortened anchor open, could found a rival from an old `c`, and when killed and repeated could lead `restore` to drop saved batches.
- Old disks took a run of lost slots for the anchor's end, and a witness that was dismissed for silence could no longer object.
- With a folder anchor, a resumed machine signed twice for `after=any`, and relays forgot a rejection at a restart. [Narrower cases](../docs/known-issues.md) of both remain.
- After a restore, or on a resumed machine, an old root could be called fresh for as long as the anchor was out of reach.
- A fresh answer could be older than the same server's last answer.
- `restore` and a cold start took a refilled auditor or proof server for a witness, a start passed over an emptied relay, and a restored etcd with no note of its log passed for the anchor.
- Ledger nodes that had joined while a survivor was down could come back after a `restore` through it, and save a batch.

**Lost data**

- `spool --delete` and the recipe's `mend` threw away batches that were not stored yet.
- A power cut could empty a folder store that was just moved, undo a confirmed `pin` or `retention`, leave a backup ahead for good, or destroy `exchange/seen` after a failed sync.
- A store that was put back could have a hole called `stored`, and a replaced ledger node deleted what `restore` had brought back.
- Moving an anchor with unstored batches made the ledger unrestorable.
- `retention --keep` could remove batches without `--drop-older`, as while the store lagged.
- One pin in 64 lost its proof by time, and auditors were not asked again for a pin's lost cosignatures.
- Backups lost history to overlapping runs, to a fresh `unpin`, and to a move of the store onto them. One bad bit kept pins, later batches or cosignatures out of them.
- `restore` left out a backup's batches, and pins that were made after a shorter retention.
- A move of the store dropped a damaged pack's sound cosignatures, and whatever was confirmed while it copied.
- A store that was put back did not get its pins, longer retention, cosignatures, rosters or trust files again. A restart during an outage lost the last two as well.
- During an outage of the store, ledger disks that were lost one at a time lost saved batches.
- One bad bit in the oldest snapshot stopped expiry and every restore.
- Of two `spool add` with one id, both could succeed.
- `can-stop` let go a crashed relay with the only copy of some cosignatures.
- Batches that were saved during `enrol --replaces` never got a receipt.
- After a crash of PostgreSQL, the recipe published roots without the trades of an unlogged table.
- The Python and TypeScript auditors skipped batches at each restart.
- Auditors skipped batches after a bad bit, after a restore had brought those back, or as a successor that started late.
- An auditor's own history began late after a restart, and missed cosignatures or left them damaged.
- A MinIO with half its servers down passed for an emptied anchor.
- In MinIO, a batch or pack of cosignatures with a bad bit was never written again, and held up packing, backups, restores and returning auditors.
- `restore` gave up batches that a running proof server still held. It now takes them, and after a long outage offers [`--accept-gap`](../docs/runbook.md#a-batch-that-was-not-stored).
- `restore BACKUP` kept the store's history or the backup's, and left out the rest. It could also raise the floor, lose editions when killed, and drop pins that the ledger disks knew.
- `upgrade` could not take a late disk's batches into the gap that its absence had left.
- Batches never got a receipt if an auditor that they needed started late, was emptied, or was behind when it or its key was replaced.
- A process that outlived its ledger overwrote the roster of a new one in the same folder.
- `restore BACKUP` did not undo the `unpin` of a batch that was still kept, and left damaged snapshots and blocks in the store.
- An empty auditor skipped batches that it owed: as a founder, a successor or a next key, behind a lagging relay, or past a lost object.
- A store that was put back under the keeper could lose a block, a snapshot, or a pin that two nodes knew.
- A move of the store trusted a partial copy, and a refill from other machines dropped pins and a longer retention.
- `restore` could not take unstored batches from a proof server that had restarted.
- After a lost store, `restore` dropped the rosters and trust files on the ledger's disks, and took no batch from an earlier release's backup.
- Two dead auditors that were replaced in turn left batches without receipts.
- One power cut of MinIO's machine could lose a slot of the anchor, and stop roots until an operator acted.
- An auditor that had joined never cosigned the earlier batches that a stolen key's revocation left without receipts.
- A backup forgot a pin that was shortened, or that came and went between two runs. A refill dropped a pin whose batch a backup could bring back, and a `pin` just after an `unpin` could be on one disk alone.

**Security**

- The backup's key could halt the ledger.
- `restore` from an older cluster folder readmitted a stolen key.
- An unsigned file in the store could lower the demand, and `prove` and `statement` did not always obey `--trust`.
- `retire --stolen` missed a desk's former key, an old `earlier-trust/` could revive a stolen key, and `totals --out` passed a stolen key's header.
- A saved page called another ledger's receipt genuine.
- Behind the manual's nginx, two requests stopped every user's proofs for 10 s.

**Wrong answers**

- An amount that a spreadsheet had rounded was saved as exact.
- `check` passed files that were cut short. `check --store` and `backup --verify` passed a lost batch, and the first called a sound store forked during a change of signing key.
- `anchor found --lost` called a rebuilt etcd sound, and a relay that was not restarted after a move gave the old store's pins and retention.
- `--last-batch` alone voided an auditor's statements. On a ledger from 0.3.0, `signing-key retire` voided receipts of absence. `explain` failed under a retired key, and now takes the published folder in `--trust`.
- A clock that was slow, slewed or set back gave batches wrong times, even in place of a stated one.
- `stream --stored` called another submitter's batch stored, and a late `pin` undid an `unpin`.
- Statements ended early with no warning, and after a change of certificates none from a proof server verified.
- `can-stop` counted nodes that could not write the anchor, `up` said `ready` without one, `status` called busy auditors stale, and `check` passed damaged `blinders`.
- `backup --verify` skipped what only the backup had, and failed sound backups after a kill or a change of key. `backup --offline` succeeded on a store that the ledger had left.
- Under the packaged units, the monitor hid every auditor, and ledger nodes never stored `earlier-trust/`.
- Receipts failed after a demand rose while the ledger was down or changed thrice at one batch, where two trust files met, and after `retire` on an idle ledger.
- The page showed no past across a higher demand, saved the wrong trust file, took cut links, and gave false causes.
- A time before genesis was called "no longer kept", and so were batches that a restore had brought back. One lagging relay had a saved batch called unpublished.
- `can-stop` counted a proof server that could give no receipt. `upgrade` of a late disk undid the operator's retention and `unpin`.
- `totals --follow` dropped batches and their alerts, went deaf after a change of certificates or with its first three proof servers down, reported jumps that no batch had made, and raised no alert for one among batches that it had missed.
- `submit`, `spool add` and the Python library left a batch dated early if a slow clock was set while it waited.
- `restore` forgot a `signing-key use`, and `retire --stolen` could not spare a key that never leaked. It now takes `--not-stolen`.
- A spare comma in a CSV header could credit another account, and our own `index.csv` named other accounts as `--accounts`.
- A folder anchor that had lost its index and later its log was called put back, though its spare was sound. It now fills a lost file again, at the next start or within about 10 s.
- `restore --drill` passed an old copy of the cluster folder that `restore` refuses, and a retired key's batch that lacked cosignatures was called unsigned.
- `anchor found --lost` called a store whole that lacked batches, did not name the pins that it ended, and did not say that disks on other machines can refill an emptied bucket.
- A proof server that had been paused ended a list of changes early, with no warning. `check --store` passed a store that had lost its newest batch, and a `PUT` ignored `rootbook-after-rows`.

**Stalls**

- A spool on a full disk never drained, and a `stream` that slept through a change of certificates was shut out.
- A folder anchor's spare had holes after a power cut, and a bad bit in its unused index stopped roots.
- A returning proof server waited for the store, or for silent or lagging relays. One cut-off relay stopped its checks after a change of key.
- A full disk stopped a follower early and kept it from restarting, and an auditor's own history took the room that its tree needed.
- Ledger nodes swamped etcd with logins, never read a renewed certificate, and stopped when an older etcd gained a user.
- A backup timed itself out over a thin line, or after 20 s under load.
- After an outage, the queue for the store could grow for ever. One unreadable edition stopped all storing, and a damaged asset list, or an edition that was changed and still read, was never mended.
- `restore` gave up a healthy majority that saved batches slowly. A bad bit in MinIO hid later batches, and a damaged summary of cosignatures was never mended.
- A folder store with no room or inodes freed none. Delete markers and Azure's locks stopped every sweep.
- `rebuild` failed when older batches expired meanwhile, and Python could leave `seen` empty after a power cut.
- A lost bucket with a sound anchor could not be replaced, and two damaged editions of the policy left no way on.
- A ledger node that was far behind the anchor, or could not use it, took the lead and stopped every root. One that had crashed was drawn back at once.
- A ledger node never rejoined after a day away from etcd, after its bucket lost a slot in a power cut, or when started late after `restore --no-data`.
- `restore --batch` ignored a spooled file's decimal mark, and `stream --stored` hung after a restore.
- The recipe's `mend` failed at a large gap in ids or a low limit of rows, and its files for `restore` were wrong unless the database was UTF8.
- `anchor found --lost` gave up early on a store that had kept only its policy, and filled nothing from a relay's disk beside ledger disks at genesis.
- A ledger node filled its disk while it caught up, or with deltas that were stored already, and its queue ran out of inodes. A full bucket took no shorter retention.
- One stray etcd member stopped a ledger node for good, and a compaction that etcd denied was not logged.
- A large batch never passed a thin line to the store, and a damaged block kept the store from being moved.
- Backups failed for a lost first edition, a snapshot that had been made up for, or an old damaged pack. A store that was emptied under a write could not be refilled.
- Proof servers stayed `joining` for a bad bit in the oldest headers or a lost manifest, and copies of one with a key range ran out of connections.
- `prove --all` failed for a past batch with many assets, and `stream` ended after another machine's `outcome`. The recipe's `follow` could not start while the store was away. It now passes `reconcile --unstored`.
- Frequent restarts kept the scrub from a span's end, and an auditor's own history stopped packing at a hole.
- A stalled renewal of a cloud role's keys failed every request, some of S3's passing errors counted as wrong settings, and etcd's password could not be given before etcd demanded it.
- `restore` handed the ledger to a survivor whose worker had an empty disk.
- After a refill and a restore, a proof server that joined held only 99 roots until the next batch.
- After a lost anchor, `restore` from an old copy of the cluster folder lowered `max-rows`.
- An emptied bucket beside a sound etcd could not be refilled from other machines, and an auditor that was enrolled while the store was away owed all history.
- On a slow store, `restore` read its own header for each of the witnesses' one after another.
- A restarted ledger node could wait for ever for its peers to give a delta that it had regained from the store.
- `restore` stalled on a survivor that needed a batch which only a block still had. A repeat refused an `--absent` that its first run had taken off the roster.
- One damaged batch that no block had yet stopped `anchor found --lost` and `upgrade --ahead`. One that a block has [still can](../docs/known-issues.md#backups-pins-and-recovery-fail).
- A submit whose connection died unnoticed in mid-body waited 10 s to be sent again. It now waits about 4 s.

## 19374bec

### Added

- [History in the store](../docs/design.md#history), for seven years: `retention`, `stored` in `status`, `check --store`, and the alerts `Store*` and `CosignaturesNotStored`.
- Any kept batch can be proved, on the public port too, and an auditor that was away skips none. With `--offline`, the exchange's commands read the store with no node running.
- `restore` needs no backup, and has `--drill` and `--no-data`. `backup` takes a second bucket, `--follow`, `--mend` and `--offline`, and has the alert `BackupOld`.
- [The anchor](../docs/design.md#the-anchor), in a folder, a bucket or [etcd](../docs/operator.md#the-anchor-in-etcd): `--store`, `--anchor`, `upgrade`, `anchor found` and the alert `AnchorFailing`.
- [Restarts in seconds](../docs/reference/nodes.md#how-a-node-starts), from a cache beside each segment, with `replica.store.cache_from_records` and the log line `the start is over`. A proof server catches up ahead of auditors.
- [Sites](../docs/operator.md#several-sites): `HOST@SITE` in `init --hosts`, `sites`, `--site` on `can-stop`, `move` and each `add`, a line for each in `status`, and the header `rootbook-round-trips`.
- [Disasters](../docs/runbook.md#disasters) has the commands for each loss. After a lost majority, `restore` alone puts the survivors back to work.
- [`max-rows`](../docs/operator.md#raise-the-most-rows-in-a-batch) raises a running ledger's most rows in a batch.
- [`statement`](../docs/exchange.md#statements) lists an account's changes over a period, and all three verifiers check it. `prove --all` proves every asset.
- [The page looks back](../docs/user.md#look-back): balances at a time, a chart and a list of the changes since, and statements to save and verify. `prove --url` takes `--at`.
- A link names up to two more proof servers, or each further `--url`, to which an open or saved page turns. In Rust that is `Issuer::link_among`.
- [Live totals](../docs/auditor.md#totals-and-reserves): `totals --follow`, `--reserves`, and the alerts `TotalOverReserves`, `TotalJumped` and `ReservesUnreadable`.
- [The support desk](../docs/exchange.md#the-support-desk): `desk/`, `desk add`, `desk remove` and `--desk`.
- Commands [find the trust file of a batch's time](../docs/user.md#check-an-old-receipt), and `trust` prints it. `verify` takes `-c`, and `--trust` a folder. `prover remove --stolen` voids that server's statements.
- For [crowds](../clients/README.md#serving-a-crowd), the page comes in gzip and checks on one connection, a CDN may keep it and cosigned roots, and copies of a proof server can run side by side. `bench cluster` has `--page`, `--linger`, `--distance-ms` and `--slow-users`.
- Compaction has threads of its own, and a streamed batch leaves less work for its close.
- `POST /v1/checks` gives a proof and its attested header in one call. In Rust it is `ProofServer::fetch_attested`.
- `auditor enrol --replaces NAME` ends one auditor, and starts another at the next batch.
- `earlier-trust/` keeps a trust file for the receipts from before a `retire` or a higher `--require`.
- `POST /v1/stopped`, `GET /v1/trust?retired=true`, `fence` and `now_ms` in a ticket, and `first_batch` in `enrol --json`.

### Fixed

With a bucket:

- Snapshots of disks or memory, an untrue `dismiss`, or an old ledger that outlived a `restore` could sign a batch number twice or forget a rejection.
- A restart waited for dead servers, for dead or emptied auditors, and for a ledger node that had never run.

With any store:

- History was lost to small disks, a want of inodes, a long pause, lost relays, the end of a pin, or a replacement that `can-stop` agreed to. Small disks also stopped batches, and unpinned batches piled up.
- With every server lost, `restore` refused an old backup and lost every pin. Run by root in another user's folder, it left data that the nodes could not open.
- One dead proof server kept all pins from ending, and an empty one could not start while a slow ledger was down. A batch past retention was refused for too few cosignatures.
- A proof server did not start on a full disk, nor any node with both `data/retention.*` files damaged. A lagging auditor with damage waited for its operator. `can-stop` counted a relay whose disk was full.
- A halted proof server could prove under the root that it halted on, or one from the other side of a fork.
- One bad sector made `can-stop` give up the last copy of up to 4,096 headers. It also refused two auditors whose histories had the same gap.
- A thief's receipt verified after `retire`, and in 0.3.0's verifier even after `retire --stolen`. Replacing an auditor let two histories verify.
- `restore` from a copy of the cluster folder that was made during a restore gave out the same keys again.
- A rounded or escaped account was credited as another. A slow clock dated batches early, and a mistyped id shut out all lower ones.
- A saved page called another ledger's receipt genuine if that ledger's trust file came with it.
- Idle browsers could fill a proof server's port, and one stale server behind a load balancer failed most checks. A stop cut a proxy's requests, `OPTIONS /readyz` passed any server, and requests that waited for auditors shut out others.
- The spool stopped for good after about 49 days. One that has stopped now goes on. The status page did not show why a spool had stopped.
- `stream` and `submit` gave up after an `outcome` and a restart of the ledger. In Rust, a batch behind an unknown one stayed unknown.
- The PostgreSQL recipe missed some migrations, stopped for harmless ones, and rolled one back behind `forget`. It refused every trade once a time zone's old name was gone.
- A ledger node whose files were copied could sync them in silence, past systemd's limit. A split one on slow disks never rejoined under load, and a small node took twice its `memory_mib`.
- `check` passed a log that was cut short, emptied files of headers or cosignatures, and an auditor's emptied `sums.N`, `blinders` or `owner`. After a kill, an open auditor could not state its newest totals offline.
- `certificates add --authority` warned that healthy servers were not reached.
- A routine change of an open auditor's key voided the totals that it had endorsed.
- The status page and `member_state` called auditors stale that kept up with a backlog.
- The PostgreSQL recipe's `follow` and `mend` ended with no message if no node answered in time.

## 2124f31e

### Changed

- A batch is reported saved some milliseconds later, since `exchange/seen` is synced first. [The journal](cost-of-the-fixes.md) has the times.
- A ledger node or worker syncs its newest files at each start, since a power cut soon after its folder was copied could lose saved batches.
- A one-node ledger syncs its log twice for each group of entries, so that damage to the last is not taken for a torn write.

### Fixed

[`journal/bugs/`](bugs/) has each bug, and [some are open](../docs/known-issues.md).

- Saved batches could be lost when disks were replaced in turn, when a halted old disk met newer ones, or through another ledger's secret or disk.
- Old disks could sign a batch number twice, though a server or `exchange/seen` held the first header, or after emptied disks had forgotten the auditors.
- An auditor that lost `data/accepted` could cosign a fork, and one in any language could join on a thief's batches. The TypeScript auditor never joined while its first relay was cut off from before a change of key. Empty disks could vouch for one from before the first batch.
- One header that every server had lost kept a new disk from copying others, and split ledger nodes did not fetch lost deltas from a relay. `pins` left out an ordered pin that was lost.
- Disks replaced in turn could lose old headers, or a split ledger's deltas. A split ledger on old disks never halted, and a request from before most nodes restarted could be sealed after it.
- CSV with two readings was guessed at, part of a `PUT` could be saved as the whole, and curl could exit 0 with nothing saved.
- The PostgreSQL recipe could skip trades. It now stops and says why, and `mend` gives a way on. A dump that raced with a migration could be empty, `pg_repack` stopped `follow`, and installing it could stall trades.
- A batch could be saved after it, or the one before it, was called rejected. Sound batches could be rejected, or given a false reason.
- A machine that `move` replaced still counted. A leaked key, revoked auditor or removed member could stay in force or come back.
- An old copy of the cluster folder could replace the signing key in force.
- Killed commands left `.tmp*` files in the cluster folder and the spool, which may hold keys or accounts. Delete those. Later runs remove new ones.
- `restore` dropped a surviving disk's pins, or its older deltas if it was killed, or what that disk lacked of a node's folder given as the backup. One disk from before a restore could stop the other nodes.
- `restore` could sign the wrong history or pass over a surviving disk, and `backup` could exit 0 with a copy that could not be restored. Both, `init` and `genesis` can be repeated after a kill.
- Deltas, pins and an auditor's own history could be lost to a passing disk error, a leap in time, or a replacement that `can-stop` agreed to. An ordered pin was lost with the proof servers' disks, and a new auditor's cosignatures with a late `trust.json`.
- Auditors could skip batches that a silent server or an unreadable file had, miss a fork or a relay's evidence, cosign what they had not replayed, stay on a slow relay, or fail to report a halt.
- `--at` and header times, above all behind a late spool file, could give the books of another moment. Several questions about the past were refused.
- After the loss of every pin, or a gap in the deltas, new batches could not be rebuilt until the next daily pin. Ledger nodes now order one, which `unpin` does not end.
- A disk that something else filled for seconds cost its archive. Deltas now make way after ten minutes, and the log says so.
- Silent ledger nodes held up an empty proof server, and questions about the past, for minutes. On a slow ledger, a proof server could not restart without them.
- An auditor's own history could be left with no base after a gap. Cosigning stopped until a cluster's first relay ran.
- A pin's lost slice kept its other slices from being copied, and their holder from being removed. A leader refused old ids whose sector no rewrite mended.
- A pipelined batch could get `after_rejected` behind a saved one, for another writer's rejection or an `outcome` of that id.
- A worker with a full disk took memory without end, and `unpin` freed nothing on a full disk.
- A joining proof server could pass over a wrong batch, and a damaged one said `ready`. Unfounded evidence could fill a disk.
- A proof server's fresh answers could go back a batch. One that restarted halted, ahead of its relays, or empty with the ledger down proved nothing, a distant one said `stale`, and cut segments could crash one.
- One auditor could delay every receipt, one address could fill a proof server, and stalled uploads held up every writer. A thief's header halted followers after `retire --stolen`.
- Rows that took over 20 s to arrive were sent again, without end.
- A slow link, a kill, a power cut or a removed `saved/` could stop the spool, and a paused submitter blocked `spool add`. A replaced batch could be saved with its old rows. `stream` lost lines to a slow reader.
- A node could not join with an unreadable `accepted`, a clock before 1975, or a host name that has only IPv6 addresses. Slow readers were cut off.
- Deleting most entries, or listing many assets, took a node far past `memory_mib`. The systemd units gave up after ten failures.
- The Python auditor never joined if a slice took over 30 s to load. The TypeScript auditor did not log why it could not post to a relay.
- A power cut could undo the end of `certificates use`. `can-stop` refused every ledger node once two lacked the signing key.
- A silent gateway held up a change of certificates, and an HTTPS server on a node's port its `move` before the first start.
- `can-stop` and `ledger remove` failed over long links. Python's client ignored `addresses.toml`, sent batches to a retired key, and gave up on a far ledger's ticket.
- `--out` could replace the file on standard input or output, and a message about a faulty row could name an account.
- The user's page could call another ledger's receipt genuine, show one account for another's link, or leave out its warning. The status page could be green with batches stopped.
- Slow links, a dead name server, a distant relay, two low disks, a passing read error or one crash just after a start could stop roots. Long pipelines could hang, and `pin` gave up after one slow answer.

## dcf91ee

### Added

- The ledger takes rows as they happen, through `rootbook stream`, both libraries and `POST /v1/batches`. `PUT /v1/batches/ID` takes a file from curl.
- `--closed-at` states when a batch closed.
- `prove --at` and `--id` give a receipt at any batch that can be rebuilt, with no pin.
- An open auditor states its newest totals with `--offline`, and with `history_days` answers about the past from its own disk.
- With `--data`, a node runs from a read-only folder.
- There is a tested recipe for going live from PostgreSQL and recording margin debt.
- `ledger add|remove` and `relay add|remove` change the members under load, and a new roster spreads by itself.
- A ledger node can be split over workers by key range.
- The monitor, the backup and the web tier each have a key that can do only their job. An auditor can change its key and keep its name.
- The user's page has "Check again", and the status page shows a rejection that has stopped the exchange.

### Changed

- Roots, failover and cosigning are [faster](../docs/performance.md). Ledger nodes may be 400 ms apart.
- A proof server takes about 30% less CPU at 20,000 proofs a second, but answers about 10% fewer flat out.
- The engine takes more memory for a deeper tree where it has the room: 21 GB at 300 million entries in 64 GiB.
- Ledger nodes and relays copy missing history from each other, and auditors cosign again what a relay lacks.
- A node whose `data/` is removed exits.
- `status` calls a node `stale` when it is over four batches behind. A joining ledger node now waits for others "to say how far the log reaches", not "to answer the roll call".
- `demo`, `bench`, `torture` and `conform` are typed as before, but run a second program, `rootbook-tools`, which is installed beside `rootbook`. Nodes do not need it.
- The public port accepts TLS 1.2.
- On a members' port, an unknown route always gets 404, and a caller without the right always gets 403.

### Fixed

- With most ledger disks put back, there were several ways to sign two headers for one batch.
- `restore` could apply a rejected batch, pass over a later header, accept a wrong secret, or fail on a mounted `data/`.
- `submit` could call a saved id rejected, and a spool or pipeline could save batches after one that had failed.
- Batches were still `saved` after `data/` was removed under the nodes.
- Deltas, cosignatures and pins could be lost when machines were replaced in turn, or when clocks jumped.
- After a backlog, `--at` and the daily pins gave books that lacked it.
- `backup` and other commands could take an old batch for the newest.
- A follower could stick before a delta that its only source lacked, and `rebuild` and `totals` could fail on a gap in the archive.
- A proof server that was short of memory refused some of the latest 100 roots.
- A stolen key could still be believed after `retire --stolen`, and an old `trust.json` could undo a revocation.
- A half-written file was submitted as it stood, and an invisible character could credit another account.
- Verifiers accepted some malformed trust files and receipts. The page showed "no balance" for a damaged link, and judged only the last of several receipts.
- Unread output, idle connections, a bad sector, many assets or a lack of inodes could stop a node.
