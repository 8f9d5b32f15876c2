# A node whose clock was reset to 1970 could call no other member

**Found by** a model that tested other systems' bug reports.

**How it showed.** The node stayed `joining`, waiting for peers that were `ready`.

**Cause.** Members' certificates are valid from 1975, and the dialler held that against the machine's clock.

**Fix.** Between members, the verifier gets the clock's time moved into the years for which their certificates are issued. Those already issued need no change.

**Failed attempts.** A fixed date in place of the clock passed the script too, but would refuse any certificate with real dates.

**Test.** `crates/rpc/src/tls.rs`, `a_member_can_call_another_whatever_its_clock_says`.
