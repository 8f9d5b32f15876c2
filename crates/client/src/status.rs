//! Asks every node for its position.
