# A batch that only the ledger's disks held is lost with them

**Status:** fixed

**Found by** a model that read the journal for what it left open.

**How it showed** A batch was saved while every follower was down, and then every ledger disk was emptied. `restore` knew its header from `exchange/seen`, and asked for the submitted file.

**Cause** `saved` means that most ledger disks have the batch. Followers get it afterwards.

**Why no fix is possible** A header does not hold the rows, so with every copy gone they cannot be worked out. Waiting for a relay before `saved` would add
one more disk that can be lost too, and would break the promise that no follower delays a root.

**Test** `testing/known/limits/batch-on-lost-disks-alone-is-gone.py` at `2124f31e`.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): a batch is there within about a second, and the exchange keeps its file until then.
