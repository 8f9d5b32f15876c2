//! Which build this process is.

use std::sync::OnceLock;

const RELEASE: &str = env!("CARGO_PKG_VERSION");

static VERSION: OnceLock<String> = OnceLock::new();

/// A program's `main` says it, so that a new commit rebuilds no library.
pub fn set_commit(commit: Option<&str>) {
    VERSION.get_or_init(|| format!("{RELEASE} ({})", commit.unwrap_or("unknown commit")));
}

/// Such as `0.4.0 (1a2b3c4d)`.
pub fn version() -> &'static str {
    VERSION.get().map_or(RELEASE, String::as_str)
}
