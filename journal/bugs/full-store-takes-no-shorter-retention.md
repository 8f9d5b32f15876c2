# A full store refused a shorter retention

The command is itself an edition in the store, and so are the ticks and the rise of the floor that follow it. On a full disk none could be written, so nothing could make room.

**Fix.** A folder holds back 4 MiB, and gives up just enough before each such write. A large ledger's snapshot does not fit in that, so its floor first rises to the end of a large block, which has one.

**Test.** `a_full_store_takes_a_shorter_retention_and_so_has_room_again` in `crates/rootbook/tests/commands/small_disks.rs`.
