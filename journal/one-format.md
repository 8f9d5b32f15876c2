# One new format for the log, the checkpoint, the anchor and the store

## The problem

Six changes each need something new in what a ledger stores: the slot beside the seal, the control record, pins as commands, limits, a connector's offsets, and the early write.
With a version each, an operator would face six upgrades, and the tests every pair of them.

The layouts were never the obstacle. Entries, checkpoints and slots are JSON, and a reader passes over a field that it does not know. That is the danger: a node of `76499c28` would pass over a limit and
seal another result, or copy a slot into the next without its note, or cancel a close whose slot is already on its way. So the new versions exist to stop old programs, and all else is optional fields.

## What was chosen

| What | Version | `76499c28` then |
|---|---|---|
| Log entry | 4 | Halts as it reads the entry. A leader reads its log up to its own first entry before it seals or cancels, so it does neither. |
| Checkpoint | 3 | Halts. This covers a node that is sent a checkpoint in place of the entries. |
| Slot | 2 | Refuses it, in a start's marker, `restore` and `anchor found` alike. |
| A batch's object | The same, with an optional trailer | Reads it by ranges, as ever. |

Older versions are read as they are, so nothing is migrated. Headers, deltas, proofs and receipts keep their bytes.

**The upgrade step** is to restart the ledger nodes one at a time, with the leader last. Only a leader writes entries, so the format changes when the lead passes to a new node, and by then most are new.
If the lead passes sooner, the old nodes halt, and roots wait until most have been restarted. Nothing is lost. There is no way back to the old program.

Both were run once by hand, on three nodes of `76499c28`, with that release's `submit` in a loop. With the leader last, all 57 batches were saved, no node halted, and the slowest command took 120 ms on a busy machine.
With the first new node made to lead, both old ones halted, and one batch waited the 5.8 s until a second node was new. All 39 were saved. No test repeats this, since the tests build only 0.3.0.

A switch in the log would have spared that wait: new nodes write the old format until a command raises it. It lost because every change above would keep its old path alive behind that switch, for programs that nobody should run for longer than an upgrade.

**Until it is released,** the format gains fields with `#[serde(default)]` and no further version. A result's link hashes a new field only when it is present, so old logs give their old links.

