//! A replicated log that survives old and empty disks.
