//! Finds the product's own binary, so that it is what gets measured.

use std::path::PathBuf;

use anyhow::{Result, ensure};

/// The `rootbook` beside this program.
pub fn product() -> Result<PathBuf> {
    let program = std::env::current_exe()?.canonicalize()?.with_file_name("rootbook");
    ensure!(
        program.exists(),
        "this command runs {}, which is missing. Copy it there from the same build or package as \
         rootbook-tools",
        program.display()
    );
    Ok(program)
}