| Need | Entry | Checkpoint | Slot | Store |
|---|---|---|---|---|
| A note (built) | `Close.note` | `last_note` | `Anchored.note`, `note_before`, `carried_notes` | The trailer |
| The slot beside the seal | The version alone | | An optional early seal | |
| [The control record](control-record.md)'s limits (built) | A command, with them as its body | The limits | Only in the link. The record has a name of its own beside the anchor. | A document, kept for ever |
| Pins and the retention | A command each | Those that no edition has yet | An effect each | The policy's edition cites the last |
| Stated flows (built) | A frame after the rows, since a head has only 64 KiB | | Nothing, since they are amounts | |
| [Approvals](limits.md#approvals) (built) | A command, with the id and the rows' digest | Those of ids not yet passed | Only in the link | A document |
| The early write's rows | | | Encrypted, beside `Anchored.note` | |

One trap: a leader's first entry is empty, and has no version. A close that it inherits may be of version 3. So a log is closed to old leaders only once a versioned entry of the new leader is committed.

## The log chooses the format

"Only a leader writes" was true of entries alone. Any node writes slots, and each writes checkpoints. So [an upgraded follower could not go back](bugs/upgraded-follower-cannot-go-back.md), and
[one late slot halted the old nodes](bugs/pause-of-the-bucket-halts-a-rolling-upgrade.md).

The three versions are now one `Format`, in `crates/ledger/src/rules/format.rs`:

- A leader logs entries in its program's format, as before.
- A checkpoint has the format of the one before it, or of the newest committed entry if that is later.
- A slot has the format of the one before it, or its writer's log's if that is later. Markers keep it. A restore's new log has the newest, and so has an anchor that continues no other.
- Each node tells its peers which entries it reads. While the log's format is older than its own and those who read its entries are no majority, it is hindered, and so leads only as a last resort.

No old path is kept for this. The older layouts are the newer without some fields, and only a newer entry can fill those.

| Option | Verdict |
|---|---|
| Old versions until a note or a limit needs the new | Unsafe. Entry 4 also stops an old leader from cancelling a close whose early slot is on its way, and no field shows that. Checkpoint 3 stands in for those entries. |
| Rising when an entry is read | A new node that led for a moment, unheard, would go on to write slots that the old leader cannot read. So it rises at the commit. An early slot needs its close committed, so it is always of the newer format. |
| Rising once every voter has shown its version | A dead node would hold it back, and the leader would need both formats of each entry. |
| Hindered while any voter is old | No old node would ever halt. But the last step of every upgrade, stopping the old leader, would wait 700 ms for a successor. |

**For the next format,** add a variant with entry 5, checkpoint 4 and slot 3. All of it then begins at one point, the first committed entry of a new leader. A marker that needs slot 3 must wait until the log has risen.
Nodes learn of that commit at different times, so a change to a command's result must go by the command's own entry, as `limits_id` does. 0.4.0 sends no version to its peers, and so counts as old.

A slot that a peer tells of was never checked for its version, so a node could have dropped what it did not know from the next slot. It is now refused like one from the anchor. Released programs still take it.

## The note

A connector must know, after any takeover or restore, how far into its topic the saved batches reach. A place that is kept anywhere else is either ahead of the ledger or behind it. So it goes with the batch.

| Where it could go | Verdict |
|---|---|
| In the header, or in `rows_mark` | Headers keep their bytes, and `restore` must make a header again from the rows alone. |
| As rows of a special account | It would change roots, and auditors would see it. |
| In the delta, and so in every cache and relay | It would outlast the most, but changes the feed that outside auditors read. |
| An object of its own in the store | One more write for each batch, and one more kind of name to sweep, copy and scrub. |
| **In the close, the checkpoint, the slot, and after the batch's slices** | No further write or request. Chosen. |

- **The newest note outlasts batches without one,** so an operator's correction does not send a connector back to offset 0.
- **Not knowing is not "none".** A restore takes the note from the anchor, or from the stored object of its last batch. With neither it says `lost`, and the connector must be told where to go on.
  A slot also turns to `lost` when its first batch does not follow the anchor's last, as after a restore past a folder that went back. Otherwise a second restore would give an old note for the newest.
- **A slot holds one copy.** Each slot repeats the newest batch and result, so a note inside either would be there three times. etcd keeps 200,000 slots: 60 MB for each 150 bytes of note, in hex.
- **The same rows with another note are no repeat.** Two connectors often cut equal rows, such as none, at different offsets. The ledger can tell only while that note is the newest. After that it answers `saved`,
  since the submit that did save the batch may be retrying, and must never hear "rejected".
- **Two writers of one batch's object may differ,** since a node that took the batch from a peer's cache lacks its note. Either object counts as sound, so neither uses up a spare name.

## What it does not do

- The store gets a batch's note only if the writer still has it: the last 1,024 in memory, or the newest. After a longer outage of the store, older ones are only in the anchor.
- Blocks have no notes. A restore without the anchor finds one only while the last batch's own object is there.
- `restore` does not take a note from an old disk's log, or from a backup's object that the store has without one.
- Only open batches can carry a note. `POST /v1/submit` and `PUT` have no header for it.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Formats

| Format | Version | Layout |
|---|---|---|
| Everything between parties | 1 | [The spec](../docs/spec.md) |
| Submitted batches | 1 | [Writing a client](../clients/README.md#the-request) |
| `data/segments/` | 1 | `crates/engine/src/segment/format.rs` |
| `data/segments/*.cache`, which may be deleted, and which `check` and backups pass over | 1 | `crates/engine/src/cache/format.rs` |
| An auditor's `data/segments/*.log`, which `check` passes over. What is lost of one is fetched again | 1 | `crates/engine/src/log/format.rs` |
| `data/raft/` | 1, and 2 for `ends`, whose 1 is still read | `crates/raft/src/log/` |
| The ledger's entries in that log | 4, and 1 to 3 are still read | `crates/ledger/src/rules/record.rs` |
| The ledger's checkpoint | 3, and 1 and 2 are still read | `crates/ledger/src/rules/state.rs` |
| The anchor's slots | 2, and 1 is still read | `crates/ledger/src/rules/slot.rs`, kept as `crates/objects` has them |
| The store's history and policy | 1. A batch's object may end in its note | `crates/store/src/`, from `names.rs` on |
| `data/archive/` | 1, or 2 with over 256 assets | `crates/feed/src/delta_cache/` |
| `data/archive/N.batches`, 64 waiting deltas in one file, once under 1,024 inodes are free | 1 | `crates/feed/src/delta_cache/bundle.rs` |
| `data/stored-earlier`, how far a ledger node knew the store to reach | none | `crates/ledger/src/storing/queue_note.rs` |
| `data/scrub-place`, where the store's scrub goes on | none | `crates/store/src/keeper/bookmark.rs` |
| `data/unconfirmed`, the mark of a proof server or auditor that began empty and has not been level with the ledger since | none | `crates/follower/src/unconfirmed.rs` |
| `data/witness-NAME-KEY`, a ledger node's empty mark for each relay or proof server that has been level | none | `crates/ledger/src/rollback/marks.rs` |
| `data/earlier/`, an auditor's second tree while it [goes back](../docs/auditor.md#going-back) | none | `crates/follower/src/auditor/going_back.rs` |
| `data/last-batches/`, the batches that a proof server or open auditor keeps for a restore: the latest 100, within 320 MiB, and all that the store has not packed. They take at most a quarter of the disk's room beyond 1 GiB. In a flood a proof server keeps all since its oldest segment, within seven eighths | none | `crates/follower/src/last_batches.rs` |
| `data/oldest-table`, the table of the pieces that a follower joined with | none | `crates/replica/src/restore/kept_table.rs` |
| `data/board/`, the newest cosignatures and those that await the store | 1 | `crates/feed/src/cosignature_store/` |
| The store's cosignatures, their coverage, and evidence | 1 | `cosignatures.rs`, `coverage.rs` and `evidence.rs` in `crates/store/src/` |
| `data/promised`, its `.spare` and `data/papers/`, a ledger node's copies of the policy, rosters and trust files | 1 | `crates/store/src/history/promises.rs` and `crates/admin/src/papers.rs` |
| `data/newest-fence`, the last rejection that a relay was told of | none | `crates/feed/src/seen.rs` |
| `data/accepted` and `data/accepted.spare`, a follower's headers | 1 | `crates/replica/src/follower/` |
| `data/sums.0` and `data/sums.1`, an open auditor's newest totals | 2, and 1 is still read | `crates/replica/src/follower/sums.rs` |
| `data/totals.log`, its latest totals for `totals --follow`, which each start begins again | none | `crates/follower/src/auditor/totals_log.rs` |
| `data/history/`, its own history, in which an empty `BEGINS-AT-N` names the first batch that it owes | 1 | As the store's |
| `data/headers/`, an auditor's older ones | 1 | `crates/follower/src/auditor/header_ring.rs` |

### Files

- `earlier-trust/up-to-batch-N.json`: To publish too: for receipts up to batch N, from before a change of signing key, a stricter demand or the end of an open auditor's key. Further ones at the same batch are `up-to-batch-N.2.json` and so on. A revocation while the ledger is down also leaves `up-to-edition-N.json`, which has no last batch.
- `exchange/`: The key that submits and asks, the `secret`, `exchange.toml`, `sites.toml` if machines have sites, and `store.toml` with the ledger nodes' `[store]`. `seen` holds the newest header that it was answered with. While a writer is paused, so may a `seen.BATCH`. `.seen.last` mends a `seen` that a power cut has torn. `.fences` dates the last calls of `outcome`, and may be deleted.

Each control record is a file `control-N.json` in a member's folder, and the newest gives its `roster.toml`, `trust.json` and `ca.pem`. An auditor with no such file follows none.
Every member has `key.pem`, `cert.pem` and `ca.pem`, and all but `admin` a `roster.toml`. Each takes up changes to them while it runs, but an auditor needs a restart for a new key. One that reaches others through a proxy can add
`addresses.toml`, with lines such as `relay-1 = "gateway.example:7005"`. Beside each `secret`, `secret-check` holds its SHA-256, and `secret-ledger` that of the ledger's id and the secret.
