# curl's retry saved only the end of a pipe

**Found by** a model that tested the clients.

**How it showed** A slow writer of JSON Lines got a 408. curl sent what was left, which was saved.

**Cause** A pipe cannot be rewound, and JSON Lines has no header to be missed.

**Fix** JSON Lines with no `Content-Length` must give `rows`.

**Test** `scripts/openapi/test_files.py`, `test_a_faulty_call_says_why_and_leaves_its_id_free`.

**Cost** Such a call with no `rows` is now refused.
