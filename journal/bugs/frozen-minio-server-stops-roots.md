# One frozen MinIO server of four stops roots

**Status:** fixed for roots and proofs. `stored` still lags by minutes.

**Found by** [a test of faults](../runs/first-fixes-tested.md), which saw it on `76499c28` too, and again by a review.

**Trigger** One fault. The anchor is in a MinIO of four, and one server is frozen while its machine still accepts connections. The nodes call another.

**How it showed** No batch was saved, with "reading s3://…/anchor/…: no answer came in time", and proofs say `stale`. MinIO takes writes again within 30 s, so it looks well. No answer is wrong, and roots go on once the server is resumed or killed.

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

**Fix** On MinIO a slot is read with HEAD (`crates/objects/src/bucket/heads.rs`). Its metadata repeats its bytes, deflated, or only its link if they do not fit in 1,900 characters. The object is unchanged, so every release reads it.
MinIO names its error in a header, so only `NoSuchKey` counts as absent, as with a GET. Any other GET that is late gets 40 s, once a HEAD has shown that MinIO has the object.

These are from two runs with the fourth server frozen, on a busy machine, with a batch every 500 ms.

| | Before | Now |
|---|---|---|
| The first root | None in 100 s | 14 and 11 s, which MinIO takes to give up the server |
| Later roots, with the command's start: median and slowest | | 0.14 and 0.37 s, and 0.22 and 0.53 s |
| A root after the leader's kill | | 0.35 s |
| A root after a cold start | | 32 s |
| The batches' objects | | None for about a minute, and then at the ledger's pace |
| `stored` | | It moved by 6 batches in 4 minutes |

**Options**

| Option | Verdict |
|---|---|
| Waiting over 30 s for every read | A slot has two reads in turn, so a root would take a minute. |
| Only the link in the metadata, and the contents from peers | The first design. It needs a way from the ledger's peers down to the bucket's client, and a cold start would take minutes. It is what a large slot gets, without that way. |
| A first HEAD to learn what the service is | Built first. A test's proxy that hid MinIO waited for the body of a HEAD's answer, so nothing could be founded. Now only an answer with MinIO's marks, or a late GET, leads to a HEAD. So a process that starts during the fault waits once for 30 s. |
| Killing the server | Roots were back within 10 s, [unless the nodes were calling it](crashed-minio-server-stops-roots-for-minutes.md). |

**Test** `crates/objects/tests/stores/frozen_server.rs`, with a proxy that counts and delays GETs. The suite freezes no server.
`roots_go_on_beside_proofs_on_a_minio_of_four` passes. The heavier script of that bug could not tell on three busy cores: 5 of 40 roots were late, against 15 without this change, and 2 with no proofs.

**Cost** About 1 kB more for each slot. MinIO does not encrypt metadata, and its audit log has it, so a slot's hashes, ids and note are there in the clear. A slot has no account or amount.

**What is left**

- A node confirms `stored` by several GETs in turn, so that lags while the server is frozen, and the nodes keep their deltas meanwhile. Packing and proofs of the past need GETs too.
  `HistoryStore::has` reads one byte, and could ask for none, which a bucket could answer by HEAD. That was not tried, and the caches and relays on its way must be checked with it.
- A slot with a note of over some hundred bytes that do not deflate needs a GET by every node but its writer. So do slots of earlier releases. A new leader then waits 30 s, and a GET that meets an untagged slot holds up its tag. That was not run.
- A proxy that hides MinIO's headers gets GETs, as before.
