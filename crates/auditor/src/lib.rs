//! Replays every batch, then cosigns it or halts with evidence.
