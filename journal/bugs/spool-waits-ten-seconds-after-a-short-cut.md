# A spool waited ten seconds after a short cut

**Found by** the simulator in CI, at `de106f23`, with `replay 7 --history`: "a batch was saved 831 ms late".

**How it showed** The ledger's leader was cut off one way for 260 ms, while a spool had several batches under way. No later close reached it for 10.0 s. The spool's backlog, with five files to mend, then outlasted the time for recovery.

**Cause** By reading, and not confirmed by a change. The simulated network never sends again what it dropped, so one request stopped in mid-body for good. A leader reads a silent request for 10 s (`MOST_SILENCE`), and a submitter sends nothing anew while the leader says that it is reading. Real TCP would resend, unless something on the way had dropped the connection.

**Status** Not fixed. Later commits change what that seed does, and it passes there by chance. A leader could stop naming a request that has been silent for two keep-alives. That was not tried, since it changes the commit path and could cut off a thin line.
