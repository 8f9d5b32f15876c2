# The Raft log, and fitting openraft to it

## The problem

The log's sync is the only write that a batch waits for, and it waits twice: for the request and for the seal. The
log must also take injected disk faults, which ruled out the ready-made stores, and must tell a torn write from
damage, since one is normal and the other means that something acknowledged is gone.

## The files

**One kind of write: an append.** Votes, entries and truncations all go through one group commit.

- *No vote file.* Replacing a file costs two syncs and a rename, on the path of every failover. After the roll
  call a node never votes in the term that it starts in, so whom it voted for need not be kept at all. Only the
  term is, as a record, and openraft's second save of each vote (on learning that it won) costs nothing.
- *No truncation or purge records.* An entry replaces those at or after its index, and names the term before it.
  Replay is then Raft's own matching rule, and holes left by purges, snapshots or lost files need no special case.
- *A mark after each sync.* A bad record before a mark is damage, and one after the last is a torn tail. A field
  in the next record could say the same, but then damage to the last seal of an idle ledger would pass for a tear.
  The mark repeats the term and last id, so a damaged node knows how much it lost. The mark is not itself synced:
  after a power cut the last group may have none, and then the roll call is the only protection. So a lone voter does sync it.
- *A random salt in the file's name and in every header.* Finding the next record after damage means scanning bytes
  that clients chose, and a recycled file is full of old, valid records.
- *Every start rewrites what is not known to be synced.* After a failed sync, Linux can show data that the disk
  never got, and a second sync succeeds. With a plain sync in place of the rewrite, the fault test fails.

**Writing files ahead** helped less than expected. `examples/sync_cost.rs` commits 300 requests of 2.5 MB and 300
seals on each kind of file in turn. One run of the test build, on ext4 on a virtual disk, at a load average of 55:

| File | Request p50 | Request p99 | Seal p50 | Seal p99 |
|---|---|---|---|---|
| Written ahead or recycled | 3.9 ms | 12.6 ms | 1.1 ms | 8.2 ms |
| Growing | 4.8 ms | 18.4 ms | 1.0 ms | 7.6 ms |

The guess was that the small sync would gain most, and it gained nothing. It stays for the request's sake. No append
waits for the next file: if that is not ready, the current one grows.

## Events instead of a state machine

The first plan was callbacks from openraft's storage and state machine. But hashing must start when an entry is
appended, replay at start must not hold the log in memory, and a restore can take minutes. So openraft's state
machine holds only a checkpoint, and the ledger reads one stream from a cursor over the log. Start-up and a
snapshot are the same event, and while the tree is fetched the node goes on taking entries, so the leader's purge
cannot outrun it. The price: a node votes before it has its tree. It does not campaign until then.

## openraft's traps

| Trap | What we do |
|---|---|
| Failover takes the maximum time-out plus a draw | 320 + 180..320 ms. Over 40 kills of real processes, a whole `submit` took 606 ms at the median and 788 at worst. With 39 nodes overloaded on 2 cores for 30 s (roots up to 1.9 s late), there was one term. |
| Its time-out hints are far too short | Ignored. Ours grow with the message. |
| Pre-vote is off, and its default grants everything | On, and implemented. |
| Heartbeats queue behind entries; the core awaits storage | They are plain requests on other connections. Only a new term waits for the disk. |
| A cut-off leader never steps down | See below. |
| Its errors do not say whether a write landed | We never read them. A receipt rides in the entry, and the log itself signs it. |
| Limits count entries | The reader limits bytes, and a window limits what is in flight. |
| An entry can commit before the leader has synced it | `Durable` is an event of its own, and a checkpoint may be ahead of the log. |
| An old disk forgets its leases | Barriers are always ReadIndex. |
| A rolled-back follower stays stuck | `allow_log_reversion`, though the roll call leaves it little to do. |
| Nothing switches voting off | Raft does not exist until the roll call ends. Hand-overs are filtered, and leader restore is off. |
| A snapshot does not hold the log back | It is one small message, and purging is by hand. |
| The stock log stores do not fit | Ours passes its suite. |

**Stepping down.** The library's remedy, `quorum_loss_probe_interval`, silences a leader for at least 640 ms once
its lease has lapsed, so any stall over 320 ms would cost an election, and the leader would still think that it led.
Instead, after 16 heartbeat ticks without a majority we restart Raft inside the process; it comes back a follower.

**A trap that was not on the list.** A leader refuses writes while its lease has lapsed, and accepts them again
later in the same term. A refused seal could be overtaken by the next. Proposals now go in one at a time, each
retried for as long as the term is ours. Without the retry the plain failover test fails too, because a new leader
has no lease yet.

## A bug that the tests found

Seed 1116 of the mixed-fault test, one of the first 1,800 or so, told the state machine to restore without end.
Before it installs a conflicting snapshot, openraft truncates back to the last commit that it knows of, and after a
restart that is an old one. For the length of one sync, committed entries were gone from our log. The loop was the
lesser harm: a roll call in that window would have got too low an answer. Now a truncation only hides entries from
openraft, and they stay until something replaces them, as on disk. The model could not have found this, since it
has no snapshots.
