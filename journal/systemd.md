# The units under systemd

The units had only been read. Then release 0.2.0's package was installed in Debian 12 (systemd 252) under QEMU, and
the runbook was followed with eight nodes. Starting, restarting after a kill, the backup and the system-call filter
worked at once. These did not.

| Found | Now |
|---|---|
| `certificates use`, run as root in `/var/lib/rootbook`, left keys that only root could read. After the next restart no ledger node, relay or proof server started. | A file that root writes goes to its folder's owner. |
| A node could list the spool, which names accounts, and the backup. A proof server is the most exposed of all. | Both are hidden from it. |
| `systemctl status` showed nothing for an auditor. The state came from the node's own port, and an auditor has none. | It comes from inside the process, for every role. |
| Slow start after idle stayed on. | The package turns it off. |

Three more were seen in reading, and only their mends were run. Every line reached the journal as `info`, so
`journalctl -p err` was empty. Removing the package left its units running. And all units are one user, so `/proc/PID/root`
led from one node's sandbox into another's.

## The monitor's files

The monitor has a web page, and could read the signing keys and any node's folder. systemd cannot hide files by a pattern.

| Option | Outcome |
|---|---|
| A user of its own | Not built. Every command that writes a key would have to keep its group. |
| Mount single files, and restart from a path unit | Not built. A change made while the restart is under way is missed. |
| Mount single files, and exit once one has no links left | Chosen. A mount stays with the old file, which shows for as long as it is true. |

The backup is short-lived, so it takes the same mounts with no more ado. The spool replaces `exchange/seen`, so it needs
that folder, and still sees the signing keys. All three hold the exchange's TLS key: a read-only role would be a roster
that 0.2.0 cannot read.

## Root's files

| Option | Outcome |
|---|---|
| Refuse to run as root | Not built. It breaks scripts, and containers whose volume has another owner. |
| Become the folder's owner | Not built. It loses root's input files, and port 443. |
| `chown -R` before each start | Not built. It misses certificates that a running node takes up. |
| Give each new file to its folder's owner | Chosen. It goes by the open file, and only if that folder lists that very file, so a symbolic link gains its owner nothing. |

A new top folder stays root's, or `init` would hand the secret to whoever owns the folder above.

## Keeping nodes apart

`PrivateUsers=yes` would close `/proc` from the unit file alone, but a capability in a user namespace cannot bind
port 443, so the runbook's override would have stopped working. Instead a process whose hard limit on core dumps is zero
marks itself as not dumpable. The units already set that limit, and lifting it lets a debugger back in.

## Emulation

With two or four emulated processors on a busy host, the eight nodes never showed as ready: `status` took 10 s and
called them all down. We blamed vector instructions and the clock source, and changing those did not help. The guest
was just too slow for 40 ms heartbeats in real time. With `-icount` its clock counts instructions, so it is a 1 GHz
machine whatever the host does, and no time-out had to be changed. Its four minutes took about 17 on a loaded host.

One check was wrong at first: it looked for a log line about the hand-over, and there is none. It now demands that
another node leads within 140 ms of the stop. An election cannot begin until 180 ms after a heartbeat, and those are 40 ms apart.
