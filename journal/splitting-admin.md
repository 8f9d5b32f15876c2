# Splitting `admin`

`admin` had 19,400 lines, and `Cluster` had methods in 37 files. Restore lived in `backup/` and a refill in `upgrade/`, and the two imported each other. Nearly every edit compiled all of it, on one thread, between the nodes' crates and the command.

It is now five crates. No behaviour changed.

| Crate | Depends on | Handle |
|---|---|---|
| `admin` | | `Cluster` |
| `control` | `admin` | `Control` |
| `migrate` | `admin` | `Migration` |
| `recovery` | `control`, `migrate` | `Recovery` |
| `node` | `migrate` | `Node`, `Supervisor` |

`admin` keeps its name, since `Cluster::reconcile` is documented there. A node no longer links the code that changes members or restores.

## Methods in another crate

Rust allows a type's own methods only in its crate.

| Option | Outcome |
|---|---|
| A trait for each file | Every signature would stand twice, and each caller would import a dozen traits. Not built. |
| Free functions | It would rewrite every call while other work was editing those files. Not built. |
| A handle for each crate, which derefs to the one beneath | Chosen. `Cluster` already wraps `ClusterFolder` that way, and a function's parameter now says what it may do. |

## What moved down to end the circles

The first data of a node (`genesis`), segments from the store (`segments`), the copies of rosters and trust files (`papers`), the names in `earlier-trust/`, the monitor's plain port, and `if_founded`. The search for holes in a store went up, from the refill to `recovery`.

A log filter names modules in a string, so the compiler did not see that `show_history_warnings` had to follow them.

## Not done

Refusals are still prose. They get types as the control record replaces the code that makes them.
