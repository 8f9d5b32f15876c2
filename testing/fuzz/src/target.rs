//! What a fuzz target is, and helpers for writing one.

pub struct Target {
    pub name: &'static str,
    /// Real encodings, made by the code under test.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Whether the input was accepted. It panics if a rule is broken.
    pub(crate) check: fn(&[u8]) -> bool,
}

/// An input whose first byte chooses what the rest is taken for.
pub fn tagged(choice: u8, rest: impl AsRef<[u8]>) -> Vec<u8> {
    [&[choice], rest.as_ref()].concat()
}

/// Runs with a clock that jumps to each time-out.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(work)
}
