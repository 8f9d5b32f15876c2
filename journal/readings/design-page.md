# A reading of the design page

A model that had never seen the project followed one batch and one proof through the code, from [the design page](../../docs/design.md) alone. It opened no other
page and built nothing. It reached the end of both, but lost the thread in five steps and had to find it again in the code. It found no fault in behaviour,
which is weak evidence: this was one quick pass along the main path, with no test written.

The test that holds the page to the code checks only that each function exists. It cannot tell that one is off the path, or that a step is missing.

## Where the page claimed too much

| The page said | The code | Done |
|---|---|---|
| The client's check covers "everything". | Nothing signs `stale`, and fresh allows a lag of two batches. | It says both. |
| A wrong root takes a wrong majority. | Every ledger node has the signing key. | It says that this covers faulty nodes, and the auditors a dishonest one. |
| No follower can hold up a root. | The rollback check waits for followers. | It names the exception. |
| Every wait has a limit, and the caller is then refused at once. | `header_with_id` and `Archive::append` wait as long as it takes. | The invariant is now about queues and bodies. |
| A root waits only for the log. | A stuck archive stops new batches. | It says so. |
| A new leader seals what it inherits. | Not what was in its log when its process started. | The two paragraphs agree. |
| A ticket makes "rejected" final. | A submit that has no ticket yet is placed by its age. | It points to `ticket.rs`. |
| A ticket is the log position at which a submit began. | It is the index of the newest decided command. | Corrected. |

## Where the thread was lost

| Step | Objection | Done |
|---|---|---|
| Batch 2 to 3 | Nothing said how an entry reaches Raft. | `Leader::propose` is named. |
| Batch 4 | `Machine::handle` returns no actions. | `next_action` is named. |
| Batch 8 | Nothing said how the request hears of the seal. | `Views::result_at` is named. |
| Proof 3 | The page's own client never reaches the function named. The ledger's end was missing. | `next_round`, `newest_seal` and `prove_at` are named. |
| Proof 4 | The file was wrong, and a server asks others for proofs, not for their ranges. | Rewritten. |

Smaller slips, all mended:

- Batch 1 named only the call that has all its rows already, and batch 11 the wrong one of two `run`s.
- Batch 6 did not name `without_tree`, and proof 5 left out the levels that are rehashed.
- Batch 10 left out the sync that makes a cosignature safe, and had relays replay.
- `commit/mod.rs` and `prover/mod.rs` numbered the steps differently from the page.
- `Driver::publish` claimed to be the only place that signs. Genesis and restore sign too.

## Words and code

The glossary gained batch id and number, blinder, draft, handover, published, row, submit and attempt, and witness. It gives both senses of entry, head and pin.

| Was | Is |
|---|---|
| `Verdict`, and the `Freshness` that gave it | `Freshness`, and `FreshnessChecker` |
| "Roll call" and "seat", in status text, named points and tests | Recovery, and members or votes. A node waits for a peer "to say how far the log reaches". |
| `Witness` in evidence, beside the rollback check's witnesses | `SliceWitness` |
| `Log::commit` and `Log::submit`, which only sync | `write_group`, `call_when_synced` |
| `Quorum::is_split`, beside split nodes | `results_differ` |

`raft/src/log/mod.rs` had 150 lines of methods amid its `mod` lines, and now has them last. About twenty comments and local names that were riddles are rewritten.

## Left

- **"Witness" keeps both senses in prose.** The spec fixes one, and routes and a status field the other.
- **"Board"** is a folder and a setting of 0.3.0. They keep that name.
- **Open, step, share, worker, follower and ticket** each name two or three things, and `Pinned` is no pin. Their modules tell them apart, and renaming them reaches far beyond these paths.
- **Header, cosignature, voter and candidate** are not in the glossary. The page or the type explains each where it first appears.
- **`without_tree` returns `Err` for the usual case.** Its comment now says so. An enum would be plainer.
- **`reports::listen` silently drops a report that it cannot parse,** with the rest of that read. That can delay a seal, but cannot make a wrong one. A log line would help whoever adds a kind of result.

## A second reading

Another model that had never seen the project followed both paths from the mended page alone, and built nothing. Every function named was there and on the path.
It reached the end of both, but had to search the code for three links: batch 3 to 4, the proof servers' end of batch 11, and the server's end of proof 7.
It found no fault in behaviour, again in one quick pass with no test written.

| Step | Objection | Done |
|---|---|---|
| Batch 1 | `open_batch` seemed to be in `exchange.rs`. | Its file is named. |
| Batch 2, 5 | Rows are logged only once 256 are waiting, and the rest go in the close's entry. So a small batch never takes the path that steps 2 and 4 name. | The page gives both facts. |
| Batch 3 to 4 | Nothing said how an entry gets from Raft to the driver. | `Events::next` is named. |
| Batch 6, 7 | Nothing said that the close and the seal go round the same loop as the rows. | It says so. |
| Batch 8 | Wrong: `Driver::publish` wakes no request. | `Driver::show` does. |
| Batch 9 | `forward` sends nothing. The archive is the link at both hops. | Rewritten. |
| Batch 10 | "Once that is synced" read as the replayed tree. Only the header is synced. | Rewritten. |
| Batch 11 | Only a folder was named, and proof servers copy from every feed server, not only relays. | `follow_feed_servers` is named. |
| Proof 3 | `prove_at` runs instead of `prove_newest`, not before it. The wait that the page's own client asks for was missing. | Rewritten. |
| Proof 6, 7 | No step made the proof from the walks, or served the cosignatures. | `checked` joins them, and `root` is named. |

Sixteen comments on these paths were added or rewritten. One was incomplete: `Views::result_at` also gives `None` for a cancelled command, or a result that is no longer kept.

Left, since this reading changed no names:

- **"Publish"** is signing in `Driver`, making a version readable in `Tree`, and accepting in `Follower`. The glossary has only the first.
- **`Driver::show` and `Driver::unshown`** are unrelated: one is about the node's view, and the other about its tree.
- **`Record::Rows`** is also the close, and `Replica::assign_fault` returns `Ok` when this node is the one at fault.
- **The page leaves out** short slices, pipelined batches and a split node's path, although the functions that it names branch on all three.

## A third reading

A third model that had never seen the project followed both paths from the page alone, and built nothing. It reached the end of both, and found every function
named, on the path, and no statement wrong. The page gave each next step. But it searched the code to confirm four calls that the functions named do not show:
the first three below, and openraft's calls in batch 3. This too was one quick pass with no test written.

| Step | Objection | Done |
|---|---|---|
| Batch 1 | "Leads to" hid the file that spawns `Submit::run`, and `run` itself writes no frames. | `Submitter::start` and `send` are named. |
| Batch 10 | `follow` does not call `assign_fault`. Its caller does. | It says that a mismatch ends `follow`. |
| Proof 5 | "Leads to" hid the store's reader, and the slow path was missing. | `Pinned::prove` and `prove_slowly` are named. |
| Batch 4, 6 | Nothing named where actions are performed, or said when the close's own rows are applied. | It gives both. |
| Proof 1, 3 | `prove_all` does not call `fetch_caught_up`, and `next_round` only waits. | `ask` and `hold_rounds` are named. |

Of what the second reading left, the glossary now has the other senses of "publish", short slices and pipelining, and points to a split node's code.
Comments tell `unshown` from `show`, and say at the follower's call what `assign_fault` returns. `Record::Rows` already said that it carries the close.

Left: those names are unchanged, and the walks still do not follow short slices, pipelined batches or a split node. Batch 3 now names openraft's adapter.
