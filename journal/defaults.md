# The defaults

We reread every warning, caveat, limit and safety option in the README, `docs/`, each command's `--help` and each role's
`--settings`. The question was the same for each: can somebody who takes the defaults get a wrong result, lose data,
fill a disk until a node stops, or leak? If so, a warning or an option does not count as a fix.

## Changed

| The default was | Which could | Now |
|---|---|---|
| The later `pin` wins. | Delete a batch that a regulator had asked for. | [Only `unpin` shortens](pinned-batches.md#an-order-never-shortens-another). |
| Cosignatures last 256 batches. | Leave a late pin with no receipt. | [They last as long as the delta](pinned-batches.md#receipts-for-a-late-pin). |
| A daily pin may leave 512 MiB and four slices. | Leave the live tree no room to grow, so that folding stops, and an ordered pin none at all. | It also leaves as much as it takes. No test covers this. |
| `prover remove` looks only at the roster, and says to delete the folder. | Lose the only copy of a pin. | It refuses while that server alone has one. If the server is down, it says to keep `data/pins/`. |
| `restore` reads an old disk's archive. | Fork the history. | [It reads the log too](backup.md#the-old-log). |
| Checking or restoring opens a backup for writing. | Fail on read-only media, or change the last copy. | Neither writes to it, and nor does `check`. |
| `backup --verify -c DIR` believes the backup's own trust file. | Pass another ledger's backup. | It uses the cluster's. |
| The window takes the memory that it needs. | Have every ledger node killed at one batch, and again at each restart. | [It is cut short](#the-window). |
| `auditor enrol` leaves the demand as it was. | End at 2 cosigners of 30, by following the runbook. | At half or under, `--require` must be given. |
| `explain` takes the nearest `trust.json`. | Uphold forged evidence that came with its own trust file. | `--trust` is required. |
| `link` gives a server's own address behind a proxy, and `prove` takes any URL. | Send tags, balances and the page that reads the key in plain HTTP. | Both refuse plain HTTP off loopback. So do both libraries, which had the same default and were missed at first. |
| `restore` passes over an `exchange/seen` that it cannot read. | Sign a batch again that the exchange was told is saved. | It refuses. `submit` does not, since that would stop trading and its next answer mends the file. |
| Only the systemd units turn core dumps off. | Put the secret in a crash report. | Every command does. |

Raising the demand for cosigners by itself would fail every older receipt and pin, and leaving it weakens new ones. With
no harmless default, the operator has to choose. At first exactly half passed unasked, because replacing one of three
auditors goes through 2 of 4. But an operator who only adds a fourth stays there, and two pairs can cosign two histories.
`init` always demands over half. `revoke` only removes cosigners, and may be urgent, so it is never refused for this.

### The window

| Option | Why not, or why |
|---|---|
| Refuse to start if a window of the largest batches would not fit | That window may never come. It would stop nodes that run well today, and do nothing for a ledger that grows. |
| Have the leader refuse large batches | One small proof server would then hold up roots, or else be left unprotected. |
| **Drop the oldest versions once those that really came pass the memory** | Chosen. It costs old proofs on that server, and nothing else. |

In the engine's test, 200,000 entries with 100 versions of 1,000 changes take over 40 MiB. Given 16 MiB, the store now
stays below that, with the same roots. Changes that wait for a full disk can still pass the memory: dropping them would
lose the tree.

### A `node.toml` that was cut short

We went through every setting for what its loss, or the loss of its last digits, would do.

| Setting | If it is cut |
|---|---|
| `archive.keep_ms`, `archive.keep_bytes`, `pins.keep_ms`, `pins.every_ms` | Deletes or never pins history. Seven years ran as `keep_ms = 2207`. |
| `public.*` | Plain HTTP off loopback is refused without `behind_proxy`, and a cut string does not parse. |
| A key range | A proof server's is in the roster. An auditor that loses its own audits every slice. |
| Sizes, shares, time-outs, `monitor.listen` | Costs time or memory, or closes a port. |

| Option | Why not, or why |
|---|---|
| A closing line | Files of 0.2.0 have none. Operators append, so their settings would come after it. |
| Refuse a file with no last line break | Some editors save so, and a cut between lines passes. |
| Refuse to start when a retention has gone | Safe, but it stops a node whose operator only deleted a line. |
| **Note the retention beside the data, and let only a whole line lower it** | Chosen. Keeping too much is harmless, since deltas and pins give way to a full disk. |

A cut before the node has ever run with the longer retention cannot be seen. It leaves what was in force. At first every
missing line was upheld, so deleting `every_ms = 0` left pins off. Now only those that kept more than the default are.

The roster's check had a gap too: a ledger node is listed before its witnesses, so a roster cut after it still had its
name. The exchange is now kept last, and must be there. Demanding that of auditors too broke `conform --live`.

### A CSV that was cut short

The spool already sends nothing that does not match its checksum. But `spool add` made that checksum itself, from whatever a
dying pipe had given it, and `125` was spooled as `12`.

| Option | Why not, or why |
|---|---|
| Demand a last line break everywhere | Users save files without one. |
| Refuse a pipe only at a multiple of 4,096 bytes, where buffered writers die | It misses a dropped connection, and refuses one sound batch in 4,096, which no trial would show. |
| Refuse a last row with fewer cells than the header | People leave out an empty note. |
| **Demand it of pipes** | Chosen. It fails at once and every time, and `< FILE` still works. Two of our own tests piped such text, so it has an upgrade step. |

A cut between rows stays unseen. Zeros from a power cut were refused in an amount, but passed in an account or a note.

## Left as they are

| Caveat | Verdict |
|---|---|
| An unnoticed theft of a signing key allows a false absence. | Real, and [only a new format narrows it](stolen-keys.md#a-theft-that-nobody-has-noticed). |
| An auditor's key counts from batch 0, and a revoked one up to its last batch. | So after a replacement, four keys count for an old batch where 2 of 3 are demanded. Closing that takes a first batch in the trust file, which released verifiers would refuse. |
| `--require N` may be half or fewer. | It has to be typed. Replacing an auditor, or enrolling one in parts, goes through it. |
| A receipt for an absence carries the proof key. | Nothing else proves an absence. The receipt says so in a field, and `--separate` gives each balance without it. |
| A browser's history keeps an opened link. | No page can remove it. |
| `--proof-key` on a command line shows to other users. | It has no default, and takes a file. |
| `init` makes auditors' keys, so the exchange holds them. | A trial needs some. Who an auditor is cannot be checked by a program: users get the trust file from one. |
| `submit` without `--after` may follow a batch that was lost. | Ids may skip, so `N - 1` would refuse right batches. The lost one was never called saved. The spool has the default. |
| `--genesis-id` is 0. | Nothing but `reconcile` can know it. A spool that starts later stops at the gap. |
| Three ledger nodes wait longer than five. | It costs time only. |
| Headers grow by 23 GB a year on each hub and in a backup. | Promised for ever. Deltas give way to them, and `RootbookDiskLow` fires. |
| Deltas give way on a small disk, so a backup can fall behind. | The other choice stops the node. `backup` then fails, and keeps the old one whole. |
| A backup has no pins and no keys. | Every proof server holds its range's pins, and there are two by default. Keys are kept apart on purpose. |
| The spool's `saved/`, `node.log`, evidence and the Raft log grow. | Each has a bound. |
| The Raft log and `data.old-N` hold account names. | Both are in a folder that holds the secret too. A restore must not delete what may be the last copy. |
| `totals --out` can reveal a balance. | It already refuses for rare assets. It cannot know of other statements. |
| `backup --verify` with no cluster and no `--trust` uses the backup's own. | It then looks for damage only. `restore` always uses the cluster's. |
| `--out` files, and `--scratch`. | Private and whole, and nameless. |
| `monitor` and `monitor.listen` have no login. | Loopback, and off. They show no account, tag or balance. |
| Members' certificates never expire. | The roster revokes, and a wrong clock must not split a cluster. |
| One user can fill a proof server's limits. | Others are refused, never answered wrongly. |
| A `stale` answer is still given. | It says so, and is right for its root. |
| `--absent`, `--accept-damaged-log`, `--reveal-balances`, `--behind-proxy`, `--replace`, `--delete`, `unpin` | Each is off until it is typed. |
| The witness rule, fences and the time in headers | Not part of this pass. See [the guarantees](../docs/guarantees.md#what-they-assume). |

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Settings

- `store.url`, `store.anchor`: The [store](../docs/reference.md#the-store), and where the anchor is if not there. A relative folder starts at the folder that holds the node's own.
- `store.base`: Where it starts if nothing of that name is there, as for a node's folder that was copied out alone.
- `store.generation`, `store.nonce`: Which anchor is this ledger's. Commands write `[store]`, and no ledger node, relay or proof server starts without it.
- `store.upgraded`: The ledger began under an earlier release. A server then refuses data that `upgrade` has not marked, in `data/retention.toml`.

### Limits

- Approvals that wait for their batches: 256, past which the oldest is forgotten
- Connections to a port: 32,768, or fewer to fit `ulimit -Hn`, and 256 for each member. On a full public port, the longest idle makes way.
- A request's body: 10 s, and 1 s more for each MB
- Headers in a request; cosignatures in a post: 4,096; 1,024
- Cosignatures that wait for the store on a feed server: `board.max_unstored`, shared equally by the auditors: nearly five hours of 30 at two batches a second
- The line to a bucket: At least 16 KiB a second for each transfer, or it times out
- Evidence kept for each member: 4 files, of 256 MiB together
