# The Kafka connector waited for ever after a restore

**Found by** the tester who followed up suspicions, a model.

**Symptom.** A restore gave the exchange a new key, and a running connector neither saved a batch nor exited. The same on Apache Kafka 4.4.0.

**Cause.** It opened its folder once.

**Fix.** It opens the folder again once its key has been out of its roster for 5 s, by the spool's test, and starts from the ledger's offsets.

**Test.** `after_every_disk_is_lost_the_topic_gives_the_unstored_batches_and_no_event_applies_twice`, which now leaves it running.
