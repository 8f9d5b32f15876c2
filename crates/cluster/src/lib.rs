//! The cluster folder, and the processes that run from it.
