# What Rootbook promises, and how each promise is checked

A model that wrote none of the product listed these 240 promises from the customer's brief and the manual at `40c06da4`, which is 0.4.0.
It began with the list for `19374bec`, whose ids it keeps, and read what has changed since in the guarantees, the changelog and the guides.
Rows that those changes do not touch were carried over. Every row holds under the assumptions in the guarantees, and the known issues have the exceptions.

- **From outside** says whether [the recorded runs](runs/outside-check-0-4-0.md) held real processes to the promise under faults: 48 by a rule for the whole row, 57 in part, and the other 135 not at all.
  Even a whole row was held only to the faults and sizes of those runs.
- **Tests** names where the repository tests it, by suite and file. `commands/` and `operations/` are under `crates/rootbook/tests/`, and most other first words are a crate or a client.
  They were matched by each file's name and stated subject. They were not read against each clause, nor run, for this list.

## What is narrower than in `76499c28`

The wording of the seven numbered guarantees has lost nothing. These came in beside it. The first, third and fourth are on the page of guarantees itself.

| | What changed | Why it matters |
|---|---|---|
| 1 | A new assumption: a blind auditor that holds leaves keeps its fingerprint's key secret. That engine is the default from about a million entries. | "Never accepts" a wrong batch now rests on a secret and a chance of 2^-80 for such an auditor, where it rested on SHA-256 alone. Open auditors and `leaves = false` are as before. |
| 2 | A level proof server may say `stale` once the anchor takes 250 ms, if its writes or the leader are slow too. The known issue said 450 ms. A proof may also wait about 200 ms for a write. | The proofs are right. |
| 3 | A new assumption: the ledger node or keeper that packs a block reads it back truly. | Otherwise history can be lost. Ledger nodes were relied on for this before, without a word. Keepers are new. |
| 4 | Changes of members and keys wait while the anchor is away, unless they only shut a key out. A change no longer needs most ledger nodes to take it. | An outage of the anchor now stops more. A command's success says that the anchor has the change, and no longer that most ledger nodes do. |
| 5 | An auditor may pass over a fork if a stolen key signed *either* header. Before, stolen keys had to have signed both. | That stops a thief from halting auditors. A ledger that declares its own key stolen can use it too. |
| 6 | An auditor no longer restarts "in seconds" from a cache. With leaves, at 300 million entries, it takes up to a minute. | Receipts wait that long after a power cut of most auditors. |
| 7 | A file with a spare column such as `side` is refused, where the column was ignored. | It is meant, and the changelog says so. A job that worked can stop. |
| 8 | During a rolling upgrade an old ledger node halts once a new one leads, with no contradiction. There is no way back from then on. | The leader must go last, and an election in between halts those that are left. |

Two more changes can break a script that followed the old manual, and the changelog lists both. `prove` exits 0 with a `stale` receipt of an older batch while auditors are behind, where it failed.
After `split-keys`, the submitting key can no longer administer.

## The brief

| Id | Promise | From outside | Tests |
|---|---|---|---|
| B1 | After every batch, one 32-byte root commits to the entire contents. | yes | `engine/roots`, `engine/shapes`, `conformance/vectors` |
| B2 | It holds 40 million accounts, 300 million entries and 200 assets. |  | runs at full size, and no test |
| B3 | It sustains 50,000 changes every 500 ms, even when the tree outgrows memory. |  | runs at full size, and no test |
| B4 | Thirty independently built auditors replay every delta and reach the same root. | yes | `commands/conform`, `protocol/spec` |
| B5 | Users get proofs of balance or absence, at 20,000 a second. |  | runs at full size, and no test |
| B6 | Rare paths, such as deleting a branch's last entry, never diverge. | in part | `engine/roots`, `engine/shapes`, `conformance/vectors` |
| B7 | Commits and pruning never make a proof wrong. | yes | `engine/versions`, `commands/short_of_memory` |
| B8 | A batch is saved only once its root is published and every node it needs is durable. | in part | `rootbook/crash`, `ledger/anchor`, `ledger/agreement` |
| B9 | After any crash, the store resumes at exactly the last published root. | yes | `rootbook/crash`, `ledger/anchor`, `ledger/agreement` |
| B10 | Writes not in that batch are reported rejected, never half-applied. | yes | `ledger/fences` |
| B11 | Each pre-root equals the previous post-root. | yes | `protocol/ledger` |
| B12 | An honest node reproduces each post-root; on a mismatch it halts, reports, and never accepts. **Narrowed: 1.** | in part | `follower/forgeries`, `commands/forgery` |
| B13 | Every proof names its root and verifies against it. | yes | `protocol/proofs`, `rootbook/torture` |
| B14 | The latest 100 roots are always provable; older requests are never answered wrongly. | yes | `engine/versions`, `commands/short_of_memory` |
| B15 | A proof server lags at most 2 batches, or says it is stale. | yes | `ledger/freshness` |
| B16 | The system is written in Rust. |  | reading the source |

## Guarantees

