# Many early debits stopped the connector, with no way on

**Found by** the tester of clients and connectors, a model.

**Symptom.** 9,000 debits before their credits did not fit a note, and every start made the same batch. The same on Apache Kafka 4.4.0.

**Cause.** A note that was too long was a stop.

**Fix.** The batch is cut before the later half of its new holds, and their partitions wait while the others are read. They are tried again once a held event is released, or the others have no more.

**Test.** `more_early_debits_than_a_note_holds_wait_in_their_partition_for_the_credits`.

**Cost.** If about 7,000 scattered debits have their credits behind them in their own partition, and more than a batch away, `--hold-for` still ends the connector, and names a sound debit.
