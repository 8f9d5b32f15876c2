# What differs between the releases

[The changelog](../CHANGELOG.md#upgrading) has the steps of an upgrade, and the differences that need action. This is the full list of new refusals, costs and formats, for holding scripts and clients against. Start at your release and read on. Where two sections differ, the later one holds.

## After 0.3.0

### Operators

- With fewer than two proof servers for some key range, ledger nodes keep two to four daily pins, at 52 bytes an entry each. Size their disks, or add a server.
- Remove dead proof servers from the roster. Until then no pin ends, and an old batch gets 503 in place of 410.
- Remove `routing.calls_at_once` from `node.toml`. Remove any election times under `[settings.consensus]` too, since they have new meanings. `ahead_bytes` does nothing.
- Let relays reach each other: only the first four read the ledger nodes.
- Every change of members now needs `exchange/ca-key.pem`, which signs rosters. Move addresses that you edited in a `roster.toml` to `addresses.toml`.
- After most ledger nodes restart, batches wait for over a third of the auditors. Start them, or run `rootbook dismiss`.
- Scripts that run `restore` must give `--last-saved-id`, name auditors that lost their disks in `--absent`, and give `--accept-damaged-log` for any damaged log.
- Wait for `can-stop`, and not only for `ready`, before replacing a machine. It now says no for a ledger node or relay that is already down.
- An auditor that changed its key under a new name counts twice. Run `auditor revoke --name OLD --same-as NEW`, and publish `trust.json`.
- Each ledger node has a child process, `keep-memory`, with the same command line and memory. Leave it out when you count either.
- If you copy the program by hand, copy `rootbook-tools` to the same folder wherever you run `demo`, `bench`, `torture` or `conform`.
- Crates were renamed, and log targets with them. In `--log` filters, `rootbook_consensus` is now `rootbook_raft`, `_wire` is `_rpc`, `_host` is `_io`, `_lanes` is `_hash`, `_cluster` and `_monitor` are `_admin`, and `_auditor` and `_prover` are `_follower`.
- Print the alert rules again. `batch_publish_seconds` now counts from a batch's close, and `chunks_tagged_early_total` is gone.
- With over 256 assets, relays cannot go back to 0.3.0 either.
- Raise `ulimit -Hn` if it is under 4,096 and members hold over a third of it in connections.
- A path such as `s3://bucket/x` is refused. To reach a local folder that 0.3.0 made from one, write `./` before its name.

### The exchange

- The exchange's clock now dates the headers, so set it.
- An id may go at most halfway from the last saved id to 2^64 − 1, or it is rejected as `id_too_high`, a code that the Rust client of 0.3.0 cannot parse. That client calls the outcome unknown, so upgrade it.
- `submit`, `spool drain` and `spool follow` exit with 2, not 1, for a file or folder that cannot be read. So does an interrupted `drain`.
- Close a file before a command reads it. Quote accounts in CSV that are `\N` or have invisible characters.
- A link now ends in its key, and has a `check` of its assets. Old links work.
- A submit that overlaps one whose outcome is unknown can now be unknown too. Send both again.
- [Your own client](../clients/README.md) should send the close time in `rootbook-time`, and `rootbook-after-rows` if it pipelines. It must end its submits at a restore, lock `exchange/seen` if it shares that file, and issue keys from `issuer/` after `split-keys`.
- In Python, catch `OSError`, not `Refused`, for a faulty roster or `seen`.
- In Rust, `rootbook-exchange` keeps the API that its guide showed. To reconcile, depend on `rootbook-admin` and call `Cluster::reconcile` in place of `Exchange::reconcile`; the `reconcile` module moved there too. `Drain::cluster` is now a `rootbook_client::folder::ClusterFolder`, not a path. The other crates were renamed and rearranged, as [the design page](../docs/design.md#layout) shows.

### Auditors, regulators and verifiers

- `totals`, `rebuild`, `pin` and `reconcile` need most ledger nodes to confirm the newest batch, so name a batch while those are down.
- The Python and TypeScript auditors write a longer header file. To go back, cut it to its first 361 bytes.
- A trust file that lists a ledger key twice is refused. Keep the stricter line.
- Your own verifier must let no cosignature confirm the handover of a key whose `certifies` is false.
- `rebuild --out` writes `'` before an asset that starts with `-`.

## After `dcf91ee`

### Operators

- A new ledger, or one whose nodes have mostly restarted, takes no batch until every relay and proof server in the roster has answered. Start them, or run `rootbook dismiss`, which is refused while another server is ahead of the ledger nodes.
- Ledger nodes whose disks were put back to before a rejection take no batch while a relay remembers it. Run `restore`.
- Changes of members or certificates, and `signing-key retire`, exit 1 unless most ledger nodes answer and take the new roster. Run them again once they do. `move` of a ledger node needs only one server, and members can still be added and moved while nothing runs after `init` or `restore`.
- `signing-key retire` needs `exchange/ca-key.pem`, and each repeat with `--stolen` withdraws the certificates issued since the last. `signing-key add` needs most ledger nodes. It is refused while the last change awaits `retire`, or from a folder that lacks one of their keys.
- From the next change on, the roster carries the trust file, and commands refuse a `trust.json` that would undo any of it, or that differs in its demands or groups. After an edit by hand, do as the refusal says.
- A server exits once the roster lists another key for it. A split ledger node exits once the roster drops one of its workers, as after `ledger unsplit`: start it again.
- `auditor revoke --key` without `--last-batch` is refused until the auditor's other key has cosigned the newest batch.
- `can-stop` refuses for a node that alone holds promised deltas or pins, and for an auditor whose own history reaches furthest back. A relay of 0.3.0 counts as a copy only if it gives the old batches.
- `can-stop` may refuse for an open auditor of an earlier release, which does not say what history it keeps. Upgrade the relays first, then restart it anyway, with its `data/`.
- `restore` needs `--last-saved-root` beside `--last-saved-id`, and a ledger node whose address is silent must be off and named in `--absent`. Copy `exchange/seen*` in, and empty each machine's `data/` before copying a restored folder out.
- A ledger node is `joining` until it has copied every header, and the deltas that it restarts from. It takes part meanwhile.
- A ledger node without the signing key in force is `stale`: copy the keys to it from another, and restart it. `restore` refuses to end before the last batch of a retired key.
- For ten minutes, a feed server answers 503, not 410, for an old batch that a silent ledger node or an unreadable file may hold. After `retire --stolen`, a relay that may hold a thief's batches serves no header.
- The systemd units restart without limit, also after a plain `kill`. Use `systemctl stop`, and disable a removed node's unit. A follower with a full disk waits for room once its changes fill `memory_mib`.
- Each `backup` ends with the check of `--verify`, so it takes longer.
- A node does not start with another ledger's secret, archive or pins, or if neither `data/retention.toml` nor `data/retention.copy` can be read and parsed, and `node.toml` gives a note of another length. In that case check the retention in `node.toml`, and remove both.
- `unpin` keeps a pin for as long as its deltas are set to last (eight days by default) if later batches may have no other base, and says so. Only upgraded nodes keep it, so upgrade the proof servers first. It is refused while no relay or ledger node answers.
- Ledger nodes keep each pin that `rootbook pin` ordered, at 52 bytes an entry, and copy the standing ones after the upgrade. One that lacks the room raises `PinsFailing`.
- New and moved nodes on named hosts listen on `[::]`, which is every address of both families. See that the firewall covers IPv6.
- After an upgrade from 0.3.0 or a restore, deltas may outlast `keep_ms` by up to two periods. The limits on size still apply.
- A node refuses `replica.store.retained_versions` under 100, except on an auditor, and `board.keep_batches` under 200.
- `check` exits 1 for a node that lacks segments, deltas, its log, `accepted` or part of a pin, or whose `totals` is damaged. A gap among a relay's deltas counts too.
- `explain` gives no verdict on evidence whose parts do not match what the ledger signed, since the file may be damaged. It still exits 1. Feed servers add `.damaged` to the name of a copy that lacks the digest in it, and fetch another. Until then `check` names it.
- After `retire --stolen`, submit a batch. Until a relay has one under the new key, nobody takes the stolen key's headers from it.
- Followers sync a second file, `data/accepted.spare`, for each batch.
- The status page is amber while the newest root is over 10 s old.

### The exchange

- These CSV files are refused, with their line and cause:
  - amounts such as `1.250` between tabs or bars, with nothing to settle the mark (give `--decimal-mark`), and a database's backslash escapes in an unquoted account there;
  - an unquoted `1,000` or `1,5E-8` where rows leave out their last cells, and quotes that join rows (quote the asset too, if the row is meant so);
  - a header that runs on into its rows, or whose title just above looks like a faulty row;
  - a last row that lacks both cells and its line break, and an unquoted asset that ends in a full stop.
- `--accounts` refuses a CSV list from `reconcile`, `key` or `link` that marks an account with `'`. Use `--format jsonl`.
- A batch is `unknown` until its header is in `exchange/seen`, so keep the folder `exchange/` writable. Names of the form `seen.NUMBER` are Rootbook's, and `exchange/sent` may be deleted.
- `submit` of a faulty file is `unknown`, not `rejected`, while the ledger is out of reach.
- `PUT` refuses `Content-Range`, and JSON Lines with neither a length nor `?rows=`. After `fenced`, use the ticket of the newest 422. For 30 s after a call with a ticket is `fenced`, others that would be get 504.
- After a `restore`, a `PUT` with no ticket or an earlier one is `fenced`. Add the `ticket=` of the first such answer to every later call.
- A ledger node passes a `PUT` on to the leader, and no longer answers 307. While an older release leads, send it to the leader, since an upgraded node gives 503.
- CSV that curl sends with a `Content-Type` must end in a line break. A chunked body gets 10 s, and 1 s for each MB that has come, so have a slow producer write a file first.
- `stream` exits only once its lines are read. With `--json`, input that ends inside a batch, or has a row outside one, prints `{"error": ...}`. `stream` and `spool drain` no longer exit 1 for output that cannot be written.
- [Your own client](../clients/README.md) should read `seen` before each call, heed `fence_may_be_older`, and send a `ticket` with `outcome`.
- Python's client refuses a ledger node whose key is not in its roster, or in a later signed one. Copy `roster.toml` to `exchange/` after `certificates retire`.
- In Rust, `submit_since` and `open_batch_since` give `Unknown` if `began` is before the `Exchange` was opened.
- The PostgreSQL recipe refuses a row that the ledger cannot hold, and a transaction with more entries than `max_rows` in `rootbook.settings`. It stops when `balances`, its columns or its partitions are swapped, or anything that `entries` uses is defined again, and forced row security needs a role with `bypassrls`. `rootbook.books` refuses a batch from before such a change.

### Auditors, regulators and users

- The Python and TypeScript auditors refuse a relay whose key is not in the latest signed roster. They fetch that by themselves, but not from a relay of 0.3.0: then copy each new `roster.toml` beside `ca.pem`.
- `totals -c DIR --out FILE` always needs `--reveal-balances`, since two such statements can show one account's change. Publish an open auditor's statement instead.
- `--at` exits 2 until a batch has closed at or after that time. On an idle ledger, use `--batch` or `--id`.
- An auditor keeps twelve days of headers, so allow up to 722 MiB more disk. It needs a restart to take up a new `key.pem`.
- An auditor halts on a `data/` that another member has run, so give it an empty one. It also halts on a halted relay's evidence: once that is settled, move the relays' evidence away first.
- To end an auditor's own history, state `history_days = 0`. Removing the line changes nothing.
- `rebuild` writes `'` before any asset that a spreadsheet might change, such as `1E5`.
- The Python and TypeScript auditors rewrite their header file in a form that earlier releases cannot read, and refuse a data folder that another key has audited in.
- The Python and TypeScript verifiers and the page read only UTF-8.
- In the page, only "Choose your own trust file" makes a trust file your own.

## After `2124f31e`

### Operators

- The retention becomes seven years, or a server's longer `archive.keep_ms` or `pins.keep_ms`. **A store in a folder then fills its disk**, at 130 GB a day under full load, unless you lower it with `rootbook retention --keep`.
- Every pin keeps its remaining time. No daily pins are made, since every kept batch is provable. `pin` and `unpin` need a ledger node and the store.
- Leave 72 GB free on each ledger node for batches that wait for the store, or lower `max_unstored_bytes`. Past it, batches get 503.
- **Leave [more disk](../docs/performance.md#sizing) for restart caches** on each ledger node, worker, proof server and auditor: up to two fifths of its segments. A node that lacks it starts as slowly as before.
- Compaction's cycle is twice as long, and on auditors three times. Nodes write less, but hold more changes in memory, and a new one replays more batches. A `fold_cycle_batches` in `node.toml` still applies: 600, or 467 on an auditor, gives the old cycle.
- **The public port lists every asset's name** to anyone, so book a secret asset under a code name. Whoever has a receipt can also list that entry's changes there.
- **The page sends its own origin's cookies** with each request. Serve it from an origin that has none.
- **An open auditor's metrics show each asset's total** to whoever reaches its `monitor.listen`. It also writes `data/totals.log`, of up to 32 MiB.
- `[settings.pins]`, `archive.keep_ms`, `archive.leave_free_bytes` and `archive.backfill_bytes_per_s` are gone, and a node that has one does not start. `archive.keep_bytes` now sizes a cache, of 4 GiB. `upgrade` removes them, and a larger `keep_bytes`. Remove them from your own templates too.
- A backup is a copy of the store, and **grows as that does**, so check the room at `/var/backups/rootbook`. The next run leaves the old `data/` there for you to remove. Earlier releases cannot read a new backup. A run reads back only what its newest root rests on, so schedule `--verify` too.
- The alert `PinsFailing` is gone, with the metrics of pins. So are the members' routes `POST /v1/pins`, `/v1/backfill`, `/v1/inventory`, `/v1/deltas/N` and `/v1/cosignature-groups/N`. `GET /v1/deltas` lists only the cache.
- With `--json`, `pins` lacks `silent`, a pin lacks `copies` and `bytes`, and `unpin` lacks `base_until_ms`. `newest` is the store's newest batch. Stop reading those fields.
- `can-stop` no longer asks about an auditor's own history. Keep that disk if you need it.
- Roots wait while the anchor is away, and each takes one write to it longer.
- `init --hosts` needs a bucket in `--store` to spread the servers. With a folder, none can be added on another machine, or moved to one. No auditor may be named `store`, and no new one `desk`.
- Under systemd, ledger nodes read `/etc/rootbook/store.env`, and a store that is a folder belongs at `/var/lib/rootbook/store`.
- `restore` needs the anchor, and makes new keys in every run that makes new nodes. On one stopped machine it no longer asks for `--absent` for an emptied follower, if [`exchange/seen` vouches for the store](../docs/guarantees.md#when-the-anchor-goes-back-too). **So keep `seen` off a folder store's volume:** after a snapshot of both is put back, `restore` can fork where `2124f31e` asked first.
- With most ledger nodes silent, `restore` no longer refuses beside the rest. It [goes on with them](../docs/runbook.md#most-ledger-nodes), and **removes the silent ones for good**.
- `retention --keep` needs `--drop-older` if kept batches would go at once. After a shorter retention, a backup removes nothing until `backup --drop-older` has run once. It keeps a batch that was unpinned past the retention until then too, and `restore` pins that again.
- `backup`, `restore` and `anchor found` print warnings on standard error.
- `auditor revoke` and `enrol --replaces` leave what the key signed valid under `earlier-trust/`. After a leak, add `--stolen`. `--last-batch` means that too, unless you add `--not-stolen`. A key that an earlier release revoked counts as stolen.
- `memory_mib` counts the whole process. Under 4,096 the tree gets up to 512 MiB less, and under 1,024 it gets half. Raise a setting that you had lowered to leave room.
- `limits.idle_timeout_ms` of the public port is 1,000,000 by default. A proof server takes up to 3.5 s to stop, and answers `OPTIONS` with 503 while it is not ready.
- An overloaded proof server that ends TLS itself closes excess connections before their handshake, and counts each as a 503. `prove` and the Rust client try again, and so must a client of your own.
- `large_requests_at_once` counts by size, and 1,000 tags take a whole place. `rounds.busy_per_s` is 250 by default, so a busy server's proofs wait up to 3 ms longer.
- The lead [moves by itself](../docs/operator.md#several-sites) to where roots come soonest, and followers prefer a near source. To keep the lead from being drawn to a node, raise its `election_min_ms`.
- `bench cluster --whole-checks` makes one call. Add `--two-calls` for the old way, or against older servers.

### The exchange

- Keep each batch's rows until `stored_id` has reached its id. `status --json`, `stream --stored` and the Rust library give it, and the spool and the PostgreSQL recipe go by it.
- `exchange/seen` is overwritten in place, and `exchange/.seen.last` mends one that a power cut has torn. Copy both from a machine that crashed. Earlier clients call a torn `seen` damaged, so upgrade all that share the folder.
- `rebuild`, `totals` and `reconcile` wait up to 15 s for their batch to be stored, and fail while the store is away. `rebuild --out` needs room in `TMPDIR` for eight slices, at 80 bytes an entry.
- CSV is refused if an unquoted account looks rounded by a spreadsheet (`1.745E+018`), is a spreadsheet's error (`#N/A`), or has a doubled or final backslash. Quote one that is exact.
- A batch that states no close time is not sent while the submitter's clock is over 5 s behind the ledger's. It is `unknown`. `spool follow` and `stream` wait until the clocks agree, and correct the times of batches that closed meanwhile. In Rust, `SubmitterSettings` has the new field `waits_for_clocks`, and `spool::Stop` the new case `SlowClock`.
- `submit` and `spool add` need `--jump` for an id that is over a million above the last and over five times it, unless the last is 0 or the id is at least 10^9.
- A spool moves all but its newest 10,000 or more saved batches to subfolders such as `saved/1-10000/`. A job that empties or copies `saved/` must include those.
- `spool add --replace` keeps the id that the batch follows, unless you give `--after`. It refuses a file whose amounts depend on the old one's decimal mark.
- In PostgreSQL, `rootbook.books` refuses `repeatable read` and `serializable`. If one is your default, take the recipe's new steps 3 and 5, and its new `mend`. Call `rootbook.forget` outside a transaction. Restoring a dump of the database needs a superuser.
- In Rust, `Cluster::enrol` is async, and takes a `Newcomer`. `Cluster::reconcile` also takes the `Way` to the store.

### Auditors, regulators and users

- After `signing-key retire`, the published `trust.json` and `GET /v1/trust` lack the old key. Receipts up to the handover verify only with the file of their day, or with `earlier-trust/up-to-batch-N.json`. So do endorsed statements of totals, though earlier verifiers need the file of their day. The group names `ends-with-this-file` and `retired-not-stolen` are reserved.
- A link from before `split-keys` then proves no absence under a user's own copy of the published file. Issue it again.
- An open auditor with `history_days` moves its history to `data/history` at its first start, and needs room for a second copy. It cosigns nothing meanwhile, so upgrade such auditors one at a time. What it cannot move stays in `data/old-history`. A full disk no longer drops any of it. Upgrade the relays before an auditor first sets `history_days`.
- On the public port, 410 means that the retention has ended, and a store that cannot be read gives 503, also for `GET /v1/pins`. One server gives only about 70 proofs a second of old batches, which is far fewer than of a daily pin. Ask about at most 256 tags at once there, unless the batch is pinned.
- `GET /v1/cosignatures/N` gives 410 past the retention, where it gave an empty list. It, `/v1/evidence` and `/v1/uncosigned` can give 503 while the store is silent. Reports lack the optional `history_from`, `unbroken_from` and `earlier_runs`.
- A new auditor counts only for batches after every revoked auditor's last.
- Earlier verifiers cannot read an account's statement. Links from earlier releases name no second proof server.

## After `19374bec`

### What now refuses

| Command | Refuses | What to do |
|---|---|---|
| `restore`, with a folder | An emptied follower, whatever `exchange/seen` says | Add the `--absent` that it prints. |
| `restore`, with a folder or a new anchor | A follower with no header; an emptied proof server or auditor that has not been level with the ledger since; a running auditor that cannot say whether its disk is new, as when it or its relay is of an earlier release, 0.3.0 included | Add the `--absent` that it prints. |
| `restore`, with a folder or a new anchor | A ledger node on another machine that refuses connections | See that it is stopped, and name it with `--absent`. |
| `restore` with survivors | If the store has batches that the anchor lacks, or a majority answers through the anchor | Give up that anchor as it says, or mend the cut. |
| `restore` with survivors | A survivor that is behind the retention or has no `data/archive`, on which it stalled | Stop every ledger node, and run it again. |
| `restore` with survivors | While the store is away, even with the anchor in etcd | Check the last saved id, and add `--absent store`. |
| `restore` and its drill, from an old copy of `c` | A trust file that is older than the store's roster | Use the newest copy. |
| `PUT /v1/batches/ID?after=any`, with a folder anchor | An id that skips any, as after a rejection, unless the call has `rootbook-seen` | Send the last id that you were told is saved in `after`. |
| The PostgreSQL recipe | An unlogged table; a `delete` or `truncate` of changes that a batch may need | Use `set logged`, and `rootbook.forget`. |
| `PUT /v1/batches/ID` | `rootbook-after-rows`, which it ignored | Leave it out, or use `POST /v1/submit`. |
| `check --store` | To exit 0 while the store lacks the anchor's newest batch, as for a ledger that stopped before it had stored all. It exits 2 | Run the ledger nodes, and check again. |
| `move` of a ledger node | Unless half of the ledger nodes take it, or the anchor shows that none has started | Add `--gone` if the old machine is off for good. |
| `anchor found` | To move an anchor that lacks a stored batch, or has over 10,000 unstored ones with no ledger disk at hand | Replace the first. For the second, let them be stored, or restore first. |
| `anchor found` | An old anchor that cannot be closed, or a silent one that has succeeded it | Add the `--lost --gone` that it prints. |
| `anchor found --store` | A place that holds a backup | Name an empty one. |
| `backup` | To exit 0 while it owes a damaged object, or with `--offline` on a store that the ledger has left | Mend the object, or copy out `store.toml`. |
| A cold start | If the store has a later batch, or under a new anchor is silent | Bring back newer disks or restore. For a store that is gone, `dismiss store`. |
| A cold start, with a folder anchor | While auditors that could have made a receipt are still catching up on new disks, or a relay or proof server has lost its disk while the ledger was stopped | Check the last saved id, and `dismiss` them. |
| A start, with a folder anchor | If the ledger has run, and the folder was then copied or moved to another file system | [Check that it is the latest](../docs/runbook.md#the-power), and `dismiss anchor`. |
| `can-stop` | To count on a proof server with an old trust file, or to let a silent relay go while a kept batch lacks cosignatures | Copy the file out, or start the relay. |
| `retention --keep` | If batches would go within two hours, also in a new ledger of over 100 batches | Add `--drop-older`. |
| `pin`, `retention` | If another command has changed the same thing meanwhile, or the anchor or most ledger nodes are away. `unpin` needs the anchor too | Repeat it, though it may have taken effect. |
| `signing-key retire` | Until a batch follows the handover | Submit two batches after `use`. They may be empty. |
| `signing-key retire --stolen` | In a folder of 0.3.0, for a key that was retired earlier. It also exits 1 if the store cannot be read | Run `split-keys` first, or run it again. |
| `auditor enrol` | To raise the demand while most ledger nodes are away; a group named `counted-F-to-N-toward-R` or `needed-from-batch-N` | Start them, or choose another name. |
| `auditor enrol` | To raise the demand if too few auditors count for the newest batch; a `--part-of` in another form than its auditor's | Submit a batch, which may be empty, or match its `--open`. |
| `auditor revoke`, `enrol --replaces` | `--last-batch` alone, for an open auditor | Add `--stolen` for the old meaning, or `--not-stolen`. |
| The same | To end an auditor that is behind, if its missed batches could then get no receipt, or an earlier revocation counted on it | Let it catch up, or add the `--last-batch` that it prints. |
| `prove`, `statement`, `totals --out` | A batch that a stolen key signed | Give `earlier-trust/up-to-batch-N.json` in `--trust`, or for a statement across the handover in `--opening-trust`. |
| `totals --follow` | To run on once its keys have been refused for 15 s | Copy the new ones in. |
| A statement up to now | While the newest batch cannot be stored | Name its end, or ask again. |
| `POST /v1/changes` with no end | While the proof server is stale, as with most ledger nodes away | The same. |
| Any that reads CSV | An amount that looks rounded by a spreadsheet, such as `1.23457E+11`, even an exact `2E+10` or `1.23E+8` | Write every digit. |
| Any that reads CSV | A value under a nameless column, if the amount may have spilt into the next | Name that column, or drop it. |
| `statement --accounts`, `link --accounts` | An `index.csv` or CSV statement that marks an account with `'` | List the accounts as they are. |
| Any that opens a bucket | `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` with an endpoint that is not the bucket's own host | Unset it. |
| The page | A dropped trust file that the user has not confirmed; a link that ends in `&`, in a field without `=`, or in an offset without minutes | Confirm it, or mend the link. |

### What costs more

The journal has [the times of roots and proofs](runs/cost-of-the-correctness-fixes.md), before and after.

- **With a bucket or etcd, each proof at the newest root waits for a round trip to the anchor,** and says `stale` while that is away or [slow](../docs/known-issues.md#wrong-answers). With a folder it says so after 10 s.
- Each ledger node makes about four more reads of the anchor every 2 s. With a bucket or etcd it also makes two at a time without a pause under load, and at idle once a second for each proof server.
- **On MinIO, each root's write to the anchor takes three round trips for one,** and two syncs. It does so without the right to tag too, and [a slow MinIO](../docs/known-issues.md#limits) costs more still.
- Nothing expires while most ledger nodes are away, or once one of three has restarted while another is down. The store [holds room back](../docs/reference.md#the-store) in `recent/reserve/`.
- A leader whose disk is nearly full takes no batch until it has compacted.
- A submit whose line stalls for over 4 s is sent again. With a stall of 6 s in every 100 kB, one took 68 s for 48.
- `restore` waits 11 s, unless each old ledger node is stopped on the machine that runs it, or named with `--absent`.
- `restore` with survivors takes 7 s more if half of the ledger nodes may be running. With a backup, it makes a request to the store for each 64,000 batches, each large block and each snapshot.
- **`restore BACKUP` ends only once it has read the whole store.** A script should start the nodes when it prints, and not when it exits.
- A proof server's stop takes up to 5 s longer, and its disk up to 320 MiB more, to keep its latest batches for a restore.
- A move of the store onto a place that has history reads the whole copy back, and `backup --offline` waits up to 2 s for ledger nodes.
- A cold start asks the store, and waits 3 s for a silent one, or with a bucket or etcd for a server with a new disk. A ledger node's start also syncs a folder store, or with over 100,000 files its whole file system.
- An etcd that was restored, has lost most of its members, denies `Status`, or has not yet run under this release no longer stands in for witnesses: a cold start waits for them, and `restore` asks for `--absent`. Until the next batch, nor may the anchor of an `anchor found` that was killed and repeated.
- A backup that has seen an `unpin`, a shorter `pin` or a shorter retention needs `--drop-older`, even if that retention was set back. Until then a drill reads all that it spares.
- While the store is away, a ledger node with a new disk is `joining` until it has copied the whole queue. Each ledger node lists the store's rosters and trust files every 30 s.
- `status` takes 1.5 s longer while an auditor is behind, and `can-stop` has each ledger node try a write beside the anchor.
- `spool --delete` keeps each file in `saved/until-stored/` until it is stored, and the recipe's `mend` waits for the store.
- While the store is away, an auditor that would otherwise skip a batch waits, as may an empty one, and an expired batch gets 503 and not 410.
- An auditor that outstayed the retention replays all that is kept. So does [one that has cosigned nothing](../docs/auditor.md#joining) in its form and range, if it is a founder, or was enrolled by an earlier release or while the ledger was down. Any other begins at its enrolment, at the first batch without a receipt, or where it left off. One that has joined may [go back](../docs/auditor.md#going-back), with more memory and disk. An open one replays a backlog no faster than it sums its totals.
- An auditor that needs a lost or damaged object cosigns nothing until that is put back, or you set the new [`auditors_may_skip`](../docs/runbook.md#an-object-in-the-store).
- A higher demand stops receipts that fall short of it at the command, and no longer when `trust.json` is copied out.
- Once a save takes 50 ms, the TypeScript auditor saves a backlog together, so a cosignature may wait for one more.
- An auditor's own history waits once its disk has only 512 MiB and two segments free.
- Each feed server reads its newest cosignatures back from the store every ten seconds. Large transfers notice a silent bucket later.
- `signing-key retire --stolen` voids the statements of every former key of a proof server or the desk.

### Formats

A moved anchor's first slot may have the field `carried`, a start's marker `calls_for_leader`, and a slot before a handover `due_key_before`. On MinIO each slot has the tag `rootbook=synced`. Earlier releases refuse an anchor that this one founds in a bucket with versions. `trust.json` may have groups `counted-F-to-N-toward-R` and `needed-from-batch-N`, which verifiers need not know. Rosters name the former keys of proof servers and the desk in comments. An auditor's own history has an empty file `BEGINS-AT-N`.
An open auditor's `blinders` gains a checksum, a relay has `data/newest-fence`, and an anchor in etcd has the keys `members`, `other-entries` and `trial`. Other anchors may have `births` or `origins/`, and a closed one `successor-N`. A backup has the notes `swept/` and `owed/`, and new names under `unpinned/`, which earlier releases pass over. A store that was moved has `left/`, and one that was refilled may have `upgrade/lost-pins/`.
A ledger node has `data/promised` and its `.spare`, `data/papers/`, `data/stored-earlier`, `data/scrub-place` and `data/witness-NAME-KEY`, and when short of inodes `data/archive/N.batches`, which earlier releases ignore. A follower has `data/oldest-table`, a proof server `data/last-batches/`, an auditor that goes back `data/earlier/`, and a new proof server or auditor `data/unconfirmed`. An auditor's report may have `is_unconfirmed`, and a store `forever/max-rows/`. `raft/ends` and `sums.*` have a new version, and a folder store may have `ROOTBOOK-RESERVE-INODES/`. `spool add` writes a steady clock's reading in each checksum file.
