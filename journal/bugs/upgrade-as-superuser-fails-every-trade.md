# Upgrading the PostgreSQL recipe as a superuser made every trade fail

**Found by** a model that reviewed [the guard's last change](rolled-back-migration-passes-the-pg-guard.md).

**How it showed.** The table's owner had installed the recipe of `dcf91ee`, and `postgres` ran the upgrade. It exited 0, and trades failed with `permission denied for table settings`.

**Cause.** `create or replace` left the trigger's function with its owner, whose rights it runs with. The new table belonged to the role that upgraded.

**Fix.** `batches.sql` first refuses any role but that function's owner, and names it. The changelog says so, and that a separate role for `follow` needs rights on `rootbook.settings`.

**Rejected.** Switching role in the file: that would last for the rest of the caller's transaction.

**Test.** `clients/postgres/faults.sh`: `upgrading_as_another_role`.
