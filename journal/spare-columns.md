# Spare columns that change what a row means

## The problem

Change capture marks a deleted row and keeps its last values. The reader dropped Debezium's `__deleted` and DMS's `Op` in silence, so the deleted balance was saved and proved.
A `side` beside unsigned amounts, or a `user_id` beside `account`, goes wrong in the same way.

## Options

| Option | Verdict |
|---|---|
| Refuse every spare column | The manual promises that exports with notes and times pass, and most have some. |
| Warn | The wrong balance is still saved. |
| Obey the marks, so that a deleted row is 0 | A guess. A deleted row of a journal of changes should be left out or reversed, and `Op` = U may come with its old values. |
| **Refuse by name, and take `--columns` as the answer** | Chosen. |

Names are compared by letters and digits alone, against whole names. Matching endings would take `shop` for `op` and `inside` for `side`.
At first a deletion mark was refused by its name alone. That also refused a sound export, whose deleted rows had a balance of 0. Now it is refused at a row with an amount, unless its value is known to mean "live".
A few names, such as `type` and `status`, are mostly harmless. Those are refused only at a row whose value says "deleted", or "debit" beside an amount with no minus sign.

The list is a guess at English exports, and cannot be whole. A mark under any other name is still dropped. JSON is checked on every row, since a later row may be the first with the key.

A spooled file's name has no room for columns. So `spool add --columns` spools the rows as plain JSON Lines, each on its old line, and submitters of earlier releases read that too.

The Python client takes rows as triples, and a longer row is already an error. `reserves.csv` already refuses any other column.

## Flags that were ignored

`totals --batch N --reserves FILE` printed no alert. Clap drops a `requires` when another flag conflicts with the required one, which also let six other pairs through in the test's table.
Adding conflicts by hand would miss the next flag. So the command line is parsed a second time with every conflict removed, in `unused_flags.rs`. Flags that no rule covered were found by reading each command.

## Word by word

Whole names missed `order_side`, `Dr/Cr Indicator` and `cancelled_at`, and a longer list would have missed the next. So a name is also split at marks, digits and capitals, and each word is judged.

| Option | Verdict |
|---|---|
| Refuse every spare column until `--columns` is given | It would end this kind of fault, but the manual has promised since 0.3.0 that notes and times pass. |
| Judge `order_side` by its values | `sell` beside a positive amount is right on the row that credits the seller, and wrong on an unsigned export. No value tells them apart. |
| **Refuse a word such as `side` by name, and judge types and states by value** | Chosen. The word after it can clear it, as in `credit_limit` and `seller_id`. |

`fee_currency` and `account_name` still pass, since most exports have such columns. The lists are still a guess at English, so commands now print the columns that they ignored.
