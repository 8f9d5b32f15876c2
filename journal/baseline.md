# The baseline

The tag `baseline` is commit `fc4f0c93330bbb06bad787e9507bc8af44cdd59c`. Later versions are measured against it.

It is the first commit that ran the main job for five minutes with nothing wrong and no growing backlog:
20M entries, 3 ledger nodes, 2 proof servers, 4 relays and 30 auditors on one machine, at 50,000 changes every
500 ms and 20,000 proofs a second. It did so three times out of three. `journal/load-generator.md` tells what
stood in the way, and `docs/performance.md` has the method.

It is no straw man. It already has the 16-lane hashing, the slab tree, the recycled Raft log, hashing that overlaps
replication, and one round of profiling. It missed two targets on that machine, which had no AVX-512: a root took
57 to 59 ms at the median and 72 to 207 ms at the 99th percentile, against 50, and a proof 14 to 23 ms, against 5.

It has faults that were found afterwards (`journal/simulation.md`), so use it only to measure.
