# One table of routes, and one retry schedule

## Routes

Rights were checked inside the handlers of five crates, and the monitor's and the backup's in a list apart. A route whose
check was forgotten was open to every member. Now `rpc/src/routes.rs` lists every route, and the port checks it before any handler runs.

- The table first looked like one set of roles for each route. Reading the old checks showed three exceptions: the open form
  is not for blind auditors, a worker gives pieces to fewer callers than a feed server does, and a head takes pin orders from
  the exchange alone. Each is a narrower set in its row. A worker's check of its own head's name stays in its handler.
- A port is told whether it is a head's or a worker's. Reading that from the roster would widen its rights once the roster dropped it.
- A router library (`matchit`, `axum`) would do the matching, which is ten lines here, and none of the rights.
- The look-up is a scan of 55 rows that allocates nothing. It was not timed. Rows, Raft entries and shares of proofs travel on
  streams, which pay once, and the public port does not use the table.
- The test spells the old rights out a second time, as a matrix of letters, and calls every route as every caller over TLS.

An unlisted route now gets 404 from every node, where the monitor got 403 and a halted node gave 503.

## Retries

`backon` and its kin wrap a closure. Most loops here keep state between tries, or choose by the error, so `Retry` is a schedule
that a loop holds. Pauses that double, and loops with a plain deadline, use it. A loop that pauses for a fixed time and never gives up
mostly keeps its one `sleep`. `Retry` has no jitter because no loop had any, and adding it would have changed every simulated seed.

## Locks and futures that are not polled

After the archive's deadlock, every async lock and semaphore in the nodes was read for the same fault: a waiter that is handed the
lock while nobody polls it. None was found. Each waiter is in its own task, a handler, or a `join` whose arms are all polled.

The fix had left a gap in the tests. `Turns` now waits in a task, and `callers_that_hang_up_queue_no_more_than_the_limit` still
passed when that task was leaked, because it counts only three jobs at a time. A new test fails then.
