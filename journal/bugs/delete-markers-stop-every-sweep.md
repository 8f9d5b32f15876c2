# On MinIO with versions, delete markers stop every sweep

**Found by** a model that tested real services.

**How it showed.** With two days' markers in `recent/batches/`, listing it took 11 to 20 s. Each sweep timed out there, and nothing more was removed from any folder.

**Cause.** A sweep listed only from each folder's start, and the first folder's failure ended it.

**Fix.** If that listing fails, it sweeps from ever further before the first kept batch, until it meets the markers. It tries the start again a minute later. A folder that fails no longer keeps the others from being swept.

**Cost.** Objects that lie before or deep among the markers stay until a lifecycle rule has removed those.

**Test.** `crates/archive/tests/history/unreadable.rs`: `a_folder_whose_start_cannot_be_listed_is_swept_and_so_are_the_others`. The tester's script, with 345,600 markers in MinIO, and its control were each right in one run.
