# Nodes that are behind

## The problem

A tester of the system's edges, a model, found three ways in which a ledger node that had fallen behind never came back. Each broke one clause of a rule that nobody had written down:

**A node that is behind holds a bounded backlog, pays the same for each batch however far behind it is, and needs nothing that expires while it catches up.**

| Clause | Bug |
|---|---|
| Bounded | [A slow node fills its disk with its log](bugs/slow-ledger-node-fills-its-disk-with-its-log.md), and [a thin line fills the leader's](bugs/slow-follower-fills-the-leaders-disk.md) |
| The same for each batch | [A returning node replays in quadratic time](bugs/returning-ledger-node-replays-its-log-in-quadratic-time.md) |
| Nothing that expires | [An emptied node downloads the tree for ever](bugs/emptied-ledger-node-downloads-the-tree-for-ever.md) |

## Bounding a follower's log

| Option | Verdict |
|---|---|
| Have the leader wait for the slowest node | One slow node would stop roots. |
| Acknowledge everything, and drop the backlog for any peer's checkpoint | A batch that was committed on this node's word could be left on one disk. The model finds that run. |
| Refuse entries, and close the stream | The leader dials again after 40 ms and sends its whole window of 32 MiB. The stream would also have to be refused as it opens, when the follower cannot tell whether that leader has committed. |
| **Stop reading the stream** | Chosen. To the leader the node looks paused, which is a well-tried case. Each message says whether its leader has committed in its term. |

Only entries that are committed and unread count, since the state machine can get through those unaided. Three things could still jam, and each has a rule and a test:

- **A new leader needs this node's log to commit,** while this node waits for a batch that the leader can publish only then. So a leader that has not committed in its term is always heard. The model jams without that.
- **A state machine that is stuck for good** takes a peer's checkpoint, as when etcd has dropped the slots that it needs. That checkpoint had to lie on its own log, which now stops short of it, and on an idle ledger no purge would ever send one. So the node takes entries up to the checkpoint that it wants. The review had not foreseen this one.
- **The reader must not be gated on the commit.** The limit on reading ahead is in the cursor, which still reports commits, and not in `wants_more_log`, which would hide them.

The limits are settings of their own, and not `log_kept_*`. Tests set those to 0 or 2, where a level follower would have stopped at every commit.

## The leader's side

Reading openraft's `try_purge_log` showed that it purges nothing that a stream has yet to send. A follower that answers slowly, but within its patience, therefore kept the leader's whole log. Holding a follower would have made that common. The leader now ends such a stream once it holds up a backlog's worth.

## A disk that is already full

The review proposed taking a peer's checkpoint whose batch is stored. That needs the ledger's knowledge inside Raft's loop, and a store that answers.
Raft already has a call that shows more: with its own Raft stopped, the node has the leader commit a fresh entry. A majority of the others then holds all that the node would skip. The log never ends earlier than before, so no vote becomes laxer, and the recovery's model is unchanged.

A first version deleted the spent files and then filled up again. With under 288 MB free no next file was ever prepared, so the log stayed in one file that no purge could free. It now gets an empty next file.

## Deltas after a download

| Option | Verdict |
|---|---|
| Peers keep their deltas for a node that is fetching | One slow node would fill the sound disks. |
| Every restore reads from the store | A node that was down for a week would replay the week, where pieces take minutes. |
| Replay from the store up to some count of batches | Any count is too small for some line. |
| **From the store, for the batches after the pieces that it has fetched** | Chosen. It gains whenever its line is quicker than the load. |

The tree remembers its download until it next computes a batch itself. With a bounded log, a long download ends in a checkpoint and a second restore, which would otherwise have met the same fault.
The node asks its peers, who read the store, so a worker takes the same way. That costs the peers' links what the deltas weigh.

## Checks

`crates/raft/tests/backlog_model.rs` has three voters, three entries, a restart and a full disk: 2,950,952 states. Five entries and two restarts passed 44 GB, and were given up.
The simulator's nodes now hold 8, 14 or 1,008 entries. With `kill` of one node of three for 20,000 batches, the script's node was level within its limit, where it had needed about 250 s.

## Not done

- A head keeps its cache for a silent worker, relays evict each other's old batches, and a relay cannot catch up an auditor that is over eight days behind.
- When a majority needs a follower that lags, roots wait for its whole backlog, though a checkpoint might be quicker.
- Recovery copies the log up to its floor whatever the backlog, since the floor is a rule of safety. A node that is restarted again and again while it is stuck can so fill its disk, and then frees itself.
- The simulator has no theme that slows or empties each role for ten times every window, and no benchmark times 50,000 missed batches.
