# One slow listing kept late cosignatures out of an auditor's history for up to an hour

The auditor paused for a hundred times as long as its last listing of the store had taken, as a guess at the history's size. A ledger node that stalled for a second so cost 100 s.

The pause now follows the number of packs. `lost_batches_a_damaged_base_and_late_or_lost_cosignatures_are_fetched_again` had failed once under load, with the pack in the store and not in the history.
This cause was found by reading. Pausing the ledger node for 4 s did not bring the failure back, so it has no test of its own.
