# Writing the anchor while the seal commits

**Not kept, since it is not yet safe.** It is [a patch](../experiments/anchor-beside-the-seal.patch), with its model.

## The round trips

| In turn | Why |
|---|---|
| The exchange to the leader, and back | |
| The close to a follower, and its result back | No one node's result is signed. |
| The seal to a follower, and back | A published batch is sealed in most logs. |
| The write to the anchor | No rollback gets past it. |

With sites 12 ms apart, and etcd across them, the last three are at least 36 ms. Only the last two could overlap.

## The design

A slot may end with one batch whose close is committed and whose result a majority has reported, though its seal is not committed. Release still waits for both.
A later leader seals that batch from the slot. It cancels nothing of an earlier term until it has taken a slot itself, and a deposed leader that has seen such a slot writes nothing early.

The model has three terms and two batches, with deposed leaders and late writes. In its 4,876,568 states the log can always follow the anchor. It cannot if the close is uncommitted,
if a leader cancels at once or cancels what it has promised, or if a deposed leader goes on.

## What it gains

- On one machine with a folder, [0.8 ms of 7.1](close-to-root.md). Across sites it should save a round trip, which was not timed.
- A slot can take three batches of a backlog with only two seals logged, so proof servers stay fresh. At 100 ms a write that is a ceiling of 28 batches a second, against 18.7. That was not timed either.
  Without it, 20 a second cannot be met, unless freshness allows a lag of three.

## Why it stays out

- **A slot no longer names its seal's commit.** A node with an old disk may start on any log that reaches the commit in the last slot. With the third node away, a majority could then run without the seal
  of a *released* batch, until its leader logs that again. A follower that shows the header just then would halt them for good, since `examine` counts on a seal in most logs.
  This was found by reading. The model takes Raft as given, so it has no old disks, and no scenario of the simulator met it.
- Three batches to a slot need `max_unsealed = 6`. `restore` and the rollback check take that setting for how far a witness may trail, and a test of `restore` failed at once.
- A change of members waits for the anchor to know the newest commit, so even the first would need the anchor. One scenario failed for that.

Whoever takes it up should put closes and seals into `tests/model/anchor.rs`, and have `examine` and `pass_to_log` ask the anchor before they halt. The patch's cluster tests compile, but have not been run.
