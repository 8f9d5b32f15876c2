# One frozen MinIO server of four stops roots

**Status:** open

**Found by** [a test of faults](../runs/first-fixes-tested.md), which saw it on `76499c28` too, and again by a review.

**Trigger** One fault. The anchor is in a MinIO of four, and one server is frozen while its machine still accepts connections. The nodes call another.

**How it shows** No batch is saved, with "reading s3://…/anchor/…: no answer came in time", and proofs say `stale`. MinIO takes writes again within 30 s, so it looks well. No answer is wrong, and roots go on once the server is resumed or killed.

**Cause** MinIO (2025-01-20) then takes 30 s for every GET of an object that exists. A claim reads the slot before its own, and reads its own back after the tag. We give up each call after 4 s (`crates/objects/src/bucket/line.rs`), so none ever ends.

These are the seconds that curl took with no ledger, in one run of each, with a call every 15 s.

| The fourth server | Call | At first | From 30 s | From 60 s, to 4 minutes |
|---|---|--:|--:|--:|
| Frozen | PUT or HEAD | 19 | 0.01 | Up to 0.05 |
| Frozen | **GET** | 31 | 30 | **30** |
| Frozen, and its packets dropped | PUT or HEAD | 17 | 0.03 | Up to 0.1 |
| Frozen, and its packets dropped | GET | 31 | 10 | Up to 0.1 |

So a machine that vanishes should stop roots for about a minute, though that was not run with a ledger. Our locks and repeats are not the cause, since the table has none. Beside a ledger, a GET of a missing name was quick after 30 s too.

The rest is from reading MinIO's source, of a later version. Its servers ping each other over one connection, which carries locks, small writes and HEADs, and they close it when it falls silent. A read of data goes by plain HTTP, with the drives' limit of 30 s (`ReadVersion` in its `cmd/storage-rest-client.go`). A frozen server's kernel accepts that connection, which seems to keep it from counting as offline.

**Options**

| Option | Verdict |
|---|---|
| Waiting over 30 s for a read | A slot has two reads in turn, so a root would take a minute. Every lost connection would cost 30 s too. Not tried. |
| Reading slots with HEAD, with the link in the object's metadata | It might keep a leader going. But it changes a slot's form, a HEAD's 404 cannot tell a missing object from a missing bucket, and a new leader needs the contents. Not tried. |
| Killing the server | Roots were back within 10 s. |
| An anchor in etcd | Roots then need no read of MinIO. Not run with this fault. |

**Test** `testing/known/anchor/frozen-minio-server-stops-roots.py`, expected to fail.
