# A halted relay hid a contradiction from its auditors

**Found by** a model that tested the core.

**How it showed.** Behind a relay that had halted and restarted, or halted on a malformed asset list, an auditor said `ready` for ever.

**Cause.** The relay passed a faulty header on only from memory, and could not pass on a list that does not decode.

**Fix.** A relay serves its own evidence at `GET /v1/contradiction`. An auditor that has accepted nothing for two seconds asks, checks the evidence, and halts once it has cosigned the batches before it. A blind auditor gets no asset list.

**Test.** `crates/follower/tests/auditor/forgeries.rs`: `a_halted_relays_evidence_halts_its_auditors_only_if_it_holds`. `crates/feed/tests/feed/relaying.rs`: `a_halted_relay_stays_halted_after_a_restart`.

**Cost.** On an idle ledger, one request from each auditor to each feed server every two seconds. One halted relay now halts every idle auditor, so its evidence must be moved away before theirs. Auditors of earlier releases do not ask.
