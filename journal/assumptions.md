# Assumptions and defaults

A second reading, after [the first](review-findings.md). It held the code against what its libraries and the operating
system really do, reread each warning in the manual as a possible fault, and went through what came after the first
release. Each bug had a failing test before its fix, most of them on real processes.

## Forks

Both need every ledger disk to be old, the relays down, and an exchange with no header to show: the very case for which
[the wait for a witness](backup.md#rolled-back-disks) exists. In each, id 9 was saved as a second batch 2.

| Bug | Fix |
|---|---|
| `backup` read the old disks' newest header and showed it back, which passed for the exchange's word. It runs every hour. | The exchange is a witness only in the calls with which it submits or asks for an outcome. |
| A node with an empty disk knew of no relay that had followed, so it waited for nobody, and then vouched for its peers. | It first asks whether its peers know of one. Marking only emptied disks was tried first, but a copy from before the first relay forgets as much. |

## Wrong answers

| Bug | Fix |
|---|---|
| `spool add --decimal-mark comma` read `1.250` as 1,250, and the submitter saved 1.25. The manual had a warning. | The mark is in the file's name, and the submitter has no such flag. Rewriting the file would have changed the line numbers in rejections. |
| A revoked open auditor's key could endorse any totals for any batch up to its last. A cosignature is safe under that rule only because the ledger must sign too. | A revoked key's endorsements do not count. Honest ones go with them, as [a stolen key's certificates](stolen-keys.md) do. |
| `--at`, `--id` and the default batch took the first relay's newest header for the ledger's. With that relay cut off, `totals --at` added up an earlier batch and exited 0. | Every node is asked. If no header is later than the time, it waits 2 s for one in flight, and refuses unless some node is in touch with the ledger. |

## Losses

| Bug | Fix |
|---|---|
| The spool passed over every id up to genesis's, for ever. A writer whose ids began again had each batch put away unsent, with no `STOPPED`. | Only until the first batch is saved. The submitter asks before it sends, since a pipeline saves later batches before it hears about earlier ones. |
| With both copies of `orders` missing, a proof server deleted every ordered pin at its next start. Only damaged copies were taken for lost. | The first start saves an empty list, so a missing one is known to be lost. |
| A server that was down while a pin was extended deleted its slices at the start, before it asked the others. With key ranges they were the only copy. | Nothing expires until it has asked once. Waiting for every answer would let one dead server fill all the disks. |
| Lowering `keep_ms` shortened promises that `/v1/pins` had already made. | A promise only grows. |
| `--out` replaced a pipe or a device, in `rebuild` and `totals`, and a link in every command. None synced the folder, nor did a new spool sync its parent. | One writer for all of them. The syncs have no test. |

## Leaks and bounds

| Bug | Fix |
|---|---|
| A spool, which names accounts, was readable by every user of the machine. | Owner and group only. |
| `saved/` grew until the disk was full, and then no batch could be spooled. | It takes no more than is left free, as the archive does. |
| The public port took 16,384 connections whatever the limit on open files. Under a low one, idle users left the server unable to accept a member. | It keeps 2,048 files back, or three quarters of a small limit. |

## Suspicions that did not hold

- **A restarted proof server as a false witness.** It keeps its accepted headers on disk. In the test it halted the
  rolled-back ledger, as it should.

The rest were settled by reading.

- **Zeros from the `SIGBUS` guard reaching a root.** A bucket is copied first and checked after, and a page that has
  turned to zeros stays so. Whole blocks are read through the file, not the map.
- **A backup or a salvage pruning what it reads.** Its archive keeps no bytes by setting, but prunes nothing until it is
  given a floor, and only the working copy gets one.
- **Second keys outliving a restore.** A member whose key is replaced loses its second one.
- **A resumed TLS session outliving a revocation.** Neither port issues tickets.
- **A lease behind openraft's read barrier.** Lease and relaxed reads are off by default, and the barrier asks for a round
  of heartbeats.
- **A caller holding hyper for ever.** Its header time-out is given a timer, and a stalled write, which it does not
  time, is timed below it.
- **A blind auditor reading a pin.** It gets the catalog, whose sizes follow from the public counts, and no more.
- **The public port causing unbounded reads.** Pinned proofs take one disk thread, behind their own gate.
- **A leap hiding a bad batch from an auditor.** It leaps only over batches that it has accepted.

## HTTP, TLS, mapped files and file formats

A third reading, against the source of hyper 1.13.1, rustls 0.23.49, tokio-rustls 0.26.6, rcgen 0.14.12, x509-parser 0.18.1
and `http`. There is no HTTP/2 in the build, and each call has a connection to itself, so none blocks another. Each bug
was seen on real sockets or files before its fix, and has a test.

| We assumed | In fact | Fix |
|---|---|---|
| A roster that parses is whole. | TOML has no closing mark. Given a copy cut after its first member, a proof server took one ledger node for a majority, and said `stale: false` with the other two dead. | A running node ignores a roster that does not list it, as a starting one does. Ledger nodes come first in the file. Demanding the exchange's entry, or as many ledger nodes as before, would have blocked a revocation by hand. |
| `buffered` runs its futures side by side. | Only while it is polled. During each write of `rebuild --out -`, the other slices stood still until their calls timed out. With 2M entries in 32 slices and a reader that paused 11 s a slice, two runs in three failed. A single pause showed nothing, since a slice gets a second try. | Each slice is a task, and three runs in three pass. Totals, reconciling and pins share the code. |
| Every PEM reader finds the certificate. | x509-parser takes the first block, whatever its label, and rustls skips to a certificate. A file with its key first was served at a start, and each renewal was then ignored. | rustls's reader splits every file, for all four uses. |
| A connection that has answered can take another request. | hyper closes it if the request's body went unread, but finds that out only after writing the response. The next call then broke, with an unknown outcome. | A refusal yields once first, and hyper adds `Connection: close`. Closing after every refusal would have made an overloaded server shake hands for each. |
| The TypeScript verifier read JSON as the other two do. | `JSON.parse` keeps the last of a repeated field, so a receipt could carry a first `balance` that nothing checked. | It counts colons against fields. |
| A response that says nothing of caching is not cached. | A proxy may keep a 200, 404 or 410 as long as it likes, and so an old trust file or root. | `no-store` on every `GET` of the API, but for a root that has all its cosigners. |
| hyper answers `HEAD`. | It only drops the body. A health check by `HEAD` got 404. | Routed as `GET`. |
| `Uri` refuses a bad port. | It reports no port, so `:71000` meant 80 or 443. | Refused. |
| A URL is safe to show in an error. | A user's link, given as `--url`, has the proof key in its fragment. | The fragment is dropped first. |
| A name's addresses can be tried in turn. | One that never answers takes the call's whole time. | The next is dialled after 100 ms. |
| After `SIGBUS` the read is made again. | Not if no read caused it. The guard then stepped down, the runtime's handler let the signal pass, and the process ran on unguarded. | Such a signal ends the process. |
| Any number is a usable setting. | Each of 98 settings was tried at 0 and at 2^63 - 1 on a running cluster. `canvass_ms = 0` spun a core, and a vast `retained_versions` overflowed. | Both have a range. |

These held, by reading unless it says otherwise.

| Suspicion | Why not |
|---|---|
| A submit silently sent twice | hyper never retries, and hands a request back only if it wrote none of it. Ours repeats only calls marked as harmless twice, and a submit is not. |
| A cut body taken for whole | hyper fails a body that is short of its length or last chunk, also when its task is dropped. rustls reports a missing `close_notify`. A piece that ends cleanly but early, as at a halt, fails its count. |
| The idle timer not starting after a slow handler | hyper polls for the next head whenever a header time-out is set. |
| A one-way stream outliving its TLS key | rustls changes the key by itself, and its cap of 32 changes is reset by any data. |
| Certificates running out | rcgen dates them 1975 to 4096. The public one is the operator's, and has an alert. |
| A vanished peer holding a seat for ever, with no TCP keep-alive | The feed's streams carry heartbeats, which TCP gives up on. A Raft stream is ended by its successor. |
| A name look-up holding up an exit | Commands and nodes leave their runtime without waiting for it. |
| Timers firing in a burst after a pause | Every `interval` sets what a missed tick does. |
| Mapped bytes reaching a system call, which gives `EFAULT` and no signal | What is sent or written is first read from the file. |
| A fold writing over a file that is still mapped | The kernel grants the lease only when no mapping is left. |
| Ids past 2^53 being rounded | The verifier and the status page both parse them exactly, and amounts are strings. |
| Files as people save them | 272 variants of a dump in CSV and JSON Lines, a list of accounts, a receipt, the trust file, a key and `node.toml` were run. None crashed. Only two kinds changed a result unasked, both as specified: a decomposed accent is another account, and `BTC.` is another asset. |

## What is left

- A caller that reads steadily but slowly is dropped as stalled, since Linux wakes a writer only when a third of the send
  buffer is free. On loopback, 120 kB/s was cut and 200 kB/s was not. The users' port [now sets](proof-speed.md#a-reader-who-stops)
  `TCP_NOTSENT_LOWAT`, which wakes it sooner. The members' ports do not.
- A cut `node.toml` loses its last settings without a word, and a roster cut below the node's own entry shuts out
  the later members until it is whole. A CSV file cut inside its last amount is a valid file.
- A follower that was rolled back with the ledger's disks shows them their own header. An emptied one
  [no longer can](old-disks.md#a-majority-of-old-disks), and [the guarantees](../docs/guarantees.md#when-the-anchor-goes-back-too) list what remains.
- In a file with tabs or bars whose every amount reads both ways, such as `1.250`, the mark is taken to be the point. That
  rule is released, and refusing would stop files that are right.
