# The checks and riskiest changes since `0dbe3a49`

A model that wrote none of them read the changes to existing tests and checks from `0dbe3a49` to `f9d2e65b`, and seven changes to the product.
**Every verdict comes from reading. Nothing was compiled or run.** It found no fork, no wrong proof and no lost batch.

## Faults

| | Fault | Takes | How sure |
|---|---|---|---|
| 1 | A restore from an old copy of the cluster folder trusts a stolen key again, if a shut-out revoked it. | The anchor away, then every server and the newer folder lost | Fairly |
| 2 | An auditor that follows no records takes no more rosters, once a shut-out has lost to a rival. | The anchor away, and a change from an old copy | Fairly |
| 3 | A keeper's snapshot gets its manifest with no look at whether its parts are there. | A keeper that is aimed at a current copy of the store | Sure of the gap, less of the harm |

**1.** `store_records` stores only the chain, so neither the store nor a backup has a shut-out. They can have its roster, which names the new trust file.
`take_newest` takes that roster, but `require_current_under` returns at once if the folder has any record, and `Control::trust` goes by the newest record. So the restore signs and publishes the old trust file.
At `0dbe3a49` it refused with "it is an old copy". Once people sign, `later_edition` looks at no stored roster, so a stolen desk's key is admitted again too. Any server that still has the shut-out puts this right.
Storing shut-outs would mend it. So would refusing when a later stored roster ends a key that the records do not.

**2.** The shut-out's roster and the rival's have one parent, and every later roster descends from the rival's alone. `Membership::take` refuses a roster that was not derived from the one in force.
Members that follow records get past that through the record. Outside auditors with none, and those of earlier releases that fetch rosters, do not. They lose the feed at the next change of the relays' keys or addresses,
until somebody stops them and copies `roster.toml`. In `anchor_away.rs` every member follows records.

**3.** `pack_parts` reads the start of each part before it writes the manifest, and packs the block itself if one is missing. `derive_snapshot` checks only that the keeper's cells give the root.
A keeper is refused a share only if its store lacks the newest batch, which a replica may have. An interim snapshot is then made without parts. A lasting one is checked again, but that check is dealt out too.
If the replica lacks the manifest, the check fails and the floor stays. If it has it, the floor can rise onto a snapshot that only the replica holds. Calling `check_preambles` there closes this.

## What a keeper is trusted with

- **A block is sound on the keeper's word.** The keeper reads it back against the signed digests, and the ledger node sees only that each part begins as a part does. The batches' own files may then go.
  Partial work is not taken: every share must be done, and the count of parts must fit.
- **So is a scrub.** Any answer that is no error passes `CheckBlock` and `CheckBatch`. In `whatever_keeper_nodes_do_the_same_is_made`, the wrong answers are all of an impossible form.
- Readers check what they read, so a faulty keeper can lose history, but give no wrong answer. The same is true of one faulty ledger node that packs.
- **Its member's key can do little:** health, status, rosters and control records, which include the limits. It may not fetch or offer shut-outs, which looks like an oversight, and is harmless since other servers offer them to it.
- **Its keys to the store can do more than it needs.** The manual and `store.conf` give it a ledger node's. It only reads, and adds parts. With those keys it can also delete history, write the policy and, by default, write the anchor's slots and control records.
  It reads every open delta too, so "no data and no secret" should not be taken to mean that its machine needs less care.
- The roster lists it with the role `exchange`. A server of an earlier release gives an unknown name with that role all of the exchange's rights, so add keepers only after every server is upgraded. Whether `keeper add` enforces that was not checked.

## Changes in which nothing was found

| Change | Why it holds |
|---|---|
| `859b10e8`, only changed cells are hashed | The reader takes hashes, then the state, then heads. A step is in `staged` before it writes, and every change of a cell moves its head past the version's count, also when a cache is replayed. Undoing and resizing change the epoch. Overflow cells never take this way. |
| `b6f06020`, a start from `last-batches` | Each file must have the ledger's signature, its table's digests and a link to the batch before. It must be no later than what was accepted, and a source must have reached it. A file that fails is fetched, and accuses nobody. |
| `ecdfa6d6`, no stored delta is fetched back | The note never raises the floor past the oldest delta on the disk, so it drops nothing. While the store fails, the whole queue is still copied. |
| `db2e95d5`, bursts | The same requests go in the same order, each wait ends within 20 ms, and no rule of the commit is touched. |
| `c4395176`, a step on every thread | The clock picks only the number of threads. Which slices step, and with which rows, does not depend on it. |
| `229570e4`, shut-outs, apart from faults 1 and 2 | Only the anchor adds to the chain. A shut-out passes the same check of signatures as a record, and on top of a rival it only ends keys. |

Two small things in shut-outs give no signer a new power. `weakening_of` names only the first weakening, so one that lowers a demand may also change an auditor's groups, which a rival then undoes.
And a shut-out counts for nothing while the record before it is damaged, which after a rival admits its keys again on that member.

