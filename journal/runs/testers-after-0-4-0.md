# Testers after 0.4.0

Models that wrote none of the product tested it as real processes on loopback, each for its own part. The machine was shared, with a load of up to 900, so nothing here speaks of speed. Books were small unless a row says otherwise.
These are the testers' own reports. Their open finds are in [the known issues](../../docs/known-issues.md), and their leads in [the open leads](../open-leads.md#from-the-testers-of-040).

## The release itself, `8fffa523`

None saw a second header, a lost batch, or a wrong root, proof or receipt.

### The tester of the record

It recorded what clients sent and got back under random faults, and checked that against the promises. Its four finds all came from reading the code, and the random runs met none of them.

| Ran | Result |
|---|---|
| Nine runs, with a folder, etcd and MinIO: 362 faults, 3,926 batches, 32,122 proofs and 2,858 receipts. They had limits, 548 approvals and withdrawals, 11,697 verdicts on expiring links, two signers, 8 sites down, 10 moves of the store, 7 restores from a backup and 2 lost majorities. | Known bugs showed in three runs, and nothing else. |
| Four more runs | They failed in the recorder itself, and are not counted. Two of the nine also met a fault of the recorder's. |
| Six runs of power cuts on XFS, under backups, restores, moves and changes of members and keys | Four held. One met the lost next key of an interrupted `certificates add`, and one failed in its own script. |
| 30 kinds of falsified record | The checker caught each in at least one of three runs. One run missed two, which its restores excuse. |

It did not reach Kafka, an HSM, `asset_not_allowed`, `/v1/tokens`, the link service, the truth of `can-stop --site`, a backup in a bucket, or a power cut under `join` or with two signers.

### The tester of clients

It found three hangs, in the Python and Java submitters.

| Ran | Held |
|---|---|
| The spool (582 batches) and `stream` (2,843), with limits, approvals, kills, pauses, renewals and a full disk | 26 reconciled ids of each matched a model, and nothing unapproved was saved. |
| Clock jumps of -600 s to a day under both, in 958 batches | None was dated over 6 s early. A fast clock in an outage dated some up to 13 s late. |
| Python and TypeScript auditors through 167 random changes of keys, kills and wipes | No halt. Every fifth of 3,767 batches was checked, and had both cosignatures. |
| Receipts of 13 batches across three changes of key | Rust, Python, TypeScript and Java agreed. |
| PostgreSQL: four failovers under trades, and `pg_upgrade` from 15 to 18 with unsent batches | The ledger equalled the table each time. |
| `reconcile` of 60 random dumps of about 72,000 rows | It listed exactly the model's differences. |
| A million rows that were crafted into one of 64 slices | Auditors in three languages cosigned, and emptied nodes came back. |

It did not reach power cuts under `stream` or those auditors, their going back across a change of key, a shared spool, NFS, the Rust library or the page.

### The tester of operations

It found a stall of MinIO's, two commands that cannot be repeated, and a loss of regained history.

| Ran | Held |
|---|---|
| A MinIO of four with a compliance lock, in two runs of 200 s with expiry, pins and backups | Each ended in a restore from the backup, and every pin was proved. |
| Ten power cuts of all four drives and every node | Roots were back in 4 to 21 s, with nothing lost. |
| A locked bucket, with a short retention and `unpin` | A restore from a locked backup undid both, twice. |
| TLS to MinIO and etcd | No key, secret or account was in the bucket or the backup, and no signed address in a log. |
| About 560 power cuts at chosen syncs of `restore`, `backup`, `upgrade`, `move` and changes of members and keys | Each repeat finished the job. Cuts under `enrol --replaces` and `split-keys` gave finds, and are not counted. |
| Eight runs beside nodes of `76499c28` | Each change worked or exited 1, and the upgrade then finished. |

It did not reach upgrades from `19374bec` or `2124f31e`, partitions inside MinIO, cuts under `ledger split`, or anything large.

## The first fixes

Each of these testers read some fixes, and tried to break them.

### The tester of links and clients

