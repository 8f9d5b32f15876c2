# Which batch is the newest

## The problem

With one ledger node cut off from its peers, `backup` exited 0 at batch 1 while the ledger was at batch 3. It asked
the ledger nodes in turn and believed the first that answered. An earlier fix had already moved that question from
the relays to the ledger nodes, for the same reason, which shows that no choice of one node is right.

`totals`, `rebuild`, `pin`, `reconcile` and `auditor revoke` took the highest batch of all who answered. That is right
while the majority is in reach, and silently old when it is not. For `revoke`, an old answer fails receipts that users hold.

## The rule

It is the proof server's [rule for freshness](freshness.md), with no lag allowed, in `crates/feed/src/newest.rs`. A batch is
the newest if a `ready` ledger node holds it, and most ledger nodes have no later seal.

| Option | Why not |
|---|---|
| The leader's word | A deposed leader gives it too. |
| A read through the log, as `outcome` does | It needs the right to submit, which the backup must not have. |
| The highest batch of a majority | A batch is published when a majority has logged its seal, which may be before they apply it. |
| Seals alone | Nodes that all started from old disks agree with each other. They are not `ready` until that is ruled out. |

Each node's lowest answer since the question began is kept, so the bound does not run ahead of a busy ledger. The decision is
a pure function. Its test takes every set of answers from 1, 3, 4 and 5 nodes, with every subset silent.

`--batch`, and an `--id` or `--at` that a later header settles, need no majority, so the past can be read with the ledger down.

`can-stop` also held each spare's batch against the newest, until `status` came to count every node's lag from the furthest in
reach. It now only asks that the newest is known, without which the furthest may be cut off too.

Asking the ledger nodes directly would have broken outside auditors, who are promised that a relay is all they need to reach.
So a relay applies the same rule for them, at `/v1/newest`.

## Paths that are not paths

`s3://bucket/x` is a valid relative path. The refusal is put on every argument of type `PathBuf` by walking the command
line's definition, so a new flag gets it without anybody remembering. It covers a first component that ends in `:`, and a
`~` that no shell expanded. `remote:folder` gets through, since `2027-01-01T10:00` must.
