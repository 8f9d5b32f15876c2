# A lone node with a full worker said that it had no leader yet

**Found by** a model that followed up [the fix to a full worker's memory](full-worker-grows-without-end.md).

**How it showed** On a ledger of one split node, while a worker had no room, a submit got 503 "there is no leader yet". The head's status said that the worker was fetching a batch.

**Cause** A worker with no room says nothing on its link, and only its own status told why.

**Fix** A head that waits for a worker reads its status four times a second. Its own status then names the full worker, as do its refusals while it knows of no leader. They are 507 if it is the only voter, and otherwise 503, since another node may yet lead.

**Not chosen** A new message on the link, which a head of the last release cannot read, and which a worker that already waits would not send on a new link.

**Test** `crates/ledger/tests/cluster/split.rs`: `a_ledger_of_one_node_names_the_worker_whose_disk_is_full`.

**Limits** The node decides nothing meanwhile, not even `outcome`. So a library's submit is unknown, with that cause, where a full node that is not split gives `disk_full`.
