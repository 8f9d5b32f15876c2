//! Results go to standard output, as JSON or for people. All else goes to standard error.

mod journal;

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;
use tracing::Level;

pub use journal::Stderr;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a result in one form or the other. A result that cannot be written is a failure.
    pub fn print(self, fields: impl Serialize, text: impl Display) -> Result<ExitCode> {
        let line = if self.json { serde_json::to_string(&fields)? } else { text.to_string() };
        writeln!(io::stdout(), "{line}").context("cannot write the result")?;
        Ok(ExitCode::SUCCESS)
    }

    /// Reports the error that ends a command.
    pub fn fail(self, error: &anyhow::Error) {
        let message = with_causes(error);
        self.error_in_json(&message);
        note_at(Level::ERROR, format_args!("error: {message}"));
    }

    pub fn error_in_json(self, message: &str) {
        if self.json {
            let _said_on_standard_error_too =
                self.print(serde_json::json!({ "error": message }), "");
        }
    }
}

pub fn note(text: impl Display) {
    note_at(Level::INFO, text);
}

/// Only systemd's journal shows the level.
pub fn note_at(level: Level, text: impl Display) {
    let _nowhere_to_complain = Stderr::detect().at(level).write_all(format!("{text}\n").as_bytes());
}

/// Shows the faults that the exchange's library carries on after, which it only logs.
pub fn note_exchange_warnings() {
    let logs = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
    let _already_shown =
        logs.with_env_filter("rootbook_exchange=warn").with_writer(Stderr::detect()).try_init();
}

/// Such as `1 entry` or `20,000 entries`.
pub fn counted(count: u64, one: &str, many: &str) -> String {
    format!("{} {}", indicatif::HumanCount(count), if count == 1 { one } else { many })
}

pub fn time(unix_ms: u64) -> String {
    match Timestamp::from_second((unix_ms / 1000) as i64) {
        Ok(time) => time.to_string(),
        Err(_) => format!("{unix_ms} ms after 1970"),
    }
}

/// Text from another machine, with anything that could steer a terminal escaped.
pub fn harmless(text: &str) -> String {
    let escaped = |char: char| {
        if char.is_control() { char.escape_debug().collect() } else { char.to_string() }
    };
    text.chars().map(escaped).collect()
}

/// An error and its causes on one line. Some errors quote their cause, which is then not repeated.
pub fn with_causes(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(|cause| format!(": {cause}"));
    causes.fold(
        error.to_string(),
        |line, cause| if line.ends_with(&cause) { line } else { line + &cause },
    )
}
