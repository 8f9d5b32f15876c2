//! The exit of a command that has no answer yet.

use std::fmt;

/// As from `submit`: ask again.
pub const NOT_KNOWN: u8 = 2;

/// An error for which the command exits with [`NOT_KNOWN`].
#[derive(Debug)]
pub struct NotKnown(pub String);

impl fmt::Display for NotKnown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}
