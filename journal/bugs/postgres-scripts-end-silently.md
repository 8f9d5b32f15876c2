# `follow` and `mend` ended without a word when the ledger was slow

Both began with `rootbook status | jq -e .id`. `status` gives the nodes under three seconds, and has a null id if none answers. `jq -e` then exits 1 and prints no error.

The recipe's suite failed once in CI, where only the part's name was kept. Twenty runs beside niced compilers passed. With the suite itself at `nice -n 15`, two of two failed, one in each script. That this was CI's failure is likely, and not shown.

Both now wait, and say so. `a_ledger_that_is_slow_to_answer` tests it. The suite also names the line that failed, and `scripts/test` prints failures last.
