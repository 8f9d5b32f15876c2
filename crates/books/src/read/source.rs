//! Opens a file only once its writer has finished. Half a batch is a valid batch, so nothing in
//! the bytes would show that it had not.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use rootbook_io::{Knowledge, writer_of};

use crate::Cause;

const WRITER_PATIENCE: Duration = Duration::from_secs(5);
/// Where a writer would not show, a file must have been left alone for this long.
const STILLNESS: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(5);

/// What the end of the bytes says about their writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Nobody has the file open for writing.
    Closed,
    /// A pipe ends alike whether its writer finished or died.
    Piped,
    /// The system will not say whether the file has a writer.
    Unknown,
}

impl Ending {
    /// When a command that `began` then got the rows, unless that is now. Waiting only to see that a
    /// file stays as it is must not date its batch later.
    pub fn got_at<T>(self, began: T) -> Option<T> {
        (self == Self::Unknown).then_some(began)
    }

    /// Why CSV must end in a line break, if it must: its last amount may lack digits.
    pub(super) fn doubt(self) -> Option<Cause> {
        match self {
            Self::Closed => None,
            Self::Piped => Some(Cause::PipeCutShort),
            Self::Unknown => Some(Cause::MaybeCutShort),
        }
    }
}

/// A pipe, or a file that has no writer. Reading fails at its end if one has come since.
pub struct Source {
    file: File,
    ending: Ending,
    /// `None` for a pipe.
    as_opened: Option<Stamp>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Stamp {
    size: u64,
    modified: SystemTime,
}

impl Stamp {
    fn of(file: &File) -> io::Result<Self> {
        let about = file.metadata()?;
        Ok(Self { size: about.len(), modified: about.modified()? })
    }

    fn once_still(file: &File) -> io::Result<Self> {
        let began = Instant::now();
        let (mut stamp, mut since) = (Self::of(file)?, began);
        // A file server's clock may be ahead of ours.
        let mut age = stamp.modified.elapsed().unwrap_or(Duration::ZERO);
        while age + since.elapsed() < STILLNESS {
            std::thread::sleep(POLL);
            let now = Self::of(file)?;
            if now != stamp && began.elapsed() > WRITER_PATIENCE {
                return Err(changed());
            } else if now != stamp {
                (stamp, since, age) = (now, Instant::now(), Duration::ZERO);
            }
        }
        Ok(stamp)
    }
}

impl Source {
    /// `-` is standard input. Waits a few seconds for a writer to close the file, or, where the
    /// system will not say, to stop changing it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut source = Self::new(match path == Path::new("-") {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(path)?,
        })?;
        if source.ending == Ending::Unknown {
            source.as_opened = Some(Stamp::once_still(&source.file)?);
        }
        Ok(source)
    }

    /// Waits only for a writer that shows. That is enough for our own copy, or beside a checksum.
    pub fn new(file: File) -> io::Result<Self> {
        let kind = file.metadata()?.file_type();
        if kind.is_dir() {
            return Err(io::ErrorKind::IsADirectory.into());
        } else if !kind.is_file() {
            return Ok(Self { file, ending: Ending::Piped, as_opened: None });
        }
        let deadline = Instant::now() + WRITER_PATIENCE;
        let ending = loop {
            match writer_of(&file) {
                Knowledge::HasNone => break Ending::Closed,
                Knowledge::Unknown => break Ending::Unknown,
                Knowledge::Has(()) if Instant::now() < deadline => std::thread::sleep(POLL),
                Knowledge::Has(()) => return Err(still_open()),
            }
        };
        Ok(Self { as_opened: Some(Stamp::of(&file)?), file, ending })
    }

    pub fn ending(&self) -> Ending {
        self.ending
    }

    pub(super) fn size(&self) -> Option<u64> {
        self.as_opened.map(|stamp| stamp.size)
    }

    /// Another reader of the file, from its start. The two share one position.
    pub fn reread(&self) -> io::Result<Self> {
        (&self.file).rewind()?;
        Ok(Self { file: self.file.try_clone()?, ..*self })
    }

    pub fn check_unchanged(&self) -> io::Result<()> {
        let Some(as_opened) = self.as_opened else { return Ok(()) };
        if writer_of(&self.file) == Knowledge::Has(()) {
            Err(still_open())
        } else if Stamp::of(&self.file)? != as_opened {
            Err(changed())
        } else {
            Ok(())
        }
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self).read(buffer)
    }
}

impl Read for &Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (&self.file).read(buffer)?;
        if length == 0 && !buffer.is_empty() {
            self.check_unchanged()?;
        }
        Ok(length)
    }
}

fn changed() -> io::Error {
    io::Error::other("it changed as it was read; let its writer finish first")
}

fn still_open() -> io::Error {
    io::Error::other("a program still has it open for writing; let that finish and close it first")
}
