//! Results go to standard output, as JSON or for people. All else goes to standard error.

mod journal;
mod outlet;

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;
use tracing::Level;

pub use journal::Stderr;
use outlet::{OUTLETS, Outlet, Outlets};

/// For how long a command that is ending waits for the reader of each stream.
const LAST_WORDS: Duration = Duration::from_secs(2);

static KEEPS_EXIT_CODE: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a result in one form or the other. A result that cannot be written is a failure.
    pub fn print(self, fields: impl Serialize, text: impl Display) -> Result<ExitCode> {
        let line = if self.json { serde_json::to_string(&fields)? } else { text.to_string() };
        match OUTLETS.get() {
            Some(outlets) => outlets.results.send(format!("{line}\n").as_bytes()),
            None => writeln!(io::stdout(), "{line}").context("cannot write the result")?,
        }
        Ok(ExitCode::SUCCESS)
    }

    /// For a command that keeps running: from now on no reader can hold it up. Results that go
    /// unread then fail it, in [`Self::finish`].
    pub fn never_wait(self) -> Result<()> {
        let notice = move |dropped: u64| {
            let text = format!(
                "{} dropped, since nobody was reading",
                counted(dropped, "line was", "lines were")
            );
            let fields = serde_json::json!({ "level": "WARN", "fields": { "message": text, "dropped": dropped } });
            if self.json { format!("{fields}\n") } else { text + "\n" }.into_bytes()
        };
        let warning = Stderr::detect().at(Level::WARN);
        let results = Outlet::start(io::stdout(), notice)?;
        let log = Outlet::start(io::stderr(), move |dropped| warning.marked(&notice(dropped)))?;
        let _already_so = OUTLETS.set(Outlets { results, log });
        Ok(())
    }

    /// For a command whose exit code says what became of batches, which unread results do not change.
    pub fn keep_exit_code(self) {
        KEEPS_EXIT_CODE.store(true, Relaxed);
    }

    /// Ends once every result so far has been taken by its reader.
    pub async fn until_read(self) {
        while OUTLETS.get().is_some_and(|outlets| !outlets.results.is_empty()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// The last call before a command exits with `code`.
    pub fn finish(self, code: ExitCode) -> ExitCode {
        let lost = OUTLETS.get().map_or(0, |outlets| outlets.results.flush(LAST_WORDS));
        if lost > 0 {
            let lines = counted(lost, "line", "lines");
            note_at(
                Level::ERROR,
                format_args!("error: cannot write the result: {lines} went unread"),
            );
        }
        flush_log();
        if lost > 0 && !KEEPS_EXIT_CODE.load(Relaxed) { ExitCode::FAILURE } else { code }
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

pub fn flush_log() {
    OUTLETS.get().map(|outlets| outlets.log.flush(LAST_WORDS));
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
    let logs = logs.with_env_filter(
        "rootbook_exchange=warn,rootbook_kafka=info,rootbook_client::folder::seen=warn",
    );
    let _already_shown = logs.with_writer(Stderr::detect()).try_init();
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
