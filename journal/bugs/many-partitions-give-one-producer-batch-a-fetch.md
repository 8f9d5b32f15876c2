# With many partitions, a fetch gave one producer's batch

**Found by** the tester of the Kafka fixes, a model. No release had it.

**Symptom.** With 96 partitions on a broker 40 ms away, the connector read an eighth of a load of 1 MB a second. Roots went on, with ever older books.

**Cause.** Each partition got an even share of a fetch, which the fix for slow lines had brought in. Kafka gives a batch that is larger than the share only to the first partition.

**Fix.** The share grows to the largest answer that has exceeded it, up to the whole fetch.

**Test.** `a_share_grows_to_hold_a_producers_batch_and_no_further` has the arithmetic alone. The tester's script failed before and passes now, as does its control.

**Cost.** After one large batch, a slow line takes more fetches to hear from every partition. The slow-line faults were not played again.
