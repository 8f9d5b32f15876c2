# A sweep went on deleting in a store that was put back

**Status:** fixed, unless the sweeping process ends or a removal lands late. [The design](../undoing-a-sweep.md) has what is left.

**Found by** a model that recorded clients' requests under faults.

**How it showed** The retention was cut by mistake, and the store went back to a snapshot as the sweep began. The sweep removed 275 of the snapshot's 435 objects, and the only snapshot under a pin among them.

**Cause** It trusted its last reading of the policy for a second. A backup's sweep did not read it again at all.

**Fix** Each object is read before its removal, and written again unless the policy is then seen to stand. That holds for a backup's sweep too.

**Test** `crates/store/tests/history/sweeps_undone.rs`, which puts the store back just before a removal lands.

**Cost** Every object that is swept is read once more, but for the parts of small and medium blocks and of interim snapshots. A sweep holds up to 64 MiB and eight objects. It takes about 23 round trips for 64 objects, where it took 4. That is counted, and was not timed.
