# `submit` and Python date a waiting batch by a slow clock that has since been set

**Status:** fixed

**Found by** a model that tested the clients and connectors.

**Trigger** One fault. The submitter's clock is slow as a batch with no stated time closes, and is set before the ledger first answers, as after a boot.

**How it shows** The batch is saved, and its signed header is early by the whole error, 600 s in the script. Nothing says so.

**Cause** The clock was judged as it was when the ticket came, but the batch kept the earlier reading. The Rust library, the spool and `stream` keep the steady clock beside that reading, and correct it. The command `submit` made its own reading without one, and Python had none.

**Fix** The command takes `CloseTime::now`, as the library does. Python's `CloseTime` keeps the steady clock too, and moves forward as far as the clock did, but never past the ledger's time.

**Not covered** Python's steady clock is slewed with the wall clock, so it corrects only steps. It refuses a batch whose clock is over 5 s slow, and does not wait for a slew.

**Test** `test_a_batch_that_waits_while_its_slow_clock_is_set_is_dated_truly` and `test_the_command_too_dates_truly_what_waited_while_its_clock_was_set` in `clients/python/tests/test_chaining_and_dating.py`. The second is skipped without libfaketime.

**Cost** None.
