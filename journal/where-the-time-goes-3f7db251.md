# Where the time goes: the second table, at `3f7db251`

Three redesigns have landed since [the first table](where-the-time-goes-76499c28.md), and none has run at full size: [the slot beside the seal](anchor-beside-the-seal.md) with [one look for a round](one-look-for-a-round.md),
[auditors that keep leaves](leaves.md), and [the proof servers' handling of crowds and outages](crowds-and-outages.md).

## The questions

One machine cannot answer them. The nodes hold about 700 GB between them, and their links, disks and cores must be their own.

1. With etcd, how far are a root and a cosigned proof from their floors, and in which phases? Are they quicker than at `76499c28` on the same machines?
2. With the default anchor in a MinIO of four, under proofs, how far is a root from that MinIO's bare writes?
3. How many of the requests that were due fail through each outage? How soon is a killed auditor level, and does it fit in 16 GiB?
4. Which role gives way first on the way to a million changes a second, and what does a change cost each?
