# Most disks that are put back forget a rejection (open)

**Found by** a model that fixed [the same loss in `restore`](restore-trusts-old-logs-for-rejections.md).

**How it shows** The ledger disks go back to between the last batch and a rejection. The nodes pass the rollback check, and the `PUT` that was `fenced` is saved. That is beyond the assumption that fewer than half are old.

**Cause** The check compares headers, and a rejection has none.

**Why it stays** Only ledger disks hold a rejection, so this start cannot be told from a plain one. A fix would have followers store each rejection before it is answered, or make every `PUT` need a new ticket after most nodes restart. Neither was built.

**Script** `testing/known/limits/most-disks-put-back-forget-a-rejection.py`.
