# Rebuilt earlier files kept today's demand on a group, since a7e2fc7d

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** Plain use: the edit by hand that operator.md describes, with the example demand of spec.md.

**How it shows** After a regulator is enrolled with `--require 2 --group regulators` and `trust.json` is edited to demand that group, `verify --desk` and `verify --auditor` refuse earlier receipts that the published folder passes.

**Cause** `files_implied_by`, crates/client/src/trust_files/terms.rs, rebuilds the earlier file from today's and lowers only the general demand. It keeps today's demands for a group or for open auditors, and drops the only auditor that meets them. `onTerms` in clients/typescript/src/page/earlier-trust.ts does the same (not run).

**Fix** A term records all of the earlier file's requirements, as in `counted-0-to-57-toward-2,1-open,1-of-regulators`, and the rebuilt file has just those. Whether a file is kept, and whether it is recorded, had also gone by the general demand alone.

**Test** `a_demand_on_a_group_holds_only_for_the_batches_of_its_time` in `crates/rootbook/tests/commands/choosing_trust.rs`, and `clients/typescript/tests/page-first-auditor.test.ts` in Chromium.

**Cost** None. No release had the shorter form.
