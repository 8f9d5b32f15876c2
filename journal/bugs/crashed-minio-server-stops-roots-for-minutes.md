# One crashed MinIO server of four stops roots for about 100 s

**Status:** open

**Found by** a model that tested the operator's tools.

**Trigger** One fault. The anchor is in a MinIO of four, and the server that the nodes call is killed or stopped while it serves a request for the next slot. A balancer turns to another at once.

**How it shows** No batch is saved for 89 to 117 s, with "creating s3://…/anchor/…: no answer came in time". The other servers take writes to other names. Nothing is lost, no answer is wrong, and roots resume unaided.

**Cause** Inferred, and not traced in MinIO: a dead server's lock on a name stays at its peers until it expires. The next slot is the one name with which the ledger can go on.

**Options** None was built.

| Option | Verdict |
|---|---|
| [Reading with HEAD](frozen-minio-server-stops-roots.md) | No help, since the write itself needs the lock. |
| Going on under a spare name | The dead server may have finished the write. Only the first name can say so, and a ledger that was put back could find it free later and take it. |
| Breaking the lock | MinIO has a call for that, which needs an administrator's keys. Wrongly used, it lets two writers win one slot. |
| An anchor in etcd | Roots then need no lock of MinIO's. Not run with this fault. |
