# A full disk kept the Python and TypeScript auditors from halting

**Found by** a model that tested the clients and connectors.

**How it showed:** On finding a fork they exited with "No space left on device", and told nobody.

**Cause:** A failure to write the evidence ended the process.

**Fix:** They halt in memory, report and post, and go on trying to write.

**Test:** `clients/python/tests/test_follower_*.py`, `test_a_full_disk_does_not_hide_a_halt`; `clients/typescript/tests/service-*.test.ts`, "a full disk does not hide a halt".
