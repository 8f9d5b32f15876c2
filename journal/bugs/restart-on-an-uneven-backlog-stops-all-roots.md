# A restart on an uneven backlog stopped all roots

**Found by** the tester of the Kafka fixes, a model. 0.4.0 has it.

**Symptom.** With a backlog in one of 24 partitions, a new connector saved nothing for 48 s or more, and printed nothing.

**Cause.** A full queue was not fetched for, so its partition counted as silent once a batch had emptied it. The batch was then thrown away, and the queue was full again.

**Fix.** A partition counts as heard for as long as it is too full to ask for.

**Test.** `a_restart_on_a_backlog_in_one_of_many_partitions_saves_it`, which failed before.
