# After the steps of going live, the regulator could state no totals

**Found by** a model that followed the guide for going live.

**How it showed** Its trust file still listed the trial auditors, and no command had said to send it another.

**Cause** `enrol` and `revoke` named only the files of the newcomer.

**Fix** They, `control apply` and `control sign` say to send each auditor that follows no record its `trust.json`. Such an auditor chooses its own trust file on purpose, so nothing may write it.

**Test** None in CI. The script that found it was run again.

**Cost** None.
