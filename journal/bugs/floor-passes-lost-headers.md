# The floor rose past headers that it had not saved

**How it showed** In the simulator, the fronts of one small span were lost, and then the floor passed that span. After a restore, no ledger node could give the headers from genesis.

**Cause** Before the floor rises, its headers are copied to where they last. Those that could not be found were left out, with no error. The sweep then took the last objects that had them, and would have taken the fronts too, had they been put back.

**Fix** The floor waits, and the log names the lost object.

**Test** The scenario `the_floor_waits_for_lost_headers`. Every run also ends by looking for each header in the store.
