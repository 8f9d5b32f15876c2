# The checks that changed for 0.5.0

Two models that had written none of these changes read them, to see whether any check had become weaker. They found none that had, and ran no Rust test. The changes in the last table have been read only by their authors.

| Change | Verdict |
|---|---|
| `commands/links.rs` and `bench/cluster/proofs.sh` give `--revive-ended`. | Stricter, since the test first demands the refusal. |
| `rpc/routes.rs` lets two more roles call `GET /v1/clock`. | As strict. The list is still exact. |
| `fuzz/src/files.rs` holds kept cosignatures to `ever_counts`. | As strict for its trust file, which has no earlier terms. So it covers no postponed key. |
| `forgetting_in_steps` locks a row with `for update`. | As strict, and it was run. |
| The script for `mend` at a limit approves beside it. | As strict. It failed with the old recipe, and passed with the new. |
| `kill_at_files` deletes `births`. | As strict. But no test reaches the refusal of a closed anchor that is a copy. |
| Four tests give `backup --offline` a `--last-saved-id`. | Stricter, since each now fixes that id too. |
| `cluster/notes.rs` reads notes by `note_of`. | As strict. |
| `results_of_every_kind_give_the_slot_of_version_1` demands the very bytes. | Stricter. |
| The slow anchor's script delays HEAD too, and its control is back at 0.3 s. | Stricter. It had been deleted as fixed, but failed 4 of 11 runs under load, and so is back. |

One test was wrong in itself. A new case in `control_record.rs` called a missing `links_ended_ms` a weakening, which let [a command of 0.4.0 jam the record](../bugs/command-of-the-last-release-revives-ended-links.md).

## Still to be read

| Change | Why it was made |
|---|---|
| `two_people.rs` takes a proposal's name from the message, and expects a proposal where it expected "nothing is changed". | Proposals are named by their content, and that refusal's advice caused a bug. |
| `anchor_away.rs` waits for the restarted etcd. | It failed once under load. |
| `routes.rs` lets the approver call `GET /v1/control`. `a_wrong_pin_is_tried_once` is unchanged, but shows less. | The approver follows the record. The rule for a PIN has a unit test. |
| The Kafka tests run on Apache Kafka. That of aborted events has one move of the leader, where the mock had three crashes. SCRAM and a client certificate replace PLAIN. | Tansu and the mock are gone. |
| `only_a_batch_that_leaves_old_arrivals_behind_is_dated_by_its_events` is deleted, and 0.4.0's note is only decoded. | A backlog is no longer dated by its events, and notes have a new version. |
| Two tests of a halted proof server expect 503, and not 404. | A halted server is stale. |
| `Site::lose_last_batches` renames the folder that it removed. | It raced with a running auditor. |
| `commands/limits.rs` expects one more sentence from `outcome`. `commands/balancer.rs` has a time-out of 60 s. | |
| The set-ups of three testers' scripts changed. Two take the file to approve from the message, and one no longer waits for an old proof server. | That file has a new name, and that server is no longer fed. |

A script that delays or counts only the GETs of a MinIO's slots no longer sees them, unless its proxy hides that it is MinIO.
