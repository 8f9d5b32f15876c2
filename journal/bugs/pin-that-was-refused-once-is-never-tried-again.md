# A PIN that was refused once was never tried again

**Found by** a model that tried the faults that other projects have reported.

**How it showed** The PIN was changed in its file and then in the HSM, which was away in between. Roots stopped until a restart.

**Cause** A refusal was kept for the life of the process, to spare the token its lock.

**Fix** It is kept for each token, and allows one more try when the file is written again, or when the token shows that somebody has logged in. Never if the token says that it is the final try.

**Test** `a_refused_pin_is_tried_again_once_the_hsm_has_it`, in `crates/rootbook/tests/commands/hsm.rs`.

**Cost** A tool that keeps writing a wrong PIN to the file can lock a token that does not report its final try.
