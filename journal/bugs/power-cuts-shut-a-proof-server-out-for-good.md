# Power cuts shut a split proof server out for good

**Found by** a model that followed up the reports.

**How it showed** After four power cuts of one server, its peer held 256 dead connections from it and refused any more.

**Cause** A machine that vanishes closes nothing, and a holder waits on an idle stream for ever.

**Fix** Every socket has TCP keep-alive, so a connection whose other end has gone ends after 25 s.

**Test** `crates/io/src/network.rs`, `both_ends_of_an_idle_connection_find_out_soon_that_the_other_has_vanished`.

**Cost** A partition of over 25 s ends idle connections, which are then made again.
