# Raising the most rows in a batch

`init --max-rows` was fixed for good, so a ledger that outgrew it needed a new ledger. Founding with the most is no answer: nodes set memory aside for 100 versions of the largest batch,
which [once cost a quarter of the throughput](full-load.md).

## Where the limit lives

| Option | Verdict |
|---|---|
| A setting of each ledger node | A batch would be too large for one leader and not the next. |
| The store's policy | No root may wait for the store. |
| A command in the log | Chosen. It is sealed and anchored like a change of key, so every voter has the same limit at the same place. |

Each slot of the anchor carries the limit on, so `restore` has it even from an older copy of the cluster folder. Headers and deltas never stated it, so auditors of 0.3.0 follow as they are.

**It never falls.** A client whose batch is over the limit asks `outcome`, and takes "saved" to mean saved with other rows. That is true only if no saved batch is over the limit.

**A client's limit may be old.** The Rust library sets out with the leader's last ticket, so the first large batch after a raise was rejected. Both libraries now ask for the limit again before they reject a batch for its size.

## Memory

A node shares out its memory when it starts. Doing that again while it runs would mean rebuilding its tree at another depth, under the very load that called for the raise.
So `max-rows` edits each `node.toml`, and raises the limit only once every server that answers has restarted with it. A node that is too small says so then, while nothing depends on it yet.

`--now` skips the wait. A node that is sized for less stays right, since changes that do not fit spill to its disk. That also covers auditors and nodes that were down. How slow it then is at full size has not been measured.
