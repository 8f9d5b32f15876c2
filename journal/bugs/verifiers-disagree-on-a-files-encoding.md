# The verifiers disagreed on a file's encoding

**Found by** a model that tested the connectors.

**How it showed:** TypeScript refused a byte-order mark and accepted bytes that are not UTF-8. Python accepted UTF-16.

**Cause:** Each used its library's default, and the spec said nothing.

**Fix:** JSON is strict UTF-8, and one mark at its start is skipped. That holds in the page too.

**Test:** `clients/python/tests/test_strict_json.py`, `test_a_file_is_utf_8_with_or_without_a_mark`; `clients/typescript/tests/cli.test.ts`, "verify tells a valid receipt…"; `clients/typescript/tests/page-receipts.test.ts`, "a receipt that is not UTF-8 is refused".

**Cost:** Python now refuses UTF-16, and says why.
