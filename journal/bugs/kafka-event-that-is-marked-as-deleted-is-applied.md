# A Kafka event that was marked as deleted was applied

**Found by** the tester of clients and connectors, a model.

**Symptom.** An event with `"__deleted": "true"` beside its `id` and `rows` was saved.

**Cause.** Only the keys of rows were judged.

**Fix.** The marks of the usual tools that copy a table's changes stop the connector, unless `--columns` is given. Words such as `cancel` or `side` are not judged there, as they are in a row: a sound event may tell of a cancelled order.

**Test.** `an_event_that_is_marked_as_deleted_is_refused_unless_the_columns_are_stated`.
