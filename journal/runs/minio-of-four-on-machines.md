# A MinIO of four, on separate machines

At `76499c28`, with the default anchor in a MinIO of four machines, 100 proofs a second [stopped every root](../where-the-time-goes-76499c28.md).
[The fix](../one-look-for-a-round.md) was tested with four MinIO processes on one machine, where their locks cross no network.

**The question, which needs separate machines:** do roots now go on while users ask for proofs, how far are they from the same run without proofs, and does `bench cluster --table` work there?