| Id | Promise | From outside | Tests |
|---|---|---|---|
| G1 | A batch is called `saved` only once it is anchored and durable on most ledger nodes, and it keeps its number, id and root after any crash. | yes | `rootbook/crash`, `ledger/anchor`, `ledger/agreement` |
| G2 | No batch number ever has two signed headers. | yes | `operations/anchor`, `ledger/early_slot` |
| G3 | A batch is the whole of one submit, applied once, and only after the id that it had to follow. | yes | `ledger/rules`, `commands/second_writers` |
| G4 | A rejected submit never applies, and neither does one that began before `outcome` said `rejected`. | yes | `ledger/fences` |
| G5 | A saved id that is sent again is `saved` with the same rows and rejected with others, and `outcome` calls it saved for ever. | yes | `ledger/rules`, `commands/second_writers` |
| G6 | A rejection's reason is true, and an overdraft names its row. | yes | `ledger/reasons` |
| G7 | A root depends only on the balances, never on their history, the batching or a node's memory, so anyone with the secret can recompute it. | yes | `engine/roots`, `engine/shapes`, `conformance/vectors` |
| G8 | Every header is signed by a trusted key, and follows the one before by all seven rules. | yes | `protocol/ledger` |
| G9 | A node halts only on a real contradiction, and repairs damage to its own disk without blaming the ledger. **Narrowed: 8.** | in part | `follower/damage`, `engine/damage` |
| G10 | A follower that is sent a wrong batch halts with evidence, and never accepts it. **Narrowed: 1.** |  | `follower/forgeries`, `commands/forgery` |
| G11 | An answer is for the batch that was asked for, and proves each balance or absence under its published root. | yes | `protocol/proofs`, `rootbook/torture` |
| G12 | All of the latest 100 roots are provable at any memory size, and none is ever called too old. | in part | `engine/versions`, `commands/short_of_memory` |
| G13 | An answer at the newest root with `"stale": false` is within 2 of every batch published before the request, and no older than that running server's earlier answers. | yes | `ledger/freshness` |
| G14 | A server says `stale` when it is behind, has halted, or cannot hear most ledger nodes or the anchor, and not when it is in touch and up to date. **Narrowed: 2.** | in part | `ledger/freshness` |
| G15 | The guarantees hold, and no node panics, through any mix of kills, pauses, power cuts, partitions, clock jumps, changes of members and bad disks. | yes | `rootbook/torture`, the simulator |
| G16 | A node with an old or empty disk catches up before it votes or answers, and a proof server can start while the ledger is down. | in part | `raft/recovery`, `commands/past_proofs` |
| G17 | Once faults end, with nobody acting, batches are saved and stored, every node is `ready`, every feed server has every header and every auditor cosigns. | yes | `rootbook/torture`, the simulator |
| G18 | Every batch of the retention, and every pinned one, can be rebuilt and proved with its cosignatures. **Narrowed: 3.** | yes | `store/retention`, `commands/holds` |
| G19 | Headers, rosters, trust files and evidence stay in the store for ever. | in part | `store/papers`, `store/traces` |
| G20 | No clock, pause, full disk or lost node removes a batch from the history. | yes | `store/retention`, `commands/holds` |
| G21 | `stored` means that the store has every batch up to that one, and cosignatures follow within about a minute. | in part | `ledger/storing` |
| G22 | 410 or `is no longer kept` is final but for a restore from a backup, and a store that is silent, damaged or lacks an object gives 503, never 410 or a wrong answer. | in part | `commands/ailing_store`, `store/gone_back` |
| G23 | An outage of the store loses nothing, and the latest 100 roots are still proved. | yes | `operations/store_away` |
| G24 | While only the store is away, roots go on until `max_unstored_bytes` are queued, and new batches then get 503 until it is back. |  | `ledger/storing` |
| G25 | A receipt or statement verifies under the trust file of its time after any routine change of keys, auditors or demands. | in part | `commands/lasting_evidence` |
| G26 | No result is signed, fed or answered before it is anchored and its seal is committed. While the anchor is away roots wait, proofs go on and say `stale`, and all resumes unaided. | in part | `ledger/anchor`, `ledger/early_slot` |
| G27 | With an anchor in a bucket or etcd, ledger nodes whose disks were all put back sign nothing, and forget no rejection. | in part | `operations/anchor`, `ledger/early_slot` |
| G28 | With a bucket or etcd, a restart needs only most ledger nodes, one of which has all that is anchored. | in part | `operations/anchor`, `ledger/early_slot` |
| G29 | An anchor that is emptied, shortened, damaged or copied is never taken for the real one, but a folder's mends any one file from a spare. Snapshots of its disks are an open bug. |  | `operations/harmed_anchors`, `objects/folder_anchor` |
| G30 | If a folder anchor goes back with the disks, no second header is signed while a reachable follower or the exchange's `seen` holds the first. |  | `operations/witnesses` |
| G31 | A header's time is the exchange's close, but never falls and is never over 5 s past the median of the ledger nodes' clocks. | yes | `commands/close_times`, `ledger/clocks` |
| G32 | With `cosigned=true` a check falls back to the newest cosigned root, says `stale`, and counts the later batches. | in part | `client/prove`, `typescript/page-outages.test` |

