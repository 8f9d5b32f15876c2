# The anchor in etcd

## The problem

Every root waits for one write to the anchor. A regional bucket outlives a site but may take 100 ms, and a quick one is in one zone.
etcd with a member in each of three sites takes one round trip to the nearest other site.

## How to talk to it

| Option | Finding |
|---|---|
| The crate `etcd-client` | Its build script runs `protoc`. `cargo install` would then need a set-up step. |
| etcd's JSON gateway | It needs no new crate, but can be turned off, and does not pass on the name in a client's certificate. Not built. |
| **gRPC by `prost` and `reqwest`** | Chosen. The anchor needs three calls, and `object_store` brings `reqwest` already. Only the five bytes of framing are ours. |

## Years of slots do not fit

A bucket keeps every slot, so that none can be taken twice. etcd's default quota is 2 GB, and at two slots of about 1 kB a second that lasts ten days.

So a claim also moves a key `last`, in the same transaction, and only that key says what is taken. The newest 200,000 slots are kept, with the two that found the anchor.
A dropped slot reads as "unknown", never as free. A node that far behind is also beyond every log, and gets a peer's state.

Deleting frees nothing until etcd is compacted, which by default nobody does. The writer compacts up to its oldest kept slot. That is a day back at full load, so other users' watches are not cut.

The transaction also makes the links of a bucket's slots needless: a claim is one request, where a bucket's is three.

## Which member

A read goes to all members, and the one that has answered first most often, in the last seven, takes the writes. Every node reads each two seconds anyway. A member that stands in for a silent one takes over at once.

At first the last race alone decided, and the reads for freshness raced too. At full size etcd then had 402 calls a second, against a target of 200, and a write took 6.8 ms where the best took 3.5.
Those reads now go to that one member, which makes a third of the calls. Whether writes are quicker for it has not been measured. The members' byte counts suggest that most went through etcd's leader already, and two round trips with a sync are 5.7 ms there.

A member that has just lost its leader drops a write silently, and would answer only at etcd's own time-out. So a request also goes to the next member after 150 ms. Each write has a random mark,
by which its writer knows that the slot is its own when the repeat answers first.

A write still passes through etcd's leader. With round trips of 12, 20 and 30 ms, that takes 12, 24 or 40 ms by where it is (arithmetic). Rootbook does not move another system's leader. The operator's guide has the command.

## Identity

It is the cluster's id, with the key and revision of slot 0. `etcdctl snapshot restore` with the same addresses and token gives the same id, so that is an anchor put back, and no copy. The guide says to use a new token.
One URL that names members of two clusters is refused as soon as both have answered.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The anchor in etcd

The leader notes etcd's members and the length of its log every 10 s. If most members are gone since, as after `--force-new-cluster`, or a snapshot was restored, etcd stands in for no witness: the next cold start waits for them, and `restore` asks for `--absent`. The same holds while there is no such note, as at the first start after an upgrade, or if the user is denied `Status`.
If the named members are of several clusters, a node hears the one that most of them belong to, or else the one with the anchor.

- Put [etcd's variables](../docs/reference.md#the-store) in `store.env`, for a user who may read and write the prefix, and ask for `Status`.: etcd 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11 give `Status` only to the role `root`, and `init` warns if it is denied. `restore --drill` needs the variables too. Relays and proof servers never use the anchor, and need none.
- Set `--auto-compaction-retention=24h`, and do not lower `--max-request-bytes`.: Ledger nodes keep the newest 200,000 slots, and compact all of etcd up to the oldest. If that is denied, they log a warning, and etcd fills.
- Never put etcd back under a running ledger. Restore a snapshot with a new `--initial-cluster-token`, and then [replace the anchor](../docs/runbook.md#the-store-or-its-anchor).: With the old token only the length of its log shows it, and a snapshot of every member's disk is [never noticed](../docs/known-issues.md#forks).

### The store

Renewed certificates are read once a connection fails. etcd keeps the newest 200,000 slots, and ledger nodes compact it up to the oldest of those.
