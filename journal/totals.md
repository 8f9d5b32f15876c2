# Statements of totals

## The problem

Each header commits to each slice's totals, under a blinder, and open auditors check that commitment at every batch. The
plain statement opens all 64 commitments, and the reader adds them up. It needs nothing new from any node.

But it shows 64 totals for each asset where one was asked for. An asset with 100 holders has about 21 slices with exactly
one, and each of those totals is a balance. No account is named, yet the threat model promises that a blind auditor learns no
amount. Two statements leak more: their difference is each slice's net change, and a blind auditor sees which paths changed.

## Options

| Option | For | Against |
|---|---|---|
| Open the slices, and warn | Simple | The leak happens by default. |
| Commit to the grand total in the header | One opening, no leak | The header is released. No auditor of a key range could check it. |
| Pedersen commitments, which add up | The sum opens alone | A new header, a curve in every auditor, and a commitment for each asset in each slice at every batch. |
| A zero-knowledge proof over the 64 hashes | Fits the header as it is | A proof system in a verifier that is meant to be read in one sitting. |
| Merge the thin slices | | A hash commitment opens whole or not at all. |
| Open auditors sign the sums | Reveals only the sums | It rests on their word, and takes a command from each. |

Both the first and the last were built. The last costs less trust than it seems to: an opened statement also rests on an open
auditor, since nobody else can tell that the committed totals are the entries'. What opening adds is that the auditor need do
nothing, and that the same quorum covers every batch.

So the exchange's form is refused when some slice has one or two entries of an asset. Two is refused because each holder could
subtract their own. Counting holders means reading every entry, which is why `totals` rebuilds the batch and does not ask a
node for its running sums. It also makes the figures checked against the root, not only against the commitment.

The difference between two statements cannot be guarded from inside one run, so the exchange's form now
[always takes a flag](bugs/two-statements-show-one-change.md). The endorsed form is free of it.

## Batches with no cosignatures

Keeping 30 cosignatures for every batch would take 780 MB a day. A cosignature already says from which batch its auditor has
replayed, so one on a later header vouches for an earlier batch if the chain of headers joins them and `since` is early enough.
The statement carries that chain, to the next pin. It can reach 100 MB, and is empty at a pinned batch, which is where a
statement will usually be made.

`since` is easy to forget. Without that rule, auditors who joined after a wrong batch would vouch for it. So is the open
cosigner: a trust file that is content with blind ones says nothing about totals, and the check adds one whatever the file says.
Both have vectors.

## Blinders

Pins hold none. The exchange derives them from the secret when it opens a statement, and an auditor's endorsement needs none.
So a copy of a pin cannot open a header, and genesis, whose blinders are in no delta, is no special case.
