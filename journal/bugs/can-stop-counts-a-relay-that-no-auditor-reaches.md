# `can-stop` counted a relay that no auditor reached

**Found by** a model that tested recovery.

**How it showed** A firewall kept the auditor from relay-2. `can-stop relay-1` said yes, and receipts then stopped.

**Cause** It asked only that another relay is ready and has room.

**Fix** It asks the other relays whose reports they get. If they miss an auditor that runs, those that they hear must meet the trust file. `can-stop --site` and `relay remove` share that.

**Test** `a_relay_that_no_auditor_reaches_is_no_spare` in `crates/rootbook/tests/operations/can_stop.rs`.

**Cost** A new relay is no spare until the auditors have found it.
