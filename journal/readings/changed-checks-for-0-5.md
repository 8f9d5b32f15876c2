# The checks that changed for 0.5.0

Five models that had written none of these changes read them, to see whether any check had become weaker. They ran no Rust test. [Five had](#weaker-and-not-yet-mended), and those are not mended yet.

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
| `two_people.rs` takes a proposal's name from the message, and expects a proposal where it expected "nothing is changed". | As strict. One person is still refused, and `past_terms.rs` signs such proposals. |
| `anchor_away.rs` waits for the restarted etcd. `routes.rs` lets the approver call `GET /v1/control`. | As strict. |
| The Kafka tests run on Apache Kafka, and 0.4.0's note is only decoded. | Stricter on the whole, but see below. |
| Two scripts take the file to approve from the message. | As strict. Both still fail on 0.4.0. |
| `Site::lose_last_batches` renames the folder that it removed. `commands/limits.rs` expects one more sentence from `outcome`. | As strict. |
| The test of withdrawals demands the line "In force". | Stricter. |
| The simulated operator repeats an enrolment that left no roster. | As strict. But it goes by the missing file and not by the message, so an enrolment that said "done" and wrote none would be mended in silence. |

One test was wrong in itself. A new case in `control_record.rs` called a missing `links_ended_ms` a weakening, which let [a command of 0.4.0 jam the record](../bugs/command-of-the-last-release-revives-ended-links.md).

## Weaker, and not yet mended

| Test | What it no longer shows | Wanted |
|---|---|---|
| `hsm::a_wrong_pin_is_tried_once` | That a wrong PIN is tried only once. By reading, every test passes without the guard in `log_in`. | A count of the logins |
| Kafka's aborted events | A leader's crash. Three became one clean stop, and no partition is added under trades. | A kill for the move |
| Kafka's `security.rs` | SASL PLAIN, which `--help` offers | A case for it |
| `after_every_disk_is_lost` | A new connector after a restore | Both the running one and a new one |
| The test of a backlog's date, which went with that behaviour | Nothing in its place shows that a backlog is dated by its close. | Such a test |

The test of a topic that is made anew also leaves one case to a race, since it no longer freezes the connector.

## Read only by their authors

- Two tests of a halted proof server expect 503 and not 404, since such a server is stale.
- `commands/balancer.rs` has a time-out of 60 s.
- The script for an older proof server that honours ended links no longer waits for that server, which is not fed.
- Testers' Kafka scripts were also run with their set-up on Apache Kafka.
- `b2d1f38e` closed two races in the Kafka tests.
- The checker, and the scenario of a proof server that is cut off, expect a stale server's 503 for a batch that it lacks, as promise 3 says. The checker judges it by the rule for the 404.
- The test of a server with a removed one's name now demands a new name, since no command gives one again. So no test reaches a name that 0.4.0 gave twice.
- The search for test tools in `rootbook` takes only crates from `testing/`, whose `kafka` folder is none.

A script that delays or counts only the GETs of a MinIO's slots no longer sees them, unless its proxy hides that it is MinIO.
