# `kafka` advised a flag that it did not take

**Found by** the tester of clients and connectors, a model.

**Symptom.** A row with the key `user_id` stopped it with the advice to give `--columns`. The same on Apache Kafka 4.4.0.

**Cause.** Events were always read with the default columns.

**Fix.** `kafka` takes `--columns`. A fingerprint had the event's id only if its rows were accepted, so that flag, or a stricter release, would have made the log look rewritten. Both forms now match.

**Test.** `each_stop_names_its_event_and_a_way_on_that_works` and `an_event_that_is_read_by_other_rules_than_before_is_not_taken_for_another`.
