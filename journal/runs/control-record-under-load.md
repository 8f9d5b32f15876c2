# The control record under load, and after each upgrade

These ran as real processes on loopback, on a machine with up to twenty times more work than cores. They show what works, and not how fast.

## Every routine job

`bench/cluster/changes.py` puts every node's folder out of the operator's reach, and closes a batch each half second. It adds a relay with the leader killed, a proof server, an auditor with a relay killed, and a ledger node.
It revokes an auditor, removes the leader and moves the next, and changes the signing key, the servers' certificates, and the authority with every certificate.

In ten runs of a debug build no file was copied, every batch was saved, and a receipt with the right balance followed each job. The last nine ran three at a time. A root is late if it takes over half a second.

| Runs | Rows in a batch | Late roots | Seen |
|---|---|---|---|
| 1 | 500 | 170 of 275 | A root took 51 s while the leader was moved. The load average was 344, and the logs were not kept. [Slow syncs gave the same picture](../bugs/slow-disks-stop-roots-after-a-move.md). |
| 2 to 4 | 200 | 8 to 11 of about 120 | |
| 5 to 7 | 500 | 0 of about 117 | |
| 8 to 10 | 500 | 113 to 116 of about 214 | All three clusters stalled together for about 9 s while the leader was removed, and ledger nodes logged a slow disk. |

### With a release build

The script now keeps its logs, and times a sleep and a sync of its own beside each late root. These runs are of `ebda8326`, before the fixes for slow disks. Each had six cores, which compilers shared.

| Runs | Rows in a batch | Disk | Runs with no late root | Seen |
|---|---|---|---|---|
| 5 | 50,000 | Shared, and quiet | 5 | The slowest root of each took 70 to 437 ms. |
| 4 | 50,000 | In memory, at a load average of about 300 | 4 | The slowest took 113 to 200 ms. |
| 13 | 5,000 | Shared, and at times flooded | 10 | One had a root of 773 ms. One had 225 of 484 late, while the script's own syncs took up to 0.8 s and its sleeps were on time. In one, `certificates renew` gave up on servers that took over 2 s to save their keys, and asked for a repeat. |
| 3 | 500 | Shared, and flooded | 1 | 138 of 223 and 10 of 86 were late. In the first, syncs took up to 1.4 s. |

So the jobs make no root late while the disk keeps up. Four more runs at 50,000 rows count for nothing: the script made its rows too slowly, and now makes them beforehand.
Pausing ledger nodes at random for up to 3.5 s during the jobs made no root take over 4.9 s.

## Upgrades

A cluster was founded by each of 0.3.0, `dcf91ee`, `2124f31e`, `19374bec` and `76499c28`. Its three auditors ran on in that release, while its servers were upgraded and their folders moved out of reach.
Then came `split-keys`, a relay's `join`, a new signing key, a revocation, `certificates renew`, and a restart of each server.

After each step the old release verified a new receipt, which all auditors in service had cosigned. The first receipt verified at the end. Only the auditors of 0.3.0 were sent a file, the roster that `renew` asks for.
Before `renew` stopped for that, they were cut off when the relay restarted.
