# A later proposal took the place of the one to be signed

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** Bo ran the command that Ann's enrolment had printed. Cy had since tried a shorter retention, so Bo signed that, and it fell from seven years to a day.

**Cause** A proposal was named by its number alone, and `control sign` signed whatever the file had.

**Fix** The name has the whole digest, and `control sign` refuses a file that does not match its name. Half a digest would not do, since one person may write both proposals and look for a collision.

**Test** `the_second_person_signs_only_the_proposal_that_their_command_names`, in `crates/rootbook/tests/operations/two_people.rs`.

**Cost** A proposal must keep its name. One that 0.4.0 made must be made again.