## The exchange and its clients

| Id | Promise | From outside | Tests |
|---|---|---|---|
| X1 | The README's commands work as typed, and `demo` ends in under a minute once built. |  | `commands/manual`, `commands/cluster` |
| X2 | Commands exit 0 for saved or done, 1 for rejected or failed, 2 for unknown and 64 for a wrong command line, and with `--json` print only JSON. | in part | `commands/manual`, `commands/cluster` |
| X3 | With `--after`, a batch is saved only if that is the last saved id. | yes | `ledger/rules`, `commands/second_writers` |
| X4 | `submit` and `spool add` want `--jump` for an id over a million above the last and over five times it, unless the last is 0 or the id is at least 10^9. |  | `commands/inputs`, `commands/refused_batches` |
| X5 | A faulty file is `rejected` only once the ledger has said that its id is not saved, and a batch is `unknown` until its header is in `exchange/seen`. |  | `commands/inputs`, `commands/refused_batches` |
| X6 | A batch with no stated time is not sent while the submitter's clock is over 5 s slow, and `spool follow` and `stream` wait and then correct its time. |  | `commands/slow_clock` |
| X7 | Accounts are taken exactly, assets are upper-cased, amounts are exact to 18 decimals, only an entry's net change counts, and zero is no entry. |  | `books/readings`, `books/columns` |
| X8 | CSV is read with any usual separator, line ending and column order, title lines, grouped thousands, `1E-8` and `(5)`. A spare column is ignored, unless it may change a row's meaning and `--columns` is not given. **Narrowed: 7.** |  | `books/readings`, `books/columns` |
| X9 | One faulty or ambiguous line, such as an unquoted account `1.745E+18` or `#N/A`, refuses the whole file with its line and cause. |  | `books/readings`, `books/columns` |
| X10 | An empty file, a file that stays open for writing for 5 s, and piped CSV with no last line break are refused, but a header alone is a valid batch. |  | `commands/inputs`, `commands/refused_batches` |
| X11 | A spool's submitter waits out any outage, and after a kill every batch still applies once, in order. | yes | `commands/spool`, `commands/spool_faults` |
| X12 | A missing, incomplete or rejected spool file shows in `STOPPED` and on the status page, and holds back all later ones until it is mended. | in part | `commands/spool`, `commands/spool_faults` |
| X13 | After `spool add --replace`, the batch keeps its close time, its flows and the id that it follows, and the submitter goes on by itself. |  | `commands/spool`, `commands/spool_faults` |
| X14 | The spool drops no saved file before it is stored, even on a full disk. |  | `commands/spool_until_stored` |
| X15 | `stream` never saves rows that have no close, waits out any outage, and can be started again from the last id seen saved. | yes | `commands/stream` |
| X16 | `stream --stored` exits 0 only once the store has every batch. | yes | `commands/stream` |
| X17 | In Rust and Python, a batch that is begun behind another is saved only if that one is, through any change of leader. | in part | `ledger/pipelines` |
| X18 | `reconcile` lists each entry on which a dump differs from any batch that can be rebuilt. |  | `commands/reconcile` |
| X19 | CSV output puts `'` before any value that a spreadsheet would run or change, and JSON Lines output is exact. |  | `books/writers` |
| X20 | Each broken rule of a batch, the limits on rows, assets, amounts and ids included, gives its listed code and fields. | in part | `ledger/reasons` |
| X21 | A `PUT` to any ledger node reads a file as `submit` does, gives 200 only if it is saved, and never saves a body that is cut short. | in part | `scripts/openapi` |
| X22 | A `PUT` with no ticket is `fenced` for an id that was ever rejected or asked about, and for every id after a restore. | yes | `scripts/openapi` |
| X23 | An attempt that gets a refusal can never apply, and each listed cause gives its listed status. |  | `scripts/openapi` |
| X24 | Several writers with open batches do not hold each other up, and a batch aborted before its close saves nothing. | in part | `ledger/open_batches` |
| X25 | A ledger that is shown a `rootbook-seen` header which it has lost halts and signs no fork, and a value that it did not sign is ignored, with one stated exception. |  | `operations/seen` |
| X26 | Several processes can share `exchange/seen`, and one that a power cut has torn is mended from `.seen.last`. |  | `operations/seen` |
| X27 | A client written from the documents alone can submit, issue keys and fetch proofs, and answers match the schemas. | in part | `scripts/openapi` |
| X28 | The command and the libraries issue the same proof key for an account, with no server. |  | `commands/issuing`, `scripts/interop` |
| X29 | Python's client never rounds an amount: a `float` raises `TypeError`, and a row that does not fit raises `Refused`. |  | `python/test_rows` |
| X30 | A batch's note is saved with it or not at all, and a restore keeps it or says that it is lost. |  | `ledger/notes`, `operations/notes` |
| X31 | A rejection for an overdraft lists every overdrawn entry with its shortfall. |  | `ledger/reasons` |
| X32 | The Java library submits batches, issues links and verifies receipts as the others do. |  | `java/SubmittingTest`, `java/UsersTest` |
| K1 | The Kafka connector applies each event once and whole, drops repeats, and holds an early debit for its credit, through kills and with a standby. | yes | `commands/kafka`, `kafka/cutting` |
| K2 | It waits out an outage of the ledger, and stops only on a bad event, an uncovered debit or lost offsets, with the `--skip` that passes just those. | in part | `commands/kafka`, `kafka/cutting` |
| K3 | `kafka --remake` writes the files that `restore` asks for. | yes | `commands/kafka`, `kafka/cutting` |
| L1 | A batch that breaks a limit in force is rejected with the true rule, however it is sent, and also after a restore. | yes | `commands/limits` |
| L2 | An approval lets just those rows pass under just that id, until it is withdrawn, and a spool or connector then goes on by itself. | yes | `commands/limits` |

