//! Standard error, with each line's level marked if it leads to systemd's journal.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

#[derive(Clone, Copy)]
pub struct Stderr {
    pub is_journal: bool,
}

impl Stderr {
    /// The variable alone says nothing, since a child inherits it whatever its standard error is.
    pub fn detect() -> Self {
        let is_named = |stream: String| {
            let about = File::from(io::stderr().as_fd().try_clone_to_owned()?).metadata()?;
            io::Result::Ok(stream == format!("{}:{}", about.dev(), about.ino()))
        };
        let stream = std::env::var("JOURNAL_STREAM");
        Self { is_journal: stream.is_ok_and(|stream| is_named(stream).unwrap_or(false)) }
    }

    pub fn at(self, level: Level) -> Lines {
        // Syslog's priorities, as sd-daemon(3) has them.
        let prefix = match level {
            _ if !self.is_journal => "",
            Level::ERROR => "<3>",
            Level::WARN => "<4>",
            Level::INFO => "<6>",
            _ => "<7>",
        };
        Lines { prefix }
    }
}

impl MakeWriter<'_> for Stderr {
    type Writer = Lines;

    fn make_writer(&self) -> Lines {
        self.at(Level::INFO)
    }

    fn make_writer_for(&self, event: &Metadata<'_>) -> Lines {
        self.at(*event.level())
    }
}

/// Each write must be of whole lines.
pub struct Lines {
    prefix: &'static str,
}

impl Lines {
    pub fn marked(&self, text: &[u8]) -> Vec<u8> {
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        Vec::from_iter(lines.flat_map(|line| [self.prefix.as_bytes(), line])).concat()
    }
}

impl Write for Lines {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        match super::outlet::OUTLETS.get() {
            Some(outlets) => outlets.log.send(&self.marked(text)),
            None => io::stderr().write_all(&self.marked(text))?,
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
