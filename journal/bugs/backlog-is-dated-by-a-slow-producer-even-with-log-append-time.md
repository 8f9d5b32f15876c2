# A backlog was dated by a slow producer's clock

**Found by** the tester of clients and connectors, a model.

**Symptom.** `prove --at` a time before any deposit existed showed 100,000 of them. The same on Apache Kafka 4.4.0.

**Cause.** A backlog's batch was dated by its newest record, and the library gave the producer's time even with `LogAppendTime`.

**Fix.** Every batch is dated by its close. The broker's times order the events if it stamps them, while fingerprints keep the producer's, as the notes of 0.4.0 have them.

**Test.** The tester's script, on the mock and on Apache Kafka. `a_topic_goes_on_from_a_note_of_0_4_0_with_its_held_debit_and_its_ids` holds the fingerprints.

**Cost.** `--at` within an outage gives the root before it.
