# A broker that was starting ended the connector

**Found by** the tester of clients and connectors, a model.

**Symptom.** A mock that answered with no brokers and no topic ended it. Apache Kafka 4.4.0 did not show this in a restart.

**Cause.** An unknown topic was final, even one that had just been read.

**Fix.** Such an answer is waited out, and so is an unknown topic that the ledger's note names, or that this process has seen.

**Test.** `a_broker_that_knows_no_broker_yet_says_nothing_of_the_topic`, and `restarts` and `made-anew` in `testing/kafka/faults.py`.

**Cost.** A topic that is deleted for good is awaited for ever, with a warning each minute.