## The PostgreSQL recipe

| Id | Promise | From outside | Tests |
|---|---|---|---|
| P1 | The steps, as typed, take a table in PostgreSQL 14 or later to a running ledger, and hold up no trade for over about a second. |  | `clients/postgres/test` |
| P2 | Roles that trade need no new rights, and the event triggers run only what is in the superuser's schema. |  | `clients/postgres/test` |
| P3 | Step 1 refuses an `entries.sql` with a lookup, a virtual column, a changing value, or a function whose body is not `begin atomic` or `return`. |  | `clients/postgres/test` |
| P4 | `entries` runs with the time zone and formats of its installation, whoever trades. |  | `clients/postgres/test` |
| P5 | `rootbook.books(ID)` gives exactly the books as of that batch while trading goes on, or fails, as it does above `read committed`. |  | `clients/postgres/test` |
| P6 | `follow` sends every committed trade once, through kills, or stops and says why. |  | `clients/postgres/test` |
| P7 | A change of partitions, triggers, columns or anything that `entries` uses stops the recipe, even if it is undone. |  | `clients/postgres/test` |
| P8 | Vacuum, indexes, grants, new labels of an enum and a function that is defined again as it was do not stop it. |  | `clients/postgres/test` |
| P9 | `mend` brings the ledger to the database's books, in roots that each hold whole accounts, and after `too many rows` raising the limit is enough. |  | `clients/postgres/test` |
| P10 | Step 5 frees no change before its batch is stored, so the recipe can write any file that `restore` asks for. |  | `clients/postgres/test` |
| P11 | A trade that crosses zero changes the asset and its `.DEBT` in one batch. |  | `clients/postgres/test` |
| P12 | A standby or `pg_upgrade` needs nothing, and `follow` refuses a copy made by a dump or logical replication until it is started afresh. |  | `clients/postgres/test` |
| P13 | The trigger refuses a row that the ledger cannot hold, and a transaction with more entries than the limit. |  | `clients/postgres/test` |
| P14 | Step 2 and `follow` exit once the database's machine has been silent for 10 s. |  | `clients/postgres/test` |
| P15 | Only its owner can upgrade the recipe, trading goes on meanwhile, and a refused upgrade changes nothing. |  | `clients/postgres/test` |

## Users, the page and statements

| Id | Promise | From outside | Tests |
|---|---|---|---|
| U1 | A link opens a page that checks each balance or absence on the device, and shows the batch, its time and the cosigners. |  | `typescript/page-results.test` |
| U2 | The page warns of an answer that is stale or over ten minutes old, and a failed check shows no balance. |  | `typescript/page-results.test` |
| U3 | The page refuses a link that is cut, gains a full stop, or has assets that do not match its `check`. |  | `typescript/page-links.test` |
| U4 | An open or saved page, and `prove`, turn to the other proof servers within a second if the first is down or silent. |  | `client/prove`, `typescript/page-outages.test` |
| U5 | For an earlier time, the page and `--at` give the last batch that closed before it, and the page checks that from the cosigned batch after. | yes | `operations/dates`, `typescript/page-past.test` |
| U6 | A time that is unsettled (exit 2), expired, in a gap or before genesis is called so, and the page asks about a local time that came twice. | in part | `operations/dates`, `typescript/page-past.test` |
| U7 | The page lists up to 50,000 changes since a time, proves any line that is pressed, and saves a statement that verifies. | in part | `typescript/page-past.test` |
| U8 | A saved receipt and its trust file verify offline for ever, on a saved page or with `verify`. | in part | `typescript/page-receipts.test`, `protocol/receipts` |
| U9 | The Rust, Python, TypeScript and Java verifiers accept exactly the receipts, trust files and signatures that the spec does. |  | the conformance suite |
| U10 | `POST /v1/checks` gives a proof of up to 1,000 tags with its attested header, after waiting up to 5 s for cosigners. | yes | `commands/past_proofs` |
| U11 | The public port proves any kept batch in the same form, for up to 256 tags at once, or more if it is pinned. | yes | `commands/past_proofs` |
| U12 | `prove --all` finds every asset that an account holds, and with `--absences` `verify` says that nothing is left out. | in part | `commands/statements` |
| U13 | A statement has the true opening balances, every change with its batch, id and time, and the closing balances, and verifies offline in all three languages. | in part | `commands/statements` |
| U14 | Statements that share a moment neither overlap nor leave a gap. | yes | `commands/statements` |
| U15 | A period that reaches outside the retention or across a gap is refused, and the command says when it leaves later batches out. | in part | `commands/statements` |
| U16 | `verify` names a statement's signers, and refuses one that nobody signed or in which anything was changed, added or taken out. |  | `commands/statements` |
| U17 | `statement --accounts` writes a statement of every asset for each account, and `index.csv` last. |  | `commands/statements` |
| U18 | `verify` with a published folder, `-c`, `--desk` or `--auditor` finds the trust file of the evidence's time, for each end of a statement. | in part | `commands/choosing_trust` |
| U19 | `prove`, `statement` and `totals` find that file for an old batch, `trust` prints it, and `--trust FILE` means that file alone. | in part | `commands/choosing_trust` |
| U20 | Old evidence still holds under today's `trust.json` after a change of certificates, the end of a blind auditor or a lower demand. |  | `commands/lasting_evidence` |
| U21 | A copy of `desk/` is all that the support desk needs for statements, past proofs, totals and `verify`. | in part | `commands/desk` |
| E1 | Where links expire, the public port gives no entry without a token that is within its time and is for that account. A change of the time applies to links that are out. | yes | `commands/links` |
| E2 | A token within its time is honoured, and can be exchanged for one of the account's other assets that lasts no longer. | yes | `commands/links` |
| E3 | The link service makes links for callers with a password, so the web tier needs no secret. |  | `commands/links` |
| U22 | `pin --serve` returns once every proof server answers for that batch from its own disk. |  | `history/served` |

