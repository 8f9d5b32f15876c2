//! Load generation and fault injection, to which `rootbook` hands over. No other file of this
//! package's `src/` may use a crate from `testing/`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Subcommand;
use rootbook::{Node, Output, on_every_core};

#[derive(Subcommand)]
enum Tool {
    /// Run the main job on made-up data, with a live view
    Demo(rootbook_load::Demo),
    /// Measure a cluster under load
    #[command(subcommand)]
    Bench(rootbook_load::Bench),
    /// Cause faults in real processes, and check every promise
    Torture(rootbook_torture::Torture),
    /// How `torture` starts its nodes: on a disk and a clock that misbehave to order
    #[command(hide = true)]
    TorturedNode(Node),
    /// Run any verifier or auditor through the conformance suite
    Conform(rootbook_conformance::Conform),
    /// Put Rootbook's own verifier and auditor behind the conformance line protocol
    #[command(hide = true)]
    Subject(rootbook_conformance::Production),
}

impl Tool {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Demo(demo) => on_every_core(demo.run()),
            Self::Bench(bench) => on_every_core(bench.run(output.json)),
            Self::Torture(torture) => on_every_core(torture.run(output.json)),
            Self::TorturedNode(node) => {
                node.run_on(Arc::new(rootbook_torture::Sabotaged::default()), output)
            }
            Self::Conform(conform) => conform.run(output.json),
            Self::Subject(production) => production.run(),
        }
    }
}

fn main() -> ExitCode {
    rootbook_rpc::set_commit(rootbook_commit::commit!());
    rootbook::run_program(|parser| parser, Tool::run)
}
