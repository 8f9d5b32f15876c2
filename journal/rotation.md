# Changing keys under a running cluster

## The problem

A member is known by the one key that the roster lists for it, and each machine has its own copy of the roster. So
replacing a key cuts the member off from every machine whose copy is on the other side of the change. For one ledger
node that is a fault to ride out. For the exchange, or the authority, it is an outage. Nodes also read their
certificates only at the start, so each HTTPS renewal was a restart.

## Two keys for a while

The roster may list a second key for a member, and `ca.pem` may hold two authorities. `add` starts the overlap, `use`
swaps the files, and `retire` ends it. Within a step, files may reach machines in any order.

The order of steps is checked, not trusted. `use` dials each node with each next key, and `retire` dials each with a
roster that has only the new keys. Auditors have no port, so they cannot be checked; one that falls behind stops
cosigning until it has the files, and loses nothing.

| Set aside | Why |
|---|---|
| Short-lived certificates, trusted by their signer | Outside auditors would need the exchange to sign for them, a wrong clock would split the cluster, and revoking would wait for expiry. |
| A new certificate for the same key | Members check the key, so it would change nothing that a thief has. |
| `move`, one node at a time | A restart each, and no way for the exchange or the authority. |
| SIGHUP | The roster was already watched, and a renewal job then needs no right to signal the node. |

A running node takes up a new key only while the roster lists both it and the old. `move` and `restore` replace keys
with no overlap so as to shut a process out, and that process must not let itself back in from the same folder.

A renewed HTTPS certificate is refused if it is not valid today or does not match its key. The second is the ordinary
state between the two files' arrival.

## Found on the way

These came from reading the steps as they would run under load, not from a failure.

- `auditor revoke` took the newest batch as the auditor's last, and then published the roster. For up to half a second
  the relays went on taking its cosignatures, so a receipt of that moment could rest on one that the new trust file
  does not count. The hubs now get the roster first, and the last batch is read a second later.
- Enrolling an auditor rebuilt the roster from its members, which would have ended an overlap early.
- `cert.pem` and `key.pem` are two files, so a `submit` that started between their two writes would have found them at
  odds. While `next-key.pem` is there, it is used if the certificate is for it.

## Upgrades

`ready` on every node is more than an upgrade needs and, with thirty outside auditors, more than it will get. `can-stop`
asks only whether the others can do one node's job. The test replaces the first release with this build node by node,
three ledger nodes, two relays, two proof servers and six auditors, while batches are saved and proved without a pause.
None may fail.

A `submit` started as the leader got SIGTERM took 176 ms at the median of 15, against 178 ms with no signal and 731 ms
after SIGKILL, on a shared machine at a load average of 127. So the hand-over was left as it was. Its test makes
elections take minutes, and so times nothing.

Under systemd a node counts as started once it answers on its port. Waiting for `ready` was set aside: a ledger node
waits for its peers, so one dead machine would have failed the others' boots.
