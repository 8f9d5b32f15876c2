# A running `stream` ignored a newer `exchange/seen`

**Found by** a model that tested the connectors.

**How it showed** Another process saved a batch, the ledger was rolled back, and the stream got a second header for it.

**Cause** `seen` was read once, at opening.

**Fix** It is read before every call for a ticket and every attempt. No call is made while it is unreadable.

**Test** `crates/rootbook/tests/operations/seen.rs`, `an_open_exchange_shows_the_header_that_another_process_has_kept`.

**Cost** Each such call lists the folder and reads the file. A signature is checked only when the header is new to the process.