It found eight faults in [the first fix of links' ages](../link-ages.md), of which five were new. The other fixes held, in one or two runs each.

| Ran | Held |
|---|---|
| Receipts after a newer auditor's revocation, with restarts, and after a stolen one's | Old receipts stayed, and a stolen key's cosignatures ended at its last batch. |
| One proof server's or ledger node's clock from -10 days to +400, with three ledger nodes up | No ended link worked, and no new one was called expired. |
| 131 foreign, altered, old, unsigned, oversized or junk rosters, from mocks, for the Python and Java submitters | Neither dialled an address in them. |
| Those submitters through an added leader, a renewal, a new authority and three new ledger nodes | All 58 batches were applied once. |
| PostgreSQL's guard on committed changes, and `mend` at a limit | Each change was refused, and `mend` went on once it was approved. |

It did not reach rosters after `restore`, or the page.

### The tester of the log and the limits

It found two gaps in the fix for spare columns and files of limits, and none in the fixes for nodes that are behind.

| Ran | Held |
|---|---|
| Two recorded runs with a backlog of two entries, and 104 faults of ledger nodes in 396 batches | No violation. The same seed of one, at a load of 190, missed one recovery of 45 s while MinIO timed out. That looks like overload, and no control ran. |
| A full disk that gives up its backlog, with kills, and beside nodes of 0.4.0 | All eight became level. |
| A restart of every node with 300 batches past the checkpoint | All nine went on. |
| An emptied node on a thin line | It was ready in 23 s, or in 59 and 71 s with the store killed or frozen. |
| New limits while two or three nodes were down | All eight deposits were rejected. |

It did not reach learners, dropped slots, emptied workers, a store that lacks the deltas, or power cuts while a backlog is given up.

### The tester of recovery and upgrades

It found that a restart can still halt old ledger nodes beside one upgraded follower, and that `pins` missed a lost asset list.

| Ran | Held |
|---|---|
| Four rolling upgrades from `76499c28` and one from 0.4.0, each under load with six faults and a going back | All finished. |
| Five put-backs of a store and one of a backup in mid-sweep | Only a small block's part stayed lost, in two runs, which a scrub can mend. |
| A copied anchor under five sets of flags, `upgrade` and `restore` | No fork. |
| The drill and `restore` in nine states of signers and kept folders | They agreed. |
| An offline backup with one or none of three nodes up | It was refused, and passed with the right id. |
| About 2,370 proofs with the anchor 0 to 30 s away | None was lost, and the slowest took 2.83 s. While it was slow, none was fresh at an old root. |

It did not reach full or locked stores in a sweep, Kafka's notes through a restore, or upgrades from `19374bec`.

### The tester of the Kafka reader

It ran one node of Apache Kafka, and found five faults. One of them, a slow read of many partitions, is new, and a stall at a restart has become likelier.

| Ran | Held |
|---|---|
| An upgrade from 0.4.0 with aborted transactions, 30 held debits and 90 repeats, and then with every record expired | The balances were right. |
| Two runs of 70 s with 29 kills and pauses, under limits, early debits, repeats and aborts | The roots matched, and each of 53 events over a limit went to the approver alone. |
| Three connections that were dropped in silence | Roots came again after about 6 s. |

It did not reach several brokers, unclean elections, TLS, `--remake` or restores.

### The tester of the control record

It found four faults, all new. Three take a folder, a command or a signer of 0.4.0.

| Ran | Held |
|---|---|
| Eight moves of a group that two people signed at once from two copies, six with both killed | No receipt was lost. |
| A stolen auditor's replacement, killed twice and finished by a third person | It finished. |
| One person's tries to lower a demand, plant a trust file or change the signing key | Each was refused or ignored. |
| An upgraded cluster of 0.3.0, and servers of 0.4.0, through a rise and a revocation | All 17 receipts verified. |

It did not reach authorities, tokens, the HSM, an absent anchor, restores, buckets or etcd.

### The testers of answers and of restores

At `a8d5c0d4`, one found three gaps in the lease on links' setting and the refusal to feed old proof servers. The other found one in `can-stop`, and a new one in how `restore` files trust files. In the latter's runs `check` passed sound data of 0.3.0 and 0.4.0, the drill passed 12 of 12 beside batches, and a backup restored a lost bucket. It did not reach a backup on a second server.
