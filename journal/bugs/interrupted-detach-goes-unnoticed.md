# An interrupted `DETACH CONCURRENTLY` passed the recipe's check

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** Roots went on proving the rows of a partition that the table no longer had.

**Cause:** A partition whose detaching is pending is still in `pg_inherits`.

**Fix:** It is not counted, so closes fail. `watch()` then asks for the `FINALIZE`.

**Test:** `an_interrupted_detach` in `clients/postgres/faults.sh`.
