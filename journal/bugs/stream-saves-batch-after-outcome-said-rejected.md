# `stream` saved a batch after `outcome` called it rejected

**Found by** a model that tested the exchange's tools.

**How it showed** A batch was written to a paused `stream`, `outcome` said `rejected`, and the stream saved it on waking.

**Cause** A batch began when it was read, but bytes can wait in a pipe for any time.

**Fix** It began between the last time that the pipe was seen empty and the read. If `outcome` was asked between the two, it is not sent, and is `unknown`.

**Test** `crates/rootbook/tests/commands/stream.rs`, `a_batch_that_waited_in_the_pipe_while_outcome_was_asked_is_not_saved`.

**Cost** An idle stream looks at its pipe every 2 ms.
