# A topic that was compacted lost events in silence

**Found by** the tester of clients and connectors, a model.

**Symptom.** The connector refused a compacted topic. Once the policy was set back, as it advised, it passed over the events that the cleaner had taken. The same on Apache Kafka 4.4.0.

**Cause.** Any jump in the offsets was taken for a transaction's.

**Fix.** [The reader](../kafka-reader.md) accounts for every offset, also within a producer's batch. A gap that a batch needs stops it, with one `--skip` for all gaps of all partitions.

**Test.** `a_topic_that_was_compacted_stops_it_and_one_skip_passes_every_gap`, and `compaction` in `testing/kafka/faults.py`.

**Cost.** A marker or aborted record that the cleaner took counts as lost too, since nothing tells it from an event. Among skipped gaps a batch has at most 1,000 events.
