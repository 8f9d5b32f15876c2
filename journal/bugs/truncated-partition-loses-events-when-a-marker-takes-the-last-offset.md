# A truncated partition lost events in silence

**Found by** the tester of clients and connectors, a model.

**Symptom.** After an unclean election the connector stopped. Started again, it went on past two committed deposits. The same on Apache Kafka 4.4.0.

**Cause.** The note's last record was compared only if a record had its offset, and a marker had taken that.

**Fix.** A note has the topic's id and each partition's leader epoch. The fingerprinted record must be seen, unless it is gone, which covers the notes of 0.4.0. See [the reader](../kafka-reader.md).

**Test.** `a_truncated_partition_stops_every_start_and_the_way_on_doubles_and_drops_nothing`, `a_marker_in_place_of_the_last_event_stops_it`, `another_leaders_records_behind_the_last_event_stop_it_and_its_standby`, and `unclean` in `testing/kafka/faults.py`.

**Cost.** Notes have a second format, on which a connector of 0.4.0 exits. A log that is truncated, written again and expired up to the very cut, all while no connector runs, still looks sound: the broker has dropped its epochs too.
