//! The `rootbook` command, and what `rootbook-tools` shares with it. This is not a public API.

mod allocator;
mod commands;
mod help;
mod input;
mod listing;
mod logging;
mod not_known;
mod output;
mod paths;
mod privacy;
mod saved_file;
mod tools;
mod unused_flags;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rootbook_store::Spacing;

use commands::Command;
pub use commands::{Node, on_every_core};
use not_known::{NOT_KNOWN, NotKnown};
pub use output::Output;

/// Not the customary 2, which from `submit` means that the outcome is unknown.
const USAGE_ERROR: u8 = 64;

/// A verifiable ledger store: each batch of changes becomes one root that auditors reproduce and
/// users check their balances against.
#[derive(Parser)]
#[command(name = "rootbook", bin_name = "rootbook", version = rootbook_rpc::version(), max_term_width = 100)]
struct Arguments<C: Subcommand> {
    /// Print JSON, and nothing else, on standard output
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: C,
}

/// The whole of the `rootbook` program.
pub fn main() -> ExitCode {
    if tools::is_asked_for() {
        return finish(Output { json: mentions_json() }, tools::hand_over());
    }
    run_program(|parser| help::grouped(parser, &Command::groups()), Command::run)
}

/// Reads the command line with the parser that `adjust` returns, and runs the command.
pub fn run_program<C: Subcommand>(
    adjust: impl FnOnce(clap::Command) -> clap::Command,
    run: impl FnOnce(C, Output) -> Result<ExitCode>,
) -> ExitCode {
    let parser = adjust(paths::local_only(Arguments::<C>::command()));
    let matches = parser.clone().try_get_matches();
    let matches = matches.and_then(|it| unused_flags::refuse(parser, &it).map(|()| it));
    let arguments = matches.and_then(|mut it| Arguments::from_arg_matches_mut(&mut it));
    let Arguments { json, command } = match arguments {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => {
            Output { json: mentions_json() }.error_in_json(error.to_string().trim());
            let _nowhere_to_complain = error.print();
            return ExitCode::from(USAGE_ERROR);
        }
        Err(help) => help.exit(),
    };
    privacy::forbid_core_dumps();
    rootbook_node::raise_file_limit();
    let output = Output { json };
    finish(output, choose_spacing().and_then(|()| run(command, output)))
}

fn choose_spacing() -> Result<()> {
    if let Some(text) = std::env::var_os(Spacing::VARIABLE) {
        let spacing = text.to_string_lossy().parse::<Spacing>();
        spacing.map_err(|problem| anyhow::anyhow!("{}: {problem}", Spacing::VARIABLE))?.choose();
    }
    Ok(())
}

/// For a command line that has not been parsed.
fn mentions_json() -> bool {
    std::env::args_os().any(|argument| argument == "--json")
}

fn finish(output: Output, ended: Result<ExitCode>) -> ExitCode {
    output.finish(ended.unwrap_or_else(|error| {
        output.fail(&error);
        if error.is::<NotKnown>() { ExitCode::from(NOT_KNOWN) } else { ExitCode::FAILURE }
    }))
}
