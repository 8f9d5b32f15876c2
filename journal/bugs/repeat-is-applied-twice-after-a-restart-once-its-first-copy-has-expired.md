# A repeat was applied twice after a restart, once its first copy had expired

**Found by** the tester of clients and connectors, a model.

**Symptom.** A running connector dropped the repeat, and a restarted one applied it. The same on Apache Kafka 4.4.0.

**Cause.** A new connector built its window of ids from the topic alone.

**Fix.** The window is also written to `exchange/kafka-ids-PARTITION`, and a start takes from there what the topic no longer has. [The reader](../kafka-reader.md#ids-that-outlive-their-events) has the other options.

**Test.** `a_repeat_is_dropped_through_restarts_though_its_first_copy_has_expired`.

**Cost.** At most 256 KiB of writes a second, and 6 MB for each partition. **Still open:** a connector that starts on a folder without those files, after the first copy has expired, applies the repeat.
