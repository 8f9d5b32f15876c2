# Auditors that watch each other

## The problem

Evidence went from one auditor to the others only through relays, which the exchange runs. A ledger that showed two histories was caught only if somebody mailed heads and ran `auditor compare`.

## The design

Each auditor publishes a small signed bulletin every 3 s, on a port or in a bucket of its own, and reads those of the peers that its own `node.toml` names. The options were argued, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who names the peers? | Each auditor's operator. | The roster, which the exchange writes. |
| Push or pull? | Pull. An auditor behind a firewall needs only a bucket, and nobody can send it anything. | Posts to each peer. |
| Which headers? | The newest, and the handovers. A header names all before it, and whoever is ahead has the other's batch among its twelve days. | The last hundred, at 72 kB a poll. |
| Which evidence? | Forks, broken links and incoherent tables. Of a bad slice or asset list, only the faulty header. | Blind slices too. Those reach 64 MiB, which a liar could have everybody fetch, and they show the world which paths changed. |
| How does a bucket hold something that changes? | Two names that take turns, each removed and made again. | Rising names, which need a listing, so that a plain HTTPS address would not do. |

Whoever is given the same faulty header finds the fault in its own replay, and whoever is given another sees a fork. So the slice need not travel.

## What a peer can do

Nothing, without the ledger's signature. A header that differs becomes evidence of a fork, and that and a peer's own evidence go through `founded`, which judges the relays' too. So stolen keys void the same pieces here.
Each peer has its own loop, 10 s for a call and 256 KiB for an answer.

A relay's evidence waits until the sound batches before it are cosigned, and asks the relays for their head to know when. A peer's halts at once, since that wait is in the exchange's hands.

The auditor's own signature is not needed to halt. It is there so that whoever sits on the way cannot answer "agreed" for a peer that it has cut off. That peer shows as `silent`.

## Two cases that a head alone misses

- **A peer that is always a little ahead** never has a head that the reader holds. So the reader keeps one, and compares it when it gets there.
- **Two histories that hand over to different keys** have heads that neither side trusts. The handovers are under the key that they share, so each bulletin has them. An auditor keeps its own list, since a relay could leave one out.

## What it takes

`peers.rs` in the operations tests runs three whole copies of a ledger, each with its own relay and one auditor. In one run of a debug build on a busy machine, from the second history's first batch:

| Auditor | Learnt of it from | Had halted after |
|---|---|---|
| The one that was ahead | The second's head, in a MinIO | 4.8 s |
| The second | The first's evidence, on its port | 9.0 s |
| A third, which was shown no batch | The second's evidence | 14.0 s |

A hop takes up to 3 s to publish and 3 s to read, so a minute covers a chain of nine.

## What is left

- An auditor that only watches a peer which is ahead, and is shown no more batches, stays at `ahead`. The peer sees the fork if it watches back.
- The Python and TypeScript auditors, and those of earlier releases, neither publish nor watch.
- A change to `[peers]` needs a restart. All buckets are read with the process's one set of keys, so give a peer's by its public HTTPS address.
- A handover from before an auditor had `[peers]`, and before its last hundred batches, comes from a relay's list.
- No alert rule uses `rootbook_peers{state="silent"}` yet.
