# A slow clock at the exchange dates batches early

**Status:** open

**Found by** a model that read the journal for what it left open.

**How it showed** A batch came with a close time from before it closed, and `--at` then gave the books after it for a moment before it.

**Cause** A header's time is the exchange's word, bounded below only by the previous header.

**Why no fix is possible** The ledger gets the same bytes from an exchange with a slow clock as from a spool that drains after an outage. The second must keep its times, or `--at` would be wrong after every outage.

**A second look** A client could also send its clock's present reading, and the ledger correct by the difference. But a slow link looks like a slow clock, so sound times would move later, by whatever the ledger's clocks are wrong too. It would not help a time that the exchange states itself, as with `--closed-at` in the script.

**Test** `testing/known/limits/slow-exchange-clock-dates-batches-early.py`, expected to fail.
