# Running the full load on separate machines

[The figures](earlier-runs.md#on-separate-machines) are in the manual. This is what was decided on the way to them.

## Starting 30 followers of 300 million entries

Downloading took a follower 3 to 8 minutes, and every fresh run needed 32 of them. `bench genesis` now makes a follower's first copy from the seed on its own
machine: 51 to 53 s on 8 cores, and 71 to 125 s on 4. Nothing in it is trusted, since a node checks each segment against the first header anyway. It needs the secret,
so it is for made-up books alone, and `genesis` proper does not offer it.

## A million changes a second

I made one cluster with `--max-rows 500000` for both shapes of load, expecting the limit to cost nothing while batches were small. It managed 740,000 a second.
I first blamed folding, since the proof server was writing 525 MB a second. But a batch took 64 ms to hash, against 28 on nodes sized for the default: room for 100 of the largest
batches had left a coarse tree. Sized for the default, the same machines kept up for 120 s, with as much folding.

Large batches need that room, so at 300 million entries in 32 GiB they reached only 880,000 a second. At 100 million they kept up. [Outlines](outlines.md) have since
done away with most of that room.

## Joining

With 8 pieces at once, a blind auditor 100 ms away was restored in 5.3 minutes and level in 9.2. An earlier run with the default of 3 took 8.4 and 11.2, but it had other machines and
older code. So `bench/cluster/join.sh` ran the two in turn, on one busy machine, with an open auditor 100 ms away and a light load.

| Link | Entries | Seconds to restore, 3 at once | 8 at once |
|---|---|---|---|
| 500 Mbit/s | 10 million | 17, 15, 15 | 13, 12, 12 |
| 50 Mbit/s | 2 million | 23, 21, 24 | 21, 23, 27 |
| 4 Mbit/s | 300,000 | 38, 38, 48 | 43, 52, 62 |

On the thinnest link the relay dropped some new connections, two to four times a run, and with 3 never. Downloads under way
are seen out, so the restore still ends. That link has a tenth of what an auditor needs at full load, so the default is now 8.
Halving the number after each failure was set aside: most failures are a source that has not started yet.

## The congestion control

The machines came with BBR, and the slowest auditor often took 1.5 s. I took that for BBR's probing, and also blamed it for slow uploads. For uploads
[that was wrong](upload-overlap.md#the-gap-was-the-leaders-link). With CUBIC the slowest auditor's worst was about 1.1 s, but a slow relay was replaced and the send buffer raised
at the same time, so the cause is not shown. The runs use CUBIC because most Linux systems do.
