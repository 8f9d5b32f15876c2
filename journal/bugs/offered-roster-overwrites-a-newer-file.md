# An offered roster overwrote a newer file

**Found by** a test of rosters that failed now and then.

**How it showed.** A proof server was added, and at once another from an old copy of the cluster folder. The first addition could be lost.

**Cause.** A member judged an offered roster by the edition in its memory. A command had just written a later one to its folder, which the member had not yet read, so the rival passed and replaced the file.

**Fix.** The member reads a later file before it judges an offer. Two commands that run in the same instant, from two copies of the folder, can still reach different members first.

**Test.** `an_offer_never_replaces_a_rival_that_a_command_has_just_written`, in `crates/client/src/folder/membership.rs`.
