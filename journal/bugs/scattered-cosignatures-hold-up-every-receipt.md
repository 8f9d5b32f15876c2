# One auditor's posts held up every receipt

**Found by** a model that tested secrecy and hostile members.

**How it showed** An auditor kept posting 1,024 cosignatures of batches that do not exist, 63 apart. The others' came seconds late. By reading, it could also have stored 650 MB of them.

**Cause** The one writer synced a thousand files before it wrote anything new, and every auditor waited on one limit for that backlog. It filed up to 65,536 batches ahead.

**Fix** The writer files four files between two writes of new cosignatures. Only an auditor with a backlog of its own waits for room. Nothing is filed over 4,096 batches ahead, which is at most 41 MB for an auditor.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`, `one_auditors_scattered_ones_take_few_files_and_hold_up_no_other`.

**Cost** A feed server that is over 4,096 batches behind its auditors gets those cosignatures later, from its peers or from the auditors. An auditor can still store 64 for each batch that is kept.
