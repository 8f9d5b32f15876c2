//! `check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use crate::output::Output;

#[derive(Args)]
pub struct Check {
    /// A node's folder, or a cluster folder for all of its nodes
    #[arg(value_name = "DIR[/NAME]")]
    path: PathBuf,
}

impl Check {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        todo!()
    }
}
