# With `accepted` emptied, an auditor's commands endorsed a fork

**Found by** a model that tested the core.

**How it showed.** `totals --auditor` wrote a statement for another history than the auditor had cosigned, though `accepted.spare` was whole.

**Cause.** [The earlier fix](emptied-accepted-file-ignores-its-spare.md) mended the node alone. The commands read the one file themselves.

**Fix.** `AcceptedHeaders::read` takes the disk, and reads as the node does. No caller reads the file itself.

**Test.** `crates/rootbook/tests/commands/disputes.rs`, `commands_read_the_spare_of_accepted_headers_that_were_emptied_or_lost`.