## Auditors

| Id | Promise | From outside | Tests |
|---|---|---|---|
| A1 | The spec alone is enough to write a verifier or auditor, and its worked example is right. | in part | `commands/conform`, `protocol/spec` |
| A2 | An enrolled auditor need only dial out, checks its snapshot against signed headers, cosigns from that batch on, and takes up new files while it runs. |  | `operations/auditor_keys`, `commands/members` |
| A3 | An auditor cosigns only a root that it has reproduced and made durable, and never two headers for one batch, through any crash. | in part | `follower/crashes` |
| A4 | An auditor that was away for less than the retention skips no batch, and one that skips says so in its cosignatures' `since`. | in part | `operations/catching_up`, `follower/skipping` |
| A5 | An auditor's parts and keys count as one cosigner, and only where they cover every slice. |  | `commands/ranges`, `rootbook/splitting` |
| A6 | After `enrol --replaces`, the old and the new auditor never both count for one batch. |  | `commands/replacing_auditors` |
| A7 | A signed fork, broken link, incoherent table, bad asset list or bad slice halts an auditor, while unsigned damage is only fetched again. **Narrowed: 1, 5.** |  | `follower/forgeries`, `commands/forgery` |
| A8 | A halted auditor posts its evidence to every relay, which passes it on, so that the other auditors stop too. It stays halted through restarts while that file exists. |  | `operations/proven_forks` |
| A9 | `explain` lets anybody with a trust file see who is wrong, and damaged or false evidence shows nothing against the ledger. |  | `commands/disputes` |
| A10 | `auditor compare` exits 0 on agreement, 2 if it cannot tell, and 1 on a fork, for the last 12 days without the exchange. A fork halts it, unless it rests on a stolen key. **Narrowed: 5.** |  | `commands/disputes` |
| A11 | `rebuild` gives any kept batch's entries, and writes no row of a slice before checking it against the signed header. | in part | `commands/past` |
| A12 | Questions about the past need no keys to the store, and with `-c c --offline` no node. | in part | `commands/past` |
| A13 | An open auditor asks about the past through a relay alone, and halts on a batch that contradicts its own headers. | in part | `commands/past` |
| A14 | An open auditor of every slice can always state its newest totals with every other node down. |  | `commands/own_history` |
| A15 | With `history_days`, it rebuilds and proves offline every batch that it accepted in those days, and a missing line never shortens that history. | in part | `commands/own_history` |
| A16 | A full disk drops nothing of that history, and its damaged files and late cosignatures are fetched again. | in part | `commands/own_history` |
| A17 | `totals --follow` prints each batch's true totals, and tells a slow reader which batches it missed. |  | `follower/totals` |
| A18 | A total above its reserves or a move over `jump` raises an alert, in the command and in Prometheus, and a changed file applies on an idle ledger too. |  | `follower/totals` |
| A19 | A statement of totals verifies offline, and only if its cosigners were auditing since that batch and one is open. |  | `protocol/totals` |
| A20 | `statement --join` adds an auditor's signature only if its own history gives the same list. |  | `commands/statements` |
| A21 | The Python and TypeScript auditors reach the same roots in both forms, leave a relay that lags, and read only from relays in the latest signed roster. |  | `python/test_follower`, `typescript/relay.test` |
| A22 | Auditors that watch each other publish signed heads, and agree on an honest ledger. | yes | `operations/peers` |
| A23 | A fork in a peer's bulletin halts them, and nothing without the ledger's signature does. | yes | `operations/peers` |
| A24 | An auditor reaches the same roots with `leaves` on and off, and may change between them. | yes | `engine/leaves`, `follower/leaves` |

