# A proposal that nobody signed left a file that voided a higher demand

**Found by** a model that read the code behind those finds, and then showed it on real processes.

**How it showed** A revocation with a far `--last-batch` was proposed and never signed. The demand later rose, and one cosigner still passed where two were demanded.

**Cause** `draft_auditors` wrote to `earlier-trust/` before anybody signed, and the next change read that folder into its record.

**Fix** The folder is [written from the record](../past-terms.md), after it. A rise cuts back every term and file that reaches past it, which also mends what 0.4.0 has left.

**Test** `a_proposal_that_nobody_signs_leaves_no_trust_file` and `a_file_that_reaches_past_a_higher_demand_is_cut_back`, in `crates/rootbook/tests/operations/past_terms.rs`.

**Cost** Files from before 76499c28 now reach the desk only by `control apply`.
