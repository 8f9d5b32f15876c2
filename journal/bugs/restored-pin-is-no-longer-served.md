# A served pin that a backup brought back was no longer served

**Found by** a model that tested recovery.

**How it showed** After a lost store and `restore BACKUP`, the pin was back, and the proof servers deleted their copies.

**Cause** Joining two policies copied chosen fields, and `served` came later.

**Fix** A restore serves again each of the backup's served pins that the store lacked. `joined_with` and `regain` name every field, so that the next one cannot be forgotten.

**Left** The backup knows only its newest edition's serving. A pin that was served after the last backup, or whose `unpin` the backup has copied, needs `pin --serve` again.

**Test** `a_pin_that_comes_back_is_served_again_unless_only_its_serving_was_ended` in `crates/store/tests/history/holdings.rs`.
