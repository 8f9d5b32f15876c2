# Leads that were not followed up

None of these has a script on real processes, so none is among [the known issues](../README.md#known-issues). Models noted them while they tested or fixed other bugs. The first group could lose data or answer wrongly.

| Lead | Ground |
|---|---|
| `can-stop` takes a delta for lost after ten minutes of failed reads, and may take a header in a bad sector for lost at once. | The first is by design. For the second, one 410 was seen before a repair. |

| Lead on availability | Ground |
|---|---|
| After every ledger disk was rolled back, a node that was being removed halted while four went on. | Seed 380 with `--members`, at `faa4ae0a`. Whether the halt is right is not known. |
| A thief's evidence of a bad slice or bad assets may halt an auditor, and the Rust one even past the handover. | Read in the code. |
| A node whose own log, tree or pins fill its disk within ten minutes waits out that time before its archive makes way. A restart begins the wait again, and for that time its own deltas may fill the disk too. | Read in the code. The same wait for another archive's deltas is [a known issue](bugs/archives-on-one-disk-stop-the-ledger.md). |
| After `dismiss` of a relay that remembers a lost rejection, the next restart waits for it again. | Seen once. |
| Two writers that race with the same ticket and rows can get `after_rejected` behind a saved batch. The batch is truly not saved. | Seen about 35 times in a run with 25 failovers, of which four were read. |
| With a full worker, the first refusal still says "there is no leader yet". | Seen once. |
| A base that is lost cannot be withdrawn, so `PinsFailing` may stay until its time is up. | Read in the code. |
| One bad sector makes a node repair the readable headers after it again and again. | Seen in logs. |
