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

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Install

Build the Debian package with `packaging/build-deb`, and install it on every machine. It has `rootbook`, the test tools in `rootbook-tools`, the systemd units and the alert rules. It turns off `net.ipv4.tcp_slow_start_after_idle`, and raises TCP's largest buffers to 32 MiB. It starts and restarts nothing, and removing it keeps all keys and data.

1. Once every node is `ready`, remove `c/*/data` and `c/*/genesis.json`, and keep the rest. To avoid copying large data, use `init --no-data`, and `rootbook genesis` as the user `rootbook` on each ledger machine.

   Copy `auditor-N/node.toml` of your own auditors there too, for the monitor, and restart that when they change. Whoever writes batches to `/var/spool/rootbook` needs the group `rootbook`.

Members talk over mutual TLS, but keep their ports behind a firewall, since a flood can fill one. A full public port makes room for addresses that hold little of it. A proxy hides those, so limit each user's rate there. Off loopback that port needs
HTTPS or a proxy that ends it: set `certificate` and `key`, or `behind_proxy = true`, under `[public]` in `node.toml`. Renewed files apply within a second. With a certificate of your own, remove `public_authority` from `exchange/exchange.toml`.
For port 443, add `CAP_NET_BIND_SERVICE` to the unit's `AmbientCapabilities` and `CapabilityBoundingSet`.

### Behind a load balancer

Start from the settings for [HAProxy](../packaging/balancers/haproxy.cfg) or [nginx](../packaging/balancers/nginx.conf), which turn away from a silent server. Prefer HAProxy, since under nginx an answer that takes over 2 s comes 4 s late.
Any other proxy should check `/readyz`, keep its idle limit under 1,000 s, and repeat a failed call at another server. It needs no sticky sessions. While a whole [key range](../docs/operator.md#key-ranges) is down, every server that lacks that range fails the check.

### In a container

`packaging/build-image` makes an OCI image on Debian, with `buildah`. The image has only `rootbook`, that machine's C library and Mozilla's authorities, and runs as user 65532.
It has no package list for a scanner, so build it again after security updates. Nodes have run from it under `buildah`, and not under a container runtime or a kubelet.

`check`, `genesis` and an auditor's commands take `--data` too. The volume stands in for `data/`. Move any node's `data/` there first, also one from `restore`, since a node refuses to have two.
Once `genesis` has run, remove `genesis.json` from the mounted files. If a volume is lost, start the node empty, and never run `genesis` again.
New rosters go to the volume, so refresh the mounted files after a change of members.
Use a bucket, or mount the one `store/` for every server: writable for ledger nodes, and read-only for relays and proof servers.

### The store and its anchor

**A folder** must be on a local file system with hard links, not NFS, and all ledger nodes must run as its owner. Under systemd, move `c/store` to `/var/lib/rootbook/` with the ledger nodes, and run `restore` and `anchor found` there, since any other copy is stale. Once the ledger has run, a start from a copy, or after a move to another file system, [waits for your word](../docs/runbook.md#the-power).
A folder elsewhere needs `ReadWritePaths=` in a drop-in. The units of `ledger-1` to `ledger-32` reach the store and its keys. Those of `relay-N` and `prover-N` read it, up to 64. For any other, link `store.conf` or `store-reader.conf` from `/usr/share/rootbook/systemd/` into `/etc/systemd/system/rootbook-node@NAME.service.d/`.
