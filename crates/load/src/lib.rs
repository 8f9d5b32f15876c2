//! Seeded load against a cluster, with every answer checked.

use std::process::ExitCode;

#[derive(clap::Subcommand, Debug)]
pub enum Bench {
    /// Runs the main job under open-loop load, and checks every answer
    Cluster,
}

#[derive(clap::Args, Debug)]
pub struct Demo {}

impl Bench {
    pub async fn run(self, _json: bool) -> anyhow::Result<ExitCode> {
        todo!()
    }
}

impl Demo {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        todo!()
    }
}
