# A restore that cannot fork

## The problem

A backup is always behind what was published. Start a ledger from it, and the next submit gets a second header for a
batch that auditors have cosigned. Nothing can take either back. There are three ways to get there:

1. Somebody holds a later header than the restored ledger.
2. The old ledger is not dead, or comes back, and signs beside the new one.
3. Nobody runs a restore at all: most disks are simply put back to old copies.

## The backup is a follower

(A backup is now [a copy of the store](restore-from-the-store.md#a-backup-is-a-copy-of-the-store).)

The [one restore procedure](restore.md) already makes a checked tree from the feed, keeps what it fetched across a
crash, and replays deltas onto old segments. Run by a command into a folder, that is a checked, resumable, incremental
backup with no new format, and run with no sources it is the offline check. It needed two changes: to give up after
a time, and never to replace outdated slices, which would spoil a good backup if the run were then cut short.

| Set aside | Why |
|---|---|
| Copying a ledger node's `data/` | Segments are replaced and deltas pruned under the copy, and nothing is checked. Worse, it includes the log, so the copy can be started, and signs. |
| Keys in the backup | It is written every hour and goes to many places. Keys change seldom and should go to few. |
| Asking a relay for the newest batch | One that is cut off would let the backup age with no error. A ledger node is asked. |

A backup has no log, and a node with no log never starts a cluster. So only `restore` can turn one into a signer.

## The order of a restore

1. Ask every relay, proof server and auditor, the exchange's `seen`, and any old disk at hand. Replay to the newest
   batch that any names. Refuse if one is silent, or if a ledger node answers here or feeds a relay.
2. Give the ledger nodes and the exchange new TLS keys, with no overlap.
3. Do step 1 again, with the new exchange key.
4. Write the log.

Step 3 is the proof. A relay can answer the new key only if it has the new roster, which lacks the old ledger's keys.
So its answer is also its last word on the old ledger. The first pass is there so that an ordinary refusal changes nothing.

The old ledger signs only what an exchange submits, and its roster lacks the new exchange key. If it comes back with an
old copy of the exchange too, it starts cold, asks the relays, gets 403, and takes no batch.

| Set aside | Why |
|---|---|
| Fencing by a new signing key | The header that hands over is itself batch N + 1 under the old key, and the old ledger can sign its own. |
| Skipping batch numbers | The specification links each header to the one before, and every verifier would change. |
| A majority of relays | Any one relay may be the only one that got the last batch. |
| A relay's `/v1/head` | It shows whole batches only. A relay passes a header on before the delta is all there, so it now tells the newest that it has heard of. |

**A header with no delta** needs no bad luck: the exchange is answered without waiting for any relay.
Refusing is safe, but would end the ledger. A header is a function of the rows, the time and the next key, and it
carries the last two. So `--batch` runs the ledger's own judge on the exchange's file, and takes the delta only if the
header comes out the same. Nothing is signed.

## The old log

A ledger node's archive is written behind its log, so a surviving disk can hold a published batch in the log alone. With
no other witness, a restore stopped short of it, and the next submit forked. It now replays each sealed request through the
ledger's own judge, and signs only if that gives the sealed hash. Ed25519 is deterministic, so the signature is the old one.

(This choice was wrong, and [the operator now decides](cold-start.md#a-seal-that-only-a-log-holds).) One disk cannot tell whether its last seals were committed. Dropping them may lose a batch that was saved, and taking them
may apply one that a later leader voided. We take them, as Raft would if it elected that node, and list their ids.

| Risk | Rule |
|---|---|
| A seal was voided, and somebody holds the true header | A log that any known header contradicts is ignored, and the relays' deltas are taken first. |
| Two disks disagree | The later log decides, by Raft's order. |
| The true header turns up between the two passes | A header that nobody has shown is signed only in the last pass. |
| A refusal leaves such a batch in the work folder | A marker makes the next run start from the backup. |
| Damage hides later seals | A refusal, unless another log goes as far. |

## Rolled-back disks

A start used to ask the relays for one second, and then go on. With every disk rolled back, the relays down and no
header from the exchange, the first release saved ids 2 and 9 both as batch 2; the same script now gets `unknown`.
Waiting for a relay at every start would let followers hold up roots.

The roll call already makes a restart safe if any ledger node stayed up. So a node now waits only if no peer has been
vouched for since its own start, and then any one witness will do: a relay, a proof server, or the exchange's header.
Followers can thus delay a root only when all ledger nodes have restarted, every relay and proof server is down, and
the exchange has lost its last header. The exchange can always end that by showing it.

The first version waited whenever the roster listed a relay, and two of the ledger's fault tests failed. In one, every
node lost power under the very first batches, so the exchange had no header to show, and the relay had never run. The
ledger waited for ever for a witness that could know nothing. A node now waits only once a relay has answered it with
a header, which it records on its disk, or [a peer says the same](assumptions.md#forks).

## What is left

- One witness was too few, and [the rule has changed](old-disks.md#a-majority-of-old-disks). Every witness within reach may still be old.
- A rollback to batch 0, or to before any relay or proof server had followed, looks like a first start.
- A header that only lost disks held gets a twin. Nobody outside saw the first.
- An old ledger that reaches no relay, fed by an old copy of the exchange's key, can sign. No follower accepts it.
- A restore forgets the fences behind "rejected". Attempts under way die with the old exchange key instead.
- Each backup run follows the headers from genesis, which is 23 GB for each year at two batches a second.

## What the tests found

`crates/rootbook/tests/operations` has each case on real processes. One killed two ledger nodes of three and waited for
the third to call itself `stale`. It said `ready` for the whole minute: a follower that cannot win a trial vote never
leaves its term, so it went on naming its dead leader. `can-stop` would have believed a node that was cut off in that
way. A follower now forgets a leader that has been silent for `stall_ms`.