## The operator

### Running and members

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O1 | The package starts and restarts nothing, and removing it keeps all keys and data. |  | `packaging/test` |
| O2 | A node refuses an unknown setting or one that cannot work, and with `--data` runs from a read-only folder. |  | `commands/configuration`, `commands/read_only` |
| O3 | `status` says what each node waits for, and each listed alert fires for its cause. |  | `commands/monitoring`, `scripts/monitoring` |
| O4 | A proof server's `/readyz`, by `GET` or `OPTIONS`, passes when it is only stale, and fails while it catches up, repairs or has halted. | yes | `commands/balancer` |
| O5 | A proof server that is told to stop answers the requests that it has, with 503 for any still waiting after 2.5 s. |  | `commands/balancer` |
| O6 | About 20 copies of one proof server's folder can run side by side, each judging its own freshness. |  | `commands/balancer` |
| O7 | `can-stop` says yes only if the others can do the node's job and have all that is not stored yet. |  | `operations/can_stop` |
| O8 | A node with no `data/` fetches it from the others, and after `move` the old machine is shut out and exits. | in part | `operations/replacing`, `operations/shut_out` |
| O9 | A ledger node or proof server restarts in seconds from its caches, and one that is deleted, damaged or cannot be written costs only time. **Narrowed: 6.** |  | `engine/caches`, `commands/restarts` |
| O10 | `check` names a stopped node's damage and missing segments, but for a cut in a log's last second or among cosignatures. |  | `operations/lost_files` |
| O11 | `max-rows` raises a running ledger's limit up to 1,000,000, nothing lowers it, and the spool, libraries and auditors need no action. |  | `operations/max_rows` |
| O12 | Members are added and removed while batches go on, with `--invite` and `join` or a copied folder, and an interrupted command is safe to repeat. **Narrowed: 4.** | in part | `operations/members`, `operations/unfinished` |
| O13 | A change of members needs the anchor, and one ledger node or the keys to the store. An old `trust.json` cannot undo one. **Narrowed: 4.** |  | `operations/control_record`, `operations/rosters` |
| O14 | A running cluster's ledger nodes and proof servers can be split by key range, with the same roots and proofs. |  | `commands/ranges`, `rootbook/splitting` |
| O15 | With less memory a node gives the same answers, and a follower with a full disk follows until its memory fills and then waits. |  | `commands/short_of_memory`, `replica/full_disk` |
| O16 | `dismiss` holds for one start only, and is refused while another server is ahead. |  | `operations/witnesses` |
| O57 | `trace` says where a recent batch's time went. |  | `commands/traces` |

### Keys

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O17 | `certificates renew` gives servers new keys with no restart or copying, the authority changes in three steps, and the old keys are then shut out. | in part | `operations/rotation`, `commands/signing_key` |
| O18 | `signing-key change` hands over while batches go on. The published file then lacks the old key, while `earlier-trust/` passes older receipts. | in part | `operations/rotation`, `commands/signing_key` |
| O19 | `revoke --key` is refused until the auditor's new key cosigns, and receipts that a revoked key cosigned stay valid. |  | `operations/auditor_keys`, `commands/members` |
| R1 | Each change of members, keys, limits or links is one signed control record, and no number has two. | yes | `operations/control_record`, `operations/rosters` |
| R2 | Every node fetches each record, and writes its own roster, trust file and authorities from it. | in part | `operations/control_record`, `operations/rosters` |
| R3 | A key that is removed or revoked is shut out, and while the anchor is away too. | in part | `operations/shut_out`, `operations/anchor_away` |
| R4 | With `--need 2`, no one person can weaken the ledger or destroy history, and the log names who made each change. |  | `operations/two_people` |
| R5 | With an HSM the signing key is in no file, and batches go on while one ledger node reaches it. |  | `commands/hsm` |

### The store

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O20 | `init` tries the store before it reads the books, names any missing right or setting, and refuses another ledger's prefix. |  | `operations/buckets`, `objects/roles` |
| O21 | The listed rights are enough for writers and readers, and an object lock works, since nothing is overwritten. |  | `operations/buckets`, `objects/roles` |
| O22 | A batch is in the store about a second after it is saved. |  | `ledger/storing` |
| O23 | Packing changes no answer, any two writers make the same bytes, and a block counts only once it has been read back and checked. **Narrowed: 3.** |  | `store/keeping` |
| O24 | Ledger nodes notice a store that was put back or has lost recent batches, and refill it. |  | `commands/ailing_store`, `store/gone_back` |
| O25 | Ledger nodes mend a damaged object that others can give again, and otherwise `StoreDamaged` fires and the log names it. |  | `store/mending` |
| O26 | `check --store` names damaged objects while the nodes run, and a backup's copy with `.1` after its name mends one. |  | `store/mending` |
| O27 | The loss of a stored header, roster, trust file, piece of evidence or cosignature is noticed by its trace. |  | `store/papers`, `store/traces` |
| O28 | `anchor found --store` copies the whole history, refuses a damaged one, closes the old anchor, and can be run again after a kill. |  | `operations/stores`, `operations/killed_replacements` |
| O29 | `anchor found --lost` keeps a sound anchor, wants `--gone` for a silent place, refills the store from the caches, and names every gap and ended pin. |  | `operations/stores`, `operations/killed_replacements` |
| O56 | Keeper nodes take over packing, and the ledger nodes do it again while none answers. |  | `operations/keepers` |

