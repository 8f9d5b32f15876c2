# On an overflow, `--skip` named a sound event

**Found by** the tester of clients and connectors, a model.

**Symptom.** A sound deposit came before one that overflowed the same balance. The stop named the sound one. The same on Apache Kafka 4.4.0.

**Cause.** The ledger names the balance's first credit, and the connector blamed that row's event.

**Fix.** A batch that is rejected for a row is halved, and only an event that was sent alone is blamed. Held events are tried in a batch of their own, since they come last and halving would never reach them.

**Test.** `only_the_event_that_overflows_is_blamed_wherever_it_is_in_a_batch`, `a_held_event_that_overflows_is_blamed_though_others_keep_coming` and `each_stop_names_its_event_and_a_way_on_that_works`.

**Cost.** By count, about 100 rejections before the stop, for a batch of 25,000 events. If the wrong amount just fits and a sound one then overflows, the sound one is named: it is the one that the ledger cannot take.