## Checks that are weaker

None was seen to hide a fault, apart from the first.

| Check | What was lost |
|---|---|
| `an_old_copy_of_the_folder_learns_from_the_store_who_was_shut_out` | Its refusals went with the guard, which is fault 1. With the store whole it now runs only a drill, and demands only success. The real restore learns from the backup. In `control_record.rs` the anchor has the record too, so neither shows the store alone telling. |
| `6b4e68c6`, a put-back anchor | The product is right: a node whose log is past the anchor publishes nothing, is not `ready`, and names the remedy, as the guarantees say of a shortened anchor. Where all wait, the test is stricter, since it follows that advice and demands the root. Where some have halted and others wait, it no longer demands the saved root of any. |
| The simulated spool | It replaces any batch that stops on `limit:`, also in runs with no limits, and nothing checks that reason. A false one used to leave the spool stuck. It should ask `has_limits`. |
| The checker's `too_much_in` | For a submit it is strict: the amount, the limit in force and the approvals. As the answer to a question about no particular submit it passes unchecked, even with no limit ever set. `overdraft` has the same gap. |

## As strict, or rightly replaced

| Check | Why |
|---|---|
| `backup`, `rotation` | Each refusal is still demanded, of a server that can take no record. Keys are now sent, so the refusal for a key that was not copied moved to a read-only folder. |
| `shut_out` | A change needs one ledger node or the anchor, not most nodes, by design. It still fails while most refuse the record, and `certificates use` still needs most. |
| Old copies in `rosters`, `members`, `leaked_keys`, `lasting_evidence`, `signing_key`, `unfinished` | They demanded a refusal. They now demand success, and all but the last compare the files to show that nothing was undone. The deleted test of a rival roster became two more cases of another. |
| The key that was marked by hand | `control_record.rs` has it with a real earlier release, and also demands that a theft stays. |
| `slices_that_do_not_fit…` | The same figures under a small `largest_batch`, and a new case under a large one. |
| `steady_writes` | Its set-up moved into a type. The seed, load, limits and power cut are the same. |
| `--spans` | A wounded small block is excused only if a large one has its batches and none of it is left. Every kept batch must still be rebuilt. |
| `--limits` | Only a watching operator skips the change of key, and only in this new mode. |
| A keeper counts as ready with no batch | It holds none, and the simulator demands that it says none. |
| `d696eaca`, the loom model | The other cell's words are plain memory, so changing it during the race could pair a new head with a state older than real fences allow. The change moved to before the threads, and the modelled cell still races. But no head is modelled, though the new way rests on when heads are read, and no case shows that way failing without its fences. The threaded test in `versions.rs` does run it. |
| The clients' tests, Kafka's, the ledger's harness | New signatures and more cases. Kafka's runs without limits keep their 30 batches. |

## The guarantees

No promise is narrowed. The one new row, on a blind auditor's fingerprint, states what the auditor's and design pages already said at `0dbe3a49`. The page has fallen behind in four places:

- Progress needs the HSM, where the signing key is in one.
- Every change of members or keys that is no shut-out now waits for the anchor. The list of what waits does not say so.
- Keeping history assumes that keepers do what they say, and that their keys to the store are private.
- It says that no simulated run made a medium or large block. `--spans` makes both.

## Since then

The three faults are fixed, each with a test, and the guarantees say those four things. Nobody else has read those fixes.

Another model, which wrote none of the checks, made the three weaker ones strict again.

| Check | Now | Shown by |
|---|---|---|
| A put-back anchor | Whether old nodes wait or halt, the test runs `anchor found` or `restore`, and demands the saved root. | None halted in 16 runs, so a new test makes them. `restore` also brought the root back in 3 runs of 3 where all waited. No run had some of each. |
| The simulated spool | A stop at a limit must name a `most_in` that was set, and a greater amount. | The 45 seeds of `search --limits` pass, with 18 such stops in five of them. No false stop was planted. |
| `too_much_in` and `overdraft` on a question | Each must be true of a submit of that id. | Two falsified records. The old checker passed the first, at which the test stopped. Eight true answers in a `torture` run of 2,685 batches pass. |

It also read three later changes to tests. None hides a fault.

| Change | Verdict |
|---|---|
| `957fb75d`: the exchange's library may depend on `signer` | Right. That crate listens on nothing, and the test still demands the exact list. The library never makes a signer: `client` needs it for ledger folders. It does cost an exchange `cryptoki` and `libloading` in its build, which the test cannot see. |
| `34f6afb8`: the operator restores with the spool's current file | As strict. The rows must still give the anchored root, so had a replaced file been applied, `restore` would refuse and the seed fail. If the second writer's batch is the anchored one, the operator still gives the spool's, which can only fail a sound run. |
| `ebda8326`: `a_record_reaches_far_nodes…` waits for the store | Only set-up. The test kills the one relay, so an unstored batch rightly needs its rows. `anchor.rs` and `after_restores.rs` test that case. |
