# Write-once slots in a bucket and in a folder

The anchor needs numbered slots with one winner each, where a loss or damage never reads as "free". A claim is on every root's path.
`crates/objects` has them. The options below were weighed by reasoning, and only the chosen ones were built.

## In a bucket

A bucket can create an object only if it is absent. It cannot make that depend on another object. So a claim of slot N must itself check
that N - 1 is still there, or a ledger would carry on in an emptied bucket.

| Option | Why not, or why |
|---|---|
| Read N - 1, then write | Two round trips for every root. The bucket can still be emptied between them. |
| Both at once | One round trip, but the write lands even when the check fails. Another node finds that stray and goes on from it, while a restore goes on from the shortened end. That is a fork. |
| The same, and count N only if N - 1 exists | Two nodes at different slots leave two strays in a row, and the second counts. |
| Remove the stray | Its writer may die first. And it may have counted, if N - 1 went just after the write. |
| **Each object has a random mark, and names its predecessor's** | An object counts only beside the very predecessor that it names, and a writer names only one that it saw count. Nothing can follow a stray. |

A hash of the contents would not do as the mark, since a stray often has the same contents as the slot that was lost.

Calls also read N + 1, so one lost object is damage and not the end. Two or more lost in a row, and a tail that is cut cleanly, look like an end.
Only a listing or a witness can tell those. A claim is one PUT and two GETs, side by side.

`object_store`'s error kinds could not be used. `NotFound` is also a missing bucket or a proxy's 404, and `AlreadyExists` is any 409, which on S3 means
"try again" and on Azure may mean that the container is being deleted. The code goes by the status and the service's own code, and never sends a HEAD, which has no code.

An anchor's identity is its URL and the time of slot 0. That does not tell a copy that keeps both, such as a snapshot of a MinIO server's own disks.

## In a folder

A file for each slot would be 440 million files. A lock could be held by a paused process. So claims are appended to a log, and the first sound record of a slot wins.

That alone fails under damage. A record that fails its checksum was either torn by a power cut, and must be passed over, or won and was damaged later, and must
not be. The bytes do not say which.

| Option | Why not, or why |
|---|---|
| Each record names the winner before it | The last slot has no successor, and is the one that matters. |
| Guess from zeroed sectors | Damage zeroes sectors too, and cuts files short. |
| A second record that confirms, in the same file | A cut tail takes both. |
| An index file, not synced | A power cut and then damage would free the last slot. |
| **An index file, synced after the log** | Two syncs. Damage to either file gives the winner or an error, and old slots are found with no scan. |

A record is written again in place before it is synced. After a failed sync Linux marks the pages clean, so another process would read the record, sync nothing, and vouch for it.

## What failed

- The HTTP client would not start on a machine with no CA certificates, even for plain HTTP, and said only "builder error".
  A first check of this passed under `cargo test`, and the fault showed only when the test program was run directly.
- Removals side by side failed each other, when one took away the folder that they had emptied.

## Times

`cargo run -p rootbook-objects --example claims`, 1,000 claims of 400 bytes, p50 / p99 in ms. This was a debug build on 32 cores with a load average near 350, so only the ratios mean much.

| Run | Folder: claim | Folder: a new file | MinIO: claim | MinIO: a bare create |
|---|---|---|---|---|
| 1 | 1.6 / 13 | 4.2 / 26 | 7.2 / 19 | 6.5 / 17 |
| 2 | 2.0 / 10 | 6.4 / 23 | 8.7 / 21 | 8.6 / 21 |
| 3 | 2.5 / 12 | 7.9 / 24 | 8.9 / 24 | 8.6 / 20 |

The contract passed on MinIO 2025.01.20 and on Moto 5.2.7. Amazon's, Google's and Azure's own services were not run, nor was a bucket with a lock. Their clients ran against a stand-in that gives their error codes.
