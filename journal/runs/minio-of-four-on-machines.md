# A MinIO of four, on separate machines

At `76499c28`, with the default anchor in a MinIO of four machines, 100 proofs a second [stopped every root](../where-the-time-goes-76499c28.md).
[The fix](../one-look-for-a-round.md) was tested with four MinIO processes on one machine, where their locks cross no network.

**The question, which needs separate machines:** do roots now go on while users ask for proofs, how far are they from the same run without proofs, and does `bench cluster --table` work there?

## The answer

**Roots go on.** At `3f7db251`, all 240 batches under 20,000 proofs a second were published and cosigned. Of 2.4 million proofs none was stale, failed or wrong,
and the root after all 480 batches was the model's. **This is not full size:** 10 million entries and 3 auditors, in one site.

The runs are in order, each of 60 s, with 50,000 skewed and streamed changes every 500 ms. Times are ms, as p50/p99. A root is late after 500 ms.

| Proofs a second | Close to root | Worst | Late, of 120 | Cosigned proof | One proof | Stale; failed; wrong | Bucket's reads a second; of absent names | Hand-overs | Cores stolen, of 58 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 20,000 | 87/794 | 819 | 6 | 205/954 | 30/1,635 | 0; 0; 0 | 195; 130 | 3 | 3.6 |
| 0 | 66/277 | 508 | 1 | 195/395 | | | 93; 25 | 0 | 3.7 |
| 20,000 | 91/499 | 622 | 1 | 232/782 | 42/588 | 0; 0; 0 | 215; 136 | 1 | 7.7 |
| 0 | 95/566 | 607 | 4 | 206/823 | | | 94; 27 | 1 | 4.8 |

- **What proofs cost a root was not told apart from noise.** The median was 87 and 91 ms with them, and 66 and 95 without. The worst tail was under proofs.
- **The anchor is most of a root's time.** Seals were committed after 8 to 11 ms at p50, and the best write to the anchor took 32 to 37. It was the longest part of each run's six slowest roots.
  12 of 480 roots were late. With etcd, the full-size run took 24/58 ms.
- **Proofs have a long tail,** whose cause [was found later](../crowds-and-outages.md#why-proofs-had-a-tail-and-idle-cores). The first run's worst seconds came with its late roots. The third's came in its first three seconds, with 111 tries that timed out and were answered on a retry.
  Hosts took 1.2 and 2.3 of the generator's 8 cores in those runs.
- **Proofs add about 110 reads a second.** MinIO counted them, over the whole bucket, since no node has a metric for the anchor's reads.
- **The leader handed over five times with no fault injected,** and the first run's late roots came among its three hand-overs. MinIO also refused 4.7 writes a second with a 4xx in that run, and almost none in the others. Neither was looked into.
- **`--table` works.** Each run wrote its table, with notes of all 120 batches, from release programs with no patch.

The 16 virtual AMD EPYC machines were the exchange (8 cores), MinIO (4 of 2), 5 ledger nodes, 2 proof servers and 3 auditors (4 each), and a relay (2).
Traffic crossed tunnels that use the machines' own cores, and processors can differ twofold between machines. It took 6.3 core-hours.

**Not run:** 300 million entries, 30 auditors, several sites, faults, or more than four minutes of load.