### Retention and pins

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O30 | A batch is kept for seven years of running time, or as `--keep` says, and then goes, unless it is pinned or among the latest 100. | in part | `store/retention`, `commands/holds` |
| O31 | A retention that would soon remove batches needs `--drop-older`. |  | `store/retention`, `commands/holds` |
| O32 | Each of up to 10,000 pins holds its batch and cosignatures past the retention, and through a restore, until it ends or is unpinned. | yes | `commands/holds` |
| O33 | A folder store on a full disk still takes a shorter retention, `pin` and `unpin`. |  | `store/full_bucket` |

### Backup

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O34 | `backup` copies the history and pins to a folder or bucket with no keys to the store, later only what is new, and with `--follow` each batch as it is stored. | in part | `operations/backup`, `operations/from_the_store` |
| O35 | A run reads back what its newest root rests on, `--verify` reads every byte, and `--mend` copies again what is damaged. | in part | `operations/backup`, `operations/from_the_store` |
| O36 | `backup` refuses if the store has lost batches that the copy has, and past a damaged object copies the rest and exits 1. |  | `operations/backup`, `operations/from_the_store` |
| O37 | After a shorter retention or an `unpin`, a backup removes nothing until `--drop-older`, so a restore from it undoes the mistake. |  | `operations/backup`, `operations/from_the_store` |
| O38 | `restore --drill` names the batch that a restore would reach, beside a running ledger, and writes only to `TMPDIR`. | yes | `operations/backup`, `operations/from_the_store` |

### Restore

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O39 | With most ledger nodes lost, `restore` puts the running survivors back to work with no copy or restart, and can be run again if it is cut short. | in part | `operations/lost_majority` |
| O40 | Survivors that were behind get the missing saved batches from the store or a relay, and no rejected call applies afterwards. | yes | `operations/lost_majority` |
| O41 | A ledger node that a restore gave up or replaced can publish nothing, even if it was only cut off. | in part | `operations/lost_majority` |
| O42 | With every server's disk lost, the store, the anchor, the cluster folder and the unstored files restore the ledger with all history, pins and limits. | in part | `operations/disasters`, `operations/from_trees` |
| O43 | `restore` reaches the newest batch that the anchor or anybody knows of, from a proof server's or open auditor's `last-batches` if need be, or refuses and names the id whose rows `--batch` must give. | in part | `operations/disasters`, `operations/from_trees` |
| O44 | `restore` refuses while the old ledger still saves batches or a log does not lead to `--last-saved-root`, and prints any `--absent` that it needs. |  | `operations/disasters`, `operations/from_trees` |
| O45 | After `restore --no-data`, each node and worker gets its own entries from the store at its first start. | in part | `operations/disasters`, `operations/from_trees` |
| O46 | Within eight days, a restore from a backup brings a lost store's batches, pins and longer retention back, and warns of any batches that it cannot. |  | `operations/disasters`, `operations/from_trees` |

### Upgrade

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O47 | `upgrade` moves all the history on the disks of 2124f31e, dcf91ee or 0.3.0 to a store, and every pin keeps its remaining time. |  | `commands/upgrade` |
| O48 | `upgrade` is safe to kill and repeat, and reads back all that was sent before it deletes anything. |  | `commands/upgrade` |
| O49 | `upgrade --ahead` works while the old nodes run, and each repeat sends only what is new. |  | `commands/upgrade` |
| O50 | Going on without a disk needs `--without`, and without a sound copy of a file `--accept-loss`, which prints each gap. |  | `commands/upgrade` |
| O51 | A new server refuses data that `upgrade` has not moved, and an old program refuses data that it has. |  | `commands/upgrade` |

### Sites

| Id | Promise | From outside | Tests |
|---|---|---|---|
| O52 | With three sites laid out as advised, roots, proofs and cosignatures go on by themselves when any one is lost, and its nodes catch up when it returns. |  | `operations/sites` |
| O53 | `status`, `sites` and `can-stop --site` say truly what would stop without a site, and the last says no while any server has no site. |  | `operations/sites` |
| O54 | The lead moves to where roots come soonest, but is not drawn back within 30 s, nor ever to a node with a raised `election_min_ms`. |  | `operations/sites` |
| O55 | An anchor in etcd gives all that one in a bucket does, and a slot that etcd has dropped never reads as free. | in part | `operations/etcd` |

## Security and secrecy

