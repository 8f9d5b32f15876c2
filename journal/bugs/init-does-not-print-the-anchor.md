# `init` printed the store, but not an anchor apart from it

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Fix** It prints a line for it.

**Test** `an_anchor_may_be_apart_from_the_store_and_neither_place_takes_a_second_ledger` in `crates/rootbook/tests/operations/stores.rs`.
