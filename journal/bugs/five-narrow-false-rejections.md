# Five narrow ways to get a sound batch rejected

**Found by** a model that read the journal and the rules for what earlier fixes had left.

No rule changes, so old logs replay as they did. The tests are in `crates/ledger/tests/cluster/reasons.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `after_rejected`, behind a saved id | The batch began before that id was saved, and [a refused resend](refused-resend-gets-next-batch-rejected.md) then fenced it. | The state keeps the fence that the id had when it was saved. If the ticket passes that, the leader logs one that no fence stops. | `a_refused_resend_does_not_stop_a_batch_that_began_before_the_first_send` |
| `fenced`, though nobody had asked about the id | Past 1,024 fences, the oldest stands on every id. | The leader logs a new ticket for an id that never had a fence. | `the_fences_of_other_ids_end_no_batch_however_many_they_are` |
| `after_rejected`, behind a submit that was told `saved` | That submit was fenced, and then answered as a repeat. | The Rust client calls the batch unknown, so it is sent again. | `a_pipelined_batch_is_not_told_that_a_saved_one_was_rejected` |
| `fenced`, just after a `PUT` was | A submit cannot place itself within 5 ms of a fence, and curl does not wait. | The leader holds that answer for 5 ms. | `a_submit_that_follows_a_fenced_put_at_once_is_not_fenced` |
| `fenced`, after the others had restarted | A node that was cut off [took its late date for the fence's](later-submit-fenced-after-a-restart.md). | Only the date of the leader that raised it counts, and each follower asks for that. | `a_node_that_heard_of_a_question_late_does_not_end_a_later_submit` |

**Failed attempt** Trusting no node but that leader made every ended submit unknown after a change of leader, and `a_leader_that_learnt_of_a_fence_late_still_knows_which_submits_it_ends` failed.

**Cost** One call from each follower for each `outcome` that says rejected, and 5 ms on a fenced `PUT`. The message of `after_rejected` now also names earlier batches of the pipeline.

**Limits** A copied date is late by the time that its answer took to arrive. [A later fix](own-pipeline-told-after-rejected.md) saves the batch in the third case, for any client.
