//! The `rootbook` command. `docs/commands.md` is its manual.

mod allocator;
mod commands;
mod help;
mod input;
mod listing;
mod logging;
mod output;
mod paths;
mod privacy;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use commands::Command;
use output::Output;

/// Not the customary 2, which from `submit` means that the outcome is unknown.
const USAGE_ERROR: u8 = 64;

/// A verifiable ledger store: each batch of changes becomes one root that auditors reproduce and
/// users check their balances against.
#[derive(Parser)]
#[command(version, max_term_width = 100)]
struct Arguments {
    /// Print JSON, and nothing else, on standard output
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

impl Arguments {
    fn read() -> Result<Self, clap::Error> {
        let parser = help::grouped(paths::local_only(Self::command()), &Command::groups());
        Self::from_arg_matches_mut(&mut parser.try_get_matches()?)
    }
}

fn main() -> ExitCode {
    let Arguments { json, command } = match Arguments::read() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => {
            let json = std::env::args_os().any(|argument| argument == "--json");
            Output { json }.error_in_json(error.to_string().trim());
            let _nowhere_to_complain = error.print();
            return ExitCode::from(USAGE_ERROR);
        }
        Err(help) => help.exit(),
    };
    privacy::forbid_core_dumps();
    rootbook_admin::raise_file_limit();
    let output = Output { json };
    output.finish(command.run(output).unwrap_or_else(|error| {
        output.fail(&error);
        ExitCode::FAILURE
    }))
}
