# A column such as `order_side` is dropped, and a sale saved as a credit

**Status:** fixed

**Found by** a model that tested feeds.

**How it showed** `alice,BTC,5` was saved as a credit beside `order_side=sell`, `transfer_type=withdrawal` or `order_status=cancelled`.

**Cause** Only whole names were compared, after one of twelve prefixes.

**Fix** [Each word of a name is judged](../spare-columns.md#word-by-word), and each word of a value about a type or state. Commands say which columns they ignored.

**Cost** Some sound files are now refused until `--columns` is given, such as one with `type=sell` on the row that credits the seller.

**Test** `crates/books/tests/columns.rs`: `each_word_of_a_name_is_judged_and_each_value_of_a_type_or_state`.

**The fix's own bug** Its tester, a model, found that `type=(D)` and `type=WithDrawal` now passed, since values were no longer compared by their bare letters too. So did `side_name=sell`, whose `name` excused it. Both are refused again, in the same test (`debit-marks-that-were-refused-are-now-saved-as-credits`).
