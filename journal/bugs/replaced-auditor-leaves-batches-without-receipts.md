# Batches that closed while an auditor was replaced could have no receipt

**Found by** a model that tested a record of requests against the promises.

**How it showed** Under load, two batches were cosigned by neither the old auditor nor its successor.

**Cause** The old one was shut out, and then made to count up to a later batch.

**Fix** If another takes its seat, it ends at the last batch for which a feed server has its cosignature. That is never before the newest batch when the command began, for whose cosignature it waits up to 5 s.

**Failed attempt** The first fix had no such floor. After a fork, the servers showed no cosignature of a batch that the auditor had cosigned in the other history. Its successor then counted for that batch too, which two tests in `two_histories.rs` caught.

**An auditor that is down** or over 5 s behind at first still counted for batches that it never cosigned. If no others can give those a receipt, the command now changes nothing, and names the batch for `--last-batch`. It does not choose that itself, since an auditor that was shown another history looks the same, and its receipts would be voided. With `--stolen` it does, since a leak cannot wait.

**Cost** A receipt fails if it rests on a later cosignature that only a silent relay had. Its batch can be proved again.

**Test** `crates/rootbook/tests/commands/replacing_auditors.rs`.
