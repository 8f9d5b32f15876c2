# Reconciling

## The problem

`rootbook root` says that a dump differs from the ledger, but not where. A dump has 300 million rows, takes minutes
to make, and is of a batch that left the 100-root window long before it is read. And the ledger holds no account
names: only tags, which cannot be turned back.

## Getting the ledger's side

| Option | For | Against |
|---|---|---|
| Ask for a proof of every row | No new code | Only for 50 s, and never finds an entry that the dump lacks. |
| Walk down both trees to where they differ | Moves little for one wrong entry | Needs the old tree's inner nodes, which nobody keeps, and a new call that shows any part of a tree. |
| Download the whole batch and merge | Simple | Moves the whole ledger every night, to learn that nothing is wrong. |
| **Compare slices with the signed table, and rebuild only those that differ** | Agreement needs no entry at all, and one wrong entry needs one slice | Chosen. |

The rebuild is the one that regulators use, so each slice is checked against the signed header before anything is
reported from it, and a damaged or lying server cannot invent a difference.

## Putting names to it

The sort carries each row's line in 6 spare bytes, but not its account, which may be 128. Carrying it would more than
triple the worst-case scratch space of every load. So the dump is read again, and standard input is first copied
to a file.

Differences come out in path order and are wanted in line order. Holding them in memory fails in just the case that
matters, a dump of the wrong batch or with the wrong scale, where nearly every row differs. A second external sort
would do. We first used a sparse file with a 17-byte slot for each line, which was shorter, but cost a system call for
each difference: 9.5 s for 5 million, against 0.4 s for a dump that agrees. Now differences are dealt into spans of
2 million lines, and each span is sorted in memory as the dump reaches it. That took 5.6 s (one run of each, on a
shared machine). The rows are still named and printed on one core.

An entry that the dump lacks has no line. Its asset is known, though, so trying each of the dump's accounts with each
such asset finds it whenever the account has any other row. That covers a dropped row and a balance wrongly dumped as
zero. A whole missing account needs `--accounts`. This search is the one part with a limit, a million entries in 256
assets, because it holds them in memory and its time is accounts times assets. Past that, entries are listed by path.
The path is shown and not the tag, because a tag is enough to fetch that balance from a proof server.

## Spreadsheets

Quoting does not stop a spreadsheet from running `=1+1` or from turning `007` into 7, which here is another account.
`="007"` displays well, but is itself a formula, and no program can read it back. A leading apostrophe stays visible
in some spreadsheets, but is safe in all, and can be undone exactly if text that begins with one gets another. JSON
Lines is there for programs.

## Files as people save them

About 70 re-savings of a small CSV dump and batch, and 40 of each as JSON Lines, went through the commands. None that
kept the contents was misread. What they showed:

- `(0.25)` and `0.25-`, as accounting programs write debits, were refused. They have one reading, and are now taken.
- In a list of accounts, the label of a `Total` row got a proof key. An amount with no asset is now refused there too.
- A title above a list with one column was refused, since it could be an account. An empty row below it now settles that.
- An account in another Unicode normal form, or with a no-break space, is another account. That is the rule, and stays.

[The times](runs/interface-times.md#the-exchanges-commands) are in the manual.
