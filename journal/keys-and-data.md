# A node's keys apart from its data

A container mounts a node's folder read-only. A node wrote two things there: each roster that it
fetched, over `roster.toml`, and the removal of `genesis.json`. `rootbook genesis` also sorted
there. Locks, `retention.toml` and evidence were in `data/` already.

## Options

| Option | Why, or why not |
|---|---|
| Keep a fetched roster only in memory | This was what an unwritable folder did. After a restart of every node, all are back on the old roster, and a revoked member is admitted again. |
| Always keep fetched rosters in `data/` | Commands and runbooks compare the `roster.toml` of each folder, and a wiped `data/` would take a roster back. |
| With `--data`, keep them in the data folder | Chosen. Without the flag nothing changes. |

The fetched roster counts only if the authority signed it and it was derived from the mounted one.
So a newer mounted roster wins, and so does a rival, which is how an operator overrules a node.

## Limits

- A node that loses its volume starts on the mounted roster, until it fetches a later one.
- `genesis.json` stays, so `genesis` could run again on a lost volume, and give the node a very old disk.
  It refuses if any server in reach has a later batch, and cannot know if none is in reach.
- `restore` and `up` work on a writable cluster folder, and have no `--data`.

# The exchange's library without the servers

The library read its folder through `admin`, and so linked every role. Three things moved: the
folder's reading to `client`, reconciling to `admin`, and the format of a submit to its own crate.
Sorting a dump stayed in `books`, since it shares the readers' internals. Only working out a dump's
root needs the store, and that moved to `admin`.

# Running an add again

A member's folder was already written whole or not at all. What looked half written was a whole
folder with no roster, which it gets only once it is listed. A server's folder of that kind was
replaced by the next run, and a worker's was not. Both now follow one rule, in `unlisted.rs`.
