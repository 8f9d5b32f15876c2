use std::{io, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::Parser;
use outside::{books, record};

/// Checks a Rootbook cluster from outside, knowing only its manual
#[derive(Parser)]
enum Command {
    /// Print made-up books as CSV, for `rootbook init`
    Books { entries: u32 },
    /// Load a cluster that was founded on those books, and record what it says
    Record(record::Options),
    /// Hold a record against the promises. Exits 1 on a violation
    Check { record: PathBuf },
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Books { entries } => {
            let books = books::of(entries);
            books::dump(&books, &books::genesis(&books), io::stdout().lock())?;
        }
        Command::Record(options) => record::run(options)?,
        Command::Check { record } => {
            let report = rootbook_checker::check_folder(&record)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            if report.violations > 0 {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
