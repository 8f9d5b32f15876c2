# A proof server claimed slices that it never had

**Found by** a model that reviewed [the fix for unread slices](unread-slice-counts-as-no-copy.md).

**How it showed** A proof server with a key range started while opening any slice failed with EIO. Long afterwards it listed the other range's slices as `unread`, and `pins` counted their bytes.

**Cause** Every failed open was taken for a file that exists. The writer looks again only while a slice of its own range is missing.

**Fix** A failed open claims a slice only if the folder lists it, or has the mark that it was once written.

**Test** `crates/history/src/pins/tests.rs`: `a_failed_open_claims_only_a_slice_that_was_written`.

**Failed attempt** Going by the listing alone forgot a slice that was a broken link, since only plain files are listed.

**Limits** If the folder cannot be listed either when a pin is taken up, every slice is claimed until a restart. That errs towards keeping the server.
