# A dead idle connection held a submit up for 20 s

**Found by** the simulator, with seeds 7100323 and 7100929 at `e4b7fa4b`.

**How it showed.** After a partition, the spool stood still for 20 s while every ledger node was `ready`. Nothing was lost.

**Cause.** The request went into a pooled connection that the partition had ruined without closing. The client gave every attempt 20 s,
although the leader's `reading` could have told it at once that the request had never come. The Python library did the same.

**Fix.** The client asks the leader every 2 s. A closed batch that the leader is not reading is sent again if it has no status line, or if its id has been saved since it was sent.
The wait doubles with each resend, up to the 20 s, so that a slow link still gets a request through.

**Tests.** `a_request_that_never_reaches_the_leader_is_soon_sent_again`, in `crates/ledger/tests/cluster/uploads.rs` and `clients/python/tests/test_submitting.py`.
The first takes 20.0 s of simulated time without the fix, and 2.0 s with it. Beside it is `an_answer_that_is_lost_after_its_status_line_is_soon_asked_for_again`, which Python lacks.
Seeds take another course with each change, so they do not show it.

**Failed attempts.** The first form of the test passed without the fix: its pool held one connection, so the request got a new one.
The first fix, `9b7051b7`, looked only for lost requests. Seed 7102252 then lost an answer after its status line.
The second, `cf40806d`, also cut off a slow repeat, whose id was saved from the start. A model that reviewed it found that (`slow-repeat-is-resent-until-unknown`), and `a_repeat_whose_answer_is_slow_is_sent_once` tests it.

**Cost.** One call for a ticket every 2 s while a closed batch has no answer. A rejection that is lost after its status line still costs 20 s, and a request that is cut off midway 10 s.
Ledger nodes of the releases do not say what they are reading, so today's client cuts off a slow upload to them: one of 15 s ended as unknown. The changelog upgrades the nodes first.
