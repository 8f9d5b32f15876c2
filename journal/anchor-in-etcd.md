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
