# Eight faults of the two pages

**Status:** fixed

**Found by** a model that tried both pages in Chromium, as a user and an operator would. None showed a false balance.

| How it showed, and why | Fix | Test |
|---|---|---|
| A saved trust file demanded auditors who had left, and the advice was to wait. So it was for a receipt that had lost a cosigner. | Both say to get the newest trust file, and the second to get a new receipt. | `page-outages.test.ts` |
| An open page said "Up to date" for ten minutes. | It counts how long ago it checked. | `page-results.test.ts` |
| The advice for an old receipt named a folder that the served page does not have. | It names the file that was saved with the receipt, and whom to ask for the folder. | `page-earlier-trust.test.ts` |
| A statement with no signatures was refused with a reason about its batch. | It has a reason of its own. | `page-past.test.ts` |
| After a stall of 72 s the status page named a batch of 11 s, since it kept the last 20 slow ones. | The monitor also keeps the slowest of the last minute. | `the_slowest_batch_of_a_long_stall_is_shown_for_a_minute` |
| A rejection's headline had dots for amounts, and backticks. | The page words it without them. | `scripts/monitoring/page.mjs` |
| Two columns called "Time" gave two times for one batch. | They are "Closed" and "Traced". | `scripts/monitoring/page.mjs` |
| Nothing said how to link to a pinned batch. | `pin --serve` does. | `crates/rootbook/tests/commands/holds.rs` |

**Cost** The words took the user's page past two round trips of TCP's slow start, so its build now drops the last comments.
