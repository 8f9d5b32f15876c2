# The control record under load, and after each upgrade

These ran as real processes on loopback, from a debug build, on a machine with six to ten times more work than cores. They show what works, and not how fast.

## Every routine job

`bench/cluster/changes.py` puts every node's folder out of the operator's reach, and closes a batch each half second. It adds a relay with the leader killed, a proof server, an auditor with a relay killed, and a ledger node.
It revokes an auditor, removes the leader and moves the next, and changes the signing key, the servers' certificates, and the authority with every certificate.

In ten runs no file was copied, every batch was saved, and a receipt with the right balance followed each job. The last nine ran three at a time. A root is late if it takes over half a second.

| Runs | Rows in a batch | Late roots | Seen |
|---|---|---|---|
| 1 | 500 | 170 of 275 | Roots stopped for 51 s while the leader was moved. The load average was 344, and the logs were not kept, so the cause is not known. |
| 2 to 4 | 200 | 8 to 11 of about 120 | |
| 5 to 7 | 500 | 0 of about 117 | |
| 8 to 10 | 500 | 113 to 116 of about 214 | All three clusters stalled together for about 9 s while the leader was removed, and ledger nodes logged a slow disk. |

So the jobs need make no root late, but that none does has yet to be shown on a quiet machine.

## Upgrades

A cluster was founded by each of 0.3.0, `dcf91ee`, `2124f31e`, `19374bec` and `76499c28`. Its three auditors ran on in that release, while its servers were upgraded and their folders moved out of reach.
Then came `split-keys`, a relay's `join`, a new signing key, a revocation, `certificates renew`, and a restart of each server.

After each step the old release verified a new receipt, which all auditors in service had cosigned. The first receipt verified at the end. Only the auditors of 0.3.0 were sent a file, the roster that `renew` asks for.
Before `renew` stopped for that, they were cut off when the relay restarted.
