//! The log of a command that keeps running: one line an event, on standard error.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use clap::Args;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::{FormatFields, debug_fn};

use crate::output::{Output, Stderr, flush_log, harmless};

#[derive(Args)]
pub struct LogFlag {
    /// Which events to log, such as debug or info,rootbook_feed=debug
    #[arg(long, value_name = "FILTER", env = "ROOTBOOK_LOG", default_value = "info,openraft=off")]
    log: String,
}

impl LogFlag {
    pub fn start(&self, output: Output) -> Result<()> {
        output.never_wait()?;
        let destination = Stderr::detect();
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log).context("--log")?)
            .with_writer(destination)
            .log_internal_errors(false)
            .with_ansi(stderr().is_terminal());
        if output.json {
            logs.json().init()
        } else if destination.is_journal {
            logs.fmt_fields(on_one_line()).without_time().init()
        } else {
            logs.fmt_fields(on_one_line()).init()
        }
        std::panic::set_hook(Box::new(|panic| {
            let trace = std::backtrace::Backtrace::capture();
            tracing::error!(%panic, %trace, "a bug stops this process");
            flush_log();
        }));
        Ok(())
    }
}

/// Shows what a change, a backup, a restore or a new anchor goes on without, which the libraries only log.
pub fn show_warnings() {
    let logs = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
    let logs = logs.with_env_filter(
        "rootbook::commands=warn,rootbook_control=warn,rootbook_recovery=warn,rootbook_admin::segments=warn,rootbook_migrate::source=warn,rootbook_store=warn,rootbook_ledger::anchor::handle=warn",
    );
    let logs = logs.fmt_fields(on_one_line()).log_internal_errors(false);
    let _already_shown = logs.with_writer(Stderr::detect()).try_init();
}

/// A field may quote a peer or a file, which must not be able to start a line of its own.
fn on_one_line() -> impl for<'a> FormatFields<'a> {
    let fields = debug_fn(|line, field, value| {
        let text = harmless(&format!("{value:?}"));
        match field.name() {
            "message" => write!(line, "{text}"),
            name => write!(line, "{name}={text}"),
        }
    });
    fields.delimited(" ")
}
