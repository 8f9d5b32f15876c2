# An open Python `Exchange` ignored a newer `exchange/seen`

**Found by** a model that tested the connectors.

**How it showed** Another process saved a batch, the ledger was rolled back, and the library got a second header for it.

**Cause** `seen` was read at opening, and after a time-out.

**Fix** It is read before every call.

**Test** `clients/python/tests/test_submitting.py`, `test_a_header_that_another_process_kept_is_shown`.

**Cost** Each call lists the folder and reads the file.
