# A spare comma in a header credits another account

**Status:** fixed

**Found by** a model that tested the clients and connectors, from an earlier one's lead.

**How it shows** The header is `asset,change,account,` and a row is `BTC,1,000,u2`. It is saved as 1 BTC for the account `000`.

**Cause** A value under a nameless column was refused only if the amount was the last named one.

**Fix** It is also refused if the amount and the cell after it read as one number.

**Test** `an_amount_does_not_push_its_account_under_a_headers_spare_comma` in `crates/books/tests/readings.rs`.

**Cost** A file with notes under no name, and numeric accounts straight after its amounts, must name that column or quote its accounts.