| Id | Promise | From outside | Tests |
|---|---|---|---|
| S1 | Each route of a members' port serves only its listed roles over mutual TLS, and any other caller gets 403. |  | `operations/rights`, `rpc/rights` |
| S2 | The keys in `monitor/` and `backup/` can only read, but for reporting a backup, and that in `issuer/` can neither submit nor sign a header. |  | `operations/rights`, `rpc/rights` |
| S3 | The desk cannot submit, pin, set retention, change members or keys, certify, cosign, or read the secret, metrics or evidence. |  | `commands/desk` |
| S4 | A delegate's signature counts only for statements up to its mandate's last batch. |  | `commands/statements` |
| S5 | A blind auditor learns no account or amount, and cannot read the store. |  | `rootbook/leaks` |
| S6 | No relay, proof server or auditor is given an account's name, and neither the store nor a backup holds a name or a private key. |  | `rootbook/leaks` |
| S7 | No log holds a secret, tag or account. | in part | `rootbook/leaks` |
| S8 | The public port gives no entry without its tag, and a proof shows nothing of a neighbour's account, asset or amount. |  | `rootbook/leaks` |
| S9 | A receipt for a balance, or a statement with no credential and no absence, reveals none of the account's other assets. |  | `rootbook/leaks` |
| S10 | The page is one file that loads nothing else, stores nothing, and never sends the link's key to a server. |  | `typescript/page-privacy.test` |
| S11 | No file that is given as a receipt replaces a saved page's trust file, so another ledger's receipt cannot pass. |  | `typescript/page-receipts.test`, `protocol/receipts` |
| S12 | An endorsed statement reveals only the totals, and `totals` refuses to write an opened one without `--reveal-balances`. |  | `protocol/totals` |
| S13 | With a demand of two thirds and under a third of the auditors dishonest, two users cannot be shown different cosigned roots for one batch. |  | `operations/two_histories` |
| S14 | `--stolen` voids every statement that the key signed, and no command or old trust file beside the newest brings the key back. |  | `commands/lasting_evidence` |
| S15 | After `retire --stolen`, the published trust file passes none of the thief's headers or certificates, and no command chooses an earlier file for such a header. |  | `operations/leaked_keys` |
| S16 | A node refuses another ledger's secret or data, and an auditor halts on another member's `data/`. |  | `operations/other_ledgers` |
| S17 | Off loopback the public port needs HTTPS or a declared proxy, and a renewed certificate applies within a second. |  | `rpc/public_port` |
| S18 | Every queue and body has a limit, and a full public port makes room for addresses that hold little of it. |  | `rootbook/overload`, `rpc/limits` |
| S19 | Only the page and fully cosigned roots may be cached, and every other public `GET` is marked `no-store`. |  | `scripts/openapi` |
| S20 | Only the key in `admin/` changes the retention, pins, members, keys or limits, and that in `approver/` can only approve. |  | `commands/admin_key` |

## Compatibility

| Id | Promise | From outside | Tests |
|---|---|---|---|
| C1 | Auditors and verifiers of all five earlier releases work unchanged, and auditors keep running through the upgrade. |  | `operations/released` |
| C2 | An older `prove`, Rust library or saved page works with new servers, as do an outside auditor's old `pins`, `rebuild` and `totals`. |  | `operations/released` |
| C3 | Old backups still verify and restore. |  | `commands/released_log`, `commands/released_store` |
| C4 | Data that one release stored opens whole in every later one, and a reader refuses a version that it does not know. |  | `commands/released_log`, `commands/released_store` |
| C5 | No name or field in the cluster folder is removed or given another meaning. |  | `commands/released_log`, `commands/released_store` |
| C6 | Verifiers of earlier releases accept receipts under a file from `earlier-trust/`. |  | `commands/lasting_evidence` |
| C7 | An open auditor moves its own history at its first start, and leaves what it cannot move in `data/old-history`. |  | `commands/own_history` |
| C8 | `desk add` refuses until `upgrade` has moved the history. |  | `commands/desk` |
| C9 | Commands, flags, defaults, JSON fields, settings and metrics are as the reference lists them. | in part | `commands/manual`, `commands/cluster` |

## Where the manual promises less than the brief

1. **B9, "after any crash".** With a folder anchor, which is the default, a cold start waits for every server and enough auditors. A lost majority or anchor needs an operator. An unstored batch that is lost with every disk needs the exchange's file.
2. **B9 and B11.** A snapshot that puts back the anchor with the ledger's disks and its witnesses can have a batch signed twice. That is an open bug, and with a folder it takes one fault.
3. **B8, "durable"** means a majority's log and a hash in the anchor. The tree's files and the store are written later.
4. **B10, "reported as rejected".** A crash gives `unknown`, and the exchange must send again or ask.
5. **B14, "always".** A server that is catching up, repairing or overloaded says 503, and one that is down says nothing.
6. **B15.** `stale` is unsigned. With a folder anchor, a machine that is resumed with its memory can have an old root called fresh for 10 s.
7. **B4, "every batch".** An auditor that outstays the retention skips batches.
8. **B2, B3 and B5** are measured, and not guaranteed.
