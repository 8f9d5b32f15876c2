# A spool waited ten seconds after a short cut

**Found by** the simulator in CI, at `de106f23`, with `replay 7 --history`: "a batch was saved 831 ms late".

**How it showed** The ledger's leader was cut off one way for 260 ms, while a spool had several batches under way. No later close reached it for 10.0 s. The spool's backlog, with five files to mend, then outlasted the time for recovery.

**Cause** The simulated network never sends again what it dropped, so one request stopped in mid-body for good. A leader reads a silent request for 10 s (`MOST_SILENCE`), and a submitter sends nothing anew while the leader says that it is reading. Real TCP would resend, unless something on the way had dropped the connection.

**Fix** A leader stops naming a request for which it has awaited bytes for over 4 s, which is two keep-alives. It still reads that request for 10 s. The submitter's next check then sends the batch again, from the rows that the leader holds.

**Test** The scenario `a_request_that_stops_in_mid_body_is_sent_again`. It failed with all 8 seeds before the fix. Later commits had changed what seed 7 does, so that no longer shows it.

**Cost** A line that delivers nothing for 4 s has its request sent again, where that took 10 s. One that is thin and keeps moving is named as before. The leader reads its clock once for each piece of a body.

**Status** Fixed.
