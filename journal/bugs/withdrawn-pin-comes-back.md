# A withdrawn pin came back

**Found by** a model that tested the followers' known issues.

**How it showed** A pin that was shortened to an hour lasted seven years again once a stopped server returned.

**Cause** The new order replaced the withdrawal, so it was merged with the order that had been withdrawn.

**Fix** Servers keep and pass on the last withdrawal beside the order that follows it. The format of an order is unchanged.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_server_that_missed_a_withdrawal_does_not_bring_the_long_pin_back`.
