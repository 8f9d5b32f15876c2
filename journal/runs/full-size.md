# At full size, with the store

## The questions

One machine holds five trees of 300 million entries at most, and all of its nodes share one disk. So it cannot say:

1. What a root takes with an anchor, when 37 trees each have their own cores and disk: with a bucket nearby, and over three sites with etcd.
2. Whether the upload and the packing keep up with a real S3 server on other machines, and leave roots alone.
3. How long each role takes to be level after a kill or a power cut, when 32 followers ask the relays at once.
4. Whether roots, proofs and cosignatures go on when a site is lost, and how long a lost majority takes.

The smallest cluster for that is the brief's own: five ledger nodes, two proof servers, five relays and 30 auditors. It also needs the exchange, three etcd members, and four machines for the store's disks.

## Limits, fixed beforehand

It passes if no answer is wrong, no saved batch is lost, no node halts or panics, every root is cosigned, and every node is level at the end with nobody acting but for the restore.
A time over its target is a miss, and is reported as one.
