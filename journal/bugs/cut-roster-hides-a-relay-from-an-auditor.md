# An auditor never mends a roster that was cut short

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** The cut file lacked a relay, so the auditor stopped cosigning when the other relay stopped.

**Cause.** The file kept its edition, so no server had a later one to give.

**Fix.** A member whose file fails its signature asks for its own edition too, and a cut file comes before the whole one.

**Test.** `crates/rootbook/tests/operations/rosters.rs`, `an_auditors_roster_that_was_cut_short_is_mended`.

**Cost.** A member whose roster was edited by hand fetches the signed one every second, until the next edition.
