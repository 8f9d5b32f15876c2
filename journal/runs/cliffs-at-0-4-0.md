# The cliffs' scripts at 0.4.0

Testers who wrote none of the product left a script for each cliff that they found at `76499c28`, where all eight failed. They ran again, one at a time, on a release build from just before the crates were renamed.
They had six cores of a machine whose load was 60 to 600, so times say little. No answer was wrong.

| Script | Verdict | Figure | Fails from |
|---|---|---|---|
| `cold-proofs-block-the-event-loops` | Right | A disk that takes 1 ms gives 1.0 times fewer proofs | 1.5 |
| `past-portfolios-jam-the-history` | Right | A past check takes 0.9 times as long after the crowd. All 150 portfolios were served, in 1.7 / 4.1 s | 10 |
| `proofs-multiply-anchor-reads` | Right | 1.2 requests to the store for each proof | 2 |
| `real-checks-wait-for-a-silent-ledger` | Right | `prove` takes 1.9 times as long. In its crowd of 20,000 a second none was refused, but 7 to 9% gave up for want of cores | 10 |
| `checks-wait-for-the-newest-root` | Could not tell twice, and then right | None of 120,000 was refused, in 179 / 1,554 ms, but 28 lost their connections | 2% |
| `statements-rehash-a-twig-for-each-entry` | Right | 0.7 times the CPU | 3 |
| `every-batch-pays-for-every-asset` | **A fault, and then right** | 5.9 times the CPU, and then 3.1 | 5 |
| `crowd-on-a-pinned-batch-is-turned-away` | **A fault as it stands** | 1,319 of 2,000 were served, in 6.3 s at the median, and the others got 503 | Under 95% |
| The same with `pin --serve` | Right | | |
| Its control | Right | | |

- **The checks that wait** need six idle cores. In the first two runs the server got 1.5 to 1.7 of its two, and 7 to 8% gave up even with no wait for auditors. The third had a load of 65. Why its 28 connections closed was not found. The script does not ask again, as the library does.
- **Many assets** is near its limit, and the second run is no better evidence than the first. A batch took 541 and 480 ms of CPU with 65,536 assets, and 92 and 157 with 200. So what moved was the small ledger's cost. [What is left](../many-assets.md#next) was not built.
- **The crowd** asks at a plain pin, where every tag still rebuilds its cell: 256 were served at `76499c28`. A published batch is to be [served](../served-pins.md), and the manual says so. The copy of the script has one more line, which runs `pin --batch 5 --keep 1year --serve` before the crowd comes.
