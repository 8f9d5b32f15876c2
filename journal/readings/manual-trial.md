# A trial of the manual

A reader who had written none of it cloned `07a76e7` and ran about 330 commands on ledgers of 1 to 20,000 entries: those of the README, the four guides, the performance page,
the PostgreSQL recipe and the upgrade from 0.3.0, and every subcommand of the reference. Folders and loopback addresses stood in for machines. No root, proof or total was wrong.

Four jobs were tried from the manual alone, and each got done: a receipt for 14:03 yesterday; a regulator's totals and past receipt with every other node down; going live
from PostgreSQL 15 with margin debt; and a relay, a ledger node and an auditor on read-only folders.

| Found | Why no test saw it | Now |
|---|---|---|
| Installing the PostgreSQL recipe made every trade fail until grants followed. | Its test traded as the superuser. | The trigger runs with its owner's rights. The test trades as another role, and fails with the old trigger. |
| After a change of every certificate, a copy of `backup/` or `exchange/` that had been idle was shut out for good, and `submit` blamed a restore. | The tests' jobs used the operator's own folder, whose roster is rewritten. | `use` and the guide name `roster.toml`, and a test copies only what `use` names. |
| "Copy `*.pem`" and "copy `exchange/`" both took `ca-key.pem` to a machine that must not have it. | Nothing fails. | The files are named. |
| `totals --reveal-balances` said that its statement "can be published". | Only the exit code was checked. | It says who may see it. |
| `bench cluster --bare` said that every proof matched the model, though it checks none. | Only its JSON was read. | It says that they are unchecked. |

The reader had to guess that `-c` names `issuer/` itself on the web tier, how `--at` is written, that an auditor's history starts when it is turned on, that a volume stands in for
`data/`, that `move` shuts the old machine out at once, and that a demand for a group needs `enrol --group`. The pages now say so.

## Left as it is

- `certificates add --authority` warned that the roster had reached no node. The change still completed once `ca.pem` was copied.
- Ending only the shell of `clients/postgres/follow` leaves its `psql` and `stream` running. End its process group, as a service manager does.
- `bench floor-node` does not make its `--scratch` folder.

## Not tried

`scripts/test`, installing the Debian package (it was built), systemd, `rsync` and `ssh`, `bench/engine/run` and `bench/peers/run`, and the `showProof` snippet, which has its own test.
`explain` was run on the conformance suite's evidence, not on a halted auditor's. `restore` was run with no surviving ledger disk only.
