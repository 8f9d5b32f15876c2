# A joining proof server passed over a wrong batch

**Found by** a model that tested the followers' known bugs.

**How it showed.** A batch between two pieces had a root that its delta does not give, and the next batch hid that. The proof server did not halt.

**Cause.** Its restore merged batches that it had never accepted, and checked only their joint result.

**Fix.** Every follower merges only batches that it has accepted before.

**Test.** `crates/replica/tests/replica/follow.rs`: `a_join_judges_each_batch_between_its_pieces_even_if_a_later_one_hides_the_fault`.

**Cost.** A proof server that joins from pieces replays the batches between them one by one, as an auditor does. Not measured.
