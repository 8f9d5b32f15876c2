# A receipt that is saved between `enrol --require` and the copying out of `trust.json` fails for ever under the published folder

**Status:** fixed

**Found by** a model that tested the core against a record of requests.

**Trigger** Plain use: a batch every 500 ms, one of three auditors behind (which the demand of two allows), and 5 s between the command and copying out and publishing the files.

**How it shows** The receipts of batches 8 to 18 have "2 of the 3 cosignatures", and the only earlier file is `up-to-batch-7.json`.

**Cause** `publish_auditors` (`crates/admin/src/members/auditors.rs`) ends the earlier file at the newest batch when the command runs. But `trust.json` never spreads, so proof servers and users go on under the old demand. `revoke` guards against the same race, and a higher demand does not.

**Fix** The command first spreads the roster, which carries the new trust file, and only then asks where the lower demand ends. Until a proof server has that file itself, it gives no cosignatures of a later batch that would pass the old demand and fail the new. So the file is to be published before it is copied to the proof servers.

| Option that was set aside | Why |
|---|---|
| End the lower demand some batches ahead | No number fits the time that a person takes, and [later batches would pass with too few](store-extends-a-lower-demand.md). |
| A second command, after publishing | Whoever leaves it out has the same fault. |
| Hold back too few cosignatures for ever | A user's own trust file may ask for less. |

**Test** `no_receipt_is_given_that_a_higher_demand_would_fail_once_it_is_published` in `crates/rootbook/tests/commands/replacing_auditors.rs`. The script had demanded that those receipts be given, and now also takes "not yet cosigned".

**Cost** A higher demand stops receipts that fall short of it from the command on, on every machine. A user who keeps an outdated file can still save one that only that file passes.
