//! Orders, recomputes, seals and signs batches.
