//! Refuses a flag that the rest of the command line would leave with no effect.

use clap::builder::Resettable::Reset;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgGroup, ArgMatches, Command, Error};

/// Flags that a variable can stand in for, each with one beside which nothing reads it. A declared
/// conflict would refuse the variable too.
const UNREAD: [(&str, &str); 6] = [
    ("cluster", "auditor"),
    ("cluster", "desk"),
    ("cluster", "node"),
    ("cluster", "print"),
    ("log", "print"),
    ("log", "settings"),
];

/// `parser` has already taken this process's arguments, as `matches`.
pub fn refuse(parser: Command, matches: &ArgMatches) -> Result<(), Error> {
    let mut parser = without_conflicts(parser);
    parser.try_get_matches_from_mut(std::env::args_os())?;

    let mut command = &mut parser;
    let mut given = matches;
    while let Some((name, inner)) = given.subcommand() {
        command = command.find_subcommand_mut(name).expect("it has matched");
        given = inner;
    }
    let is_typed = |id: &str| {
        command.get_arguments().any(|flag| flag.get_id() == id)
            && given.value_source(id) == Some(ValueSource::CommandLine)
    };
    let of_verify = (command.get_name() == "verify").then_some(("cluster", "trust"));
    let mut pairs = UNREAD.into_iter().chain(of_verify);
    match pairs.find(|(flag, rival)| is_typed(flag) && is_typed(rival)) {
        Some((flag, rival)) => {
            let message = format!("--{flag} has no effect beside --{rival}, so give only one");
            Err(command.error(ErrorKind::ArgumentConflict, message))
        }
        None => Ok(()),
    }
}

/// Clap lets a flag do without one that it requires, if some other flag conflicts with that one. With
/// no conflicts, only what flags require of each other is left to check.
fn without_conflicts(command: Command) -> Command {
    let groups = Vec::from_iter(command.get_groups().map(|group| group.get_id().clone()));
    let free = |group: ArgGroup| group.multiple(true).required(false).conflicts_with(Reset);
    let command = groups.iter().fold(command, |command, id| command.mut_group(id, free));
    let free =
        |flag: Arg| flag.conflicts_with(Reset).required(false).required_unless_present(Reset);
    command.mut_args(free).mut_subcommands(without_conflicts)
}
