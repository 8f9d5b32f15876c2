# Faulty and unfinished input

## Who may say "rejected"

`submit` called every fault before the send a rejection, since nothing had been sent. That is true of the one call, but an
exchange acts on the id: with its folder unreadable, a batch that was saved came back `rejected`. Now one function turns
every error into `unknown`, and only a fault on a line of the file, or the ledger's answer, can build the other verdict.

A fault on a line is not enough either. A retry may read a file that a power cut has zeroed, or lack `--decimal-mark`.

| For a faulty file | Why not |
|---|---|
| Reject at once, as before | Says `rejected` of a saved id. |
| Always `unknown` unless the ledger answers | A bad file could not be refused quickly during an outage, which the manual promises and a test holds. |
| Note each attempt in `exchange/` before sending | Exact, but adds a sync to every batch. |
| **Ask `outcome` for 2 s. With no answer, go by `exchange/seen`** | Chosen. |

Asking ends any other submit of that id, as a rejection by the ledger does. That left one case: the first submit was never
answered, the ledger is still out of reach, and the file has been spoilt since. [A later reading](readings/exchange.md) closed it,
by noting each attempt after all.

## A file that is still being written

Half a batch is a valid batch, down to half an amount.

| Option | Why not |
|---|---|
| Wait until the size stops changing | A writer can stall, and every batch would pay the wait. |
| `flock` | Writers do not take it. |
| Search `/proc/*/fd` | It hides other users' processes, and its cost grows with the machine. |
| Always demand a last line break | Refuses files that editors save, and misses a cut between rows. |
| **Ask the kernel for a read lease** | Chosen. It is denied exactly while somebody has the file open for writing. |

These were argued, not built. The question is asked again at the end of the file, with its size and time, for a writer
that came meanwhile. The kernel will not answer for another user's file, and NFS and SMB deny leases for their own reasons.
That is "unknown", not "no writer": such a file is held to a pipe's rule, so no amount is cut, though a cut between rows can
pass if its writer [stalls](readings/exchange.md). Only the spool's checksum closes that. The tests reach "unknown" through a descriptor that can itself write; no
network file system was tried.

## Accounts that look like others

Removing a byte-order mark from an account would be a guess, and accounts are exact. So an unquoted one is refused, and
quotes say "this is meant". The list is of what tools leave, not of what is odd: `NULL` and joiners inside a word pass,
since one user with such a name would otherwise stop every batch that has them.

236 variants of five samples (a dump, two batches, two lists) were then run through `root`, `submit` and `link`. Two kinds
changed the result in silence, and the rules demand both: decomposed accents are another account, and `BTC.` is an asset.

## One link for each account

A dump sorted by asset gave a link for each row. A map of accounts would grow with the exchange, so the rows are sorted
by account through a file, and the accounts sorted back into the order of their first rows, which keeps the output of a
grouped file as it was. 20 million rows of 200,000 accounts, sorted by asset, took 21 s and 256 MiB in a development
build on a busy machine.

## The shapes of JSON

Serde reads a list as a struct and `{"open": null}` as `"open"`, so Rust accepted 10 shapes, of the 24 that we wrote
down, that the spec does not allow. A hand-written reader for each type would have to be remembered for the next type.
`Strict` wraps the deserializer instead, and so holds at any depth. It cannot see into tagged enums, which only our own
nodes' answers use. TypeScript had the same kind in `2.0` and `-0`, which `JSON.parse` cannot tell from integers. Those
have no vector, since the line protocol would lose the spelling on the way.
