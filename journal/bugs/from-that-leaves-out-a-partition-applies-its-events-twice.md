# A `--from` that left out a partition applied its events twice

**Found by** the tester of clients and connectors, a model.

**Symptom.** With `--from 0:7` on three partitions, 30 deposits came to 50. The same on Apache Kafka 4.4.0.

**Cause.** A partition that was not named started at 0, and so did all with `--after` alone. The stop named one partition, and nothing showed the others' offsets. Held debits were forgotten too.

**Fix.** `--from` must name every partition, and may be left out only if the ledger has never had a note. The stop prints the whole flags. Held debits are kept. If another batch has been saved since the note, it may have applied them, so the connector asks for `--held keep` or `--held drop`.

**Test.** `a_truncated_partition_stops_every_start_and_the_way_on_doubles_and_drops_nothing` and `after_another_batch_the_operator_says_whether_the_books_have_a_held_debit`.

**Cost.** One more flag. An offset that is stated, and wrong, is still taken at the operator's word.
