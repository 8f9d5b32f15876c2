# A dead idle connection held a submit up for 20 s

**Found by** the simulator, with seeds 7100323 and 7100929 at `e4b7fa4b`.

**How it showed.** After a partition, the spool stood still for 20 s while every ledger node was `ready`. Nothing was lost.

**Cause.** The request went into a pooled connection that the partition had ruined without closing. The client gave every attempt 20 s,
although the leader's `reading` could have told it at once that the request had never come. The Python library did the same.

**Fix.** A closed batch that has no status line after 2 s, and that the leader is not reading, is sent again. The wait doubles with each resend,
up to the 20 s, so that a slow link still gets a request through. After the status line, the answer has 20 s as before.

**Tests.** `a_request_that_never_reaches_the_leader_is_soon_sent_again`, in `crates/ledger/tests/cluster/uploads.rs` and `clients/python/tests/test_submitting.py`.
The first takes 20.0 s of simulated time without the fix, and 2.0 s with it. The two seeds had taken another course by `faa4ae0a`, so they do not show the change.

**Failed attempt.** The first form of the test passed without the fix. Its pool held one connection, so the request got a new one.

**Cost.** One call for a ticket every 2 s while a closed batch is still arriving. A connection that dies after the status line still costs 20 s.
