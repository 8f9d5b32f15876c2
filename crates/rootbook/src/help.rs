//! The top page of `--help`. clap has no headings among subcommands, so that part is laid out here.

use std::fmt::Write;

use clap::builder::StyledStr;
use clap::{Command, Subcommand};

/// Some commands, under a heading.
pub struct Group(Command);

impl Group {
    pub fn of<Commands: Subcommand>() -> Self {
        Self(Commands::augment_subcommands(Command::new("group")))
    }

    fn shown(&self) -> impl Iterator<Item = &Command> {
        self.0.get_subcommands().filter(|command| !command.is_hide_set())
    }
}

pub fn grouped(top: Command, groups: &[Group]) -> Command {
    let (heading, literal) = (*top.get_styles().get_header(), *top.get_styles().get_literal());
    let names = groups.iter().flat_map(Group::shown).map(Command::get_name);
    let width = names.map(str::len).max().unwrap_or(0);
    let mut page = StyledStr::from("{about-with-newline}\n{usage-heading} {usage}\n");
    let mut add = |line: String| writeln!(page, "{line}").expect("it is written to memory");
    for group in groups {
        add(format!("\n{heading}{}:{heading:#}", first_sentence(&group.0)));
        for command in group.shown() {
            let (name, summary) = (command.get_name(), first_sentence(command));
            add(format!("  {literal}{name:width$}{literal:#}  {summary}"));
        }
    }
    add(format!("\n{heading}Options:{heading:#}\n{{options}}"));
    add("\n`rootbook COMMAND --help` lists a command's flags.".to_owned());
    top.help_template(page)
}

fn first_sentence(command: &Command) -> String {
    let about = command.get_about().map(ToString::to_string).unwrap_or_default();
    about.split(". ").next().unwrap_or_default().to_owned()
}
