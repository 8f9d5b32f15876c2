//! The program under test.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, bail};
use rootbook_protocol::Digest;

use crate::{Answer, Request};

pub trait Subject {
    fn ask(&mut self, request: &Request) -> Result<Answer>;
}

/// A command that speaks the line protocol. It is started again after it dies or hangs, so that
/// one crash fails one case.
pub struct Process {
    command: Vec<OsString>,
    patience: Duration,
    running: Option<Running>,
}

struct Running {
    child: Child,
    requests: Sender<Vec<u8>>,
    answers: Receiver<io::Result<String>>,
}

impl Process {
    pub fn start(command: Vec<OsString>, patience: Duration) -> Result<Self> {
        Ok(Self { running: Some(Running::start(&command)?), command, patience })
    }
}

impl Subject for Process {
    fn ask(&mut self, request: &Request) -> Result<Answer> {
        let running = self.running.take().map_or_else(|| Running::start(&self.command), Ok)?;
        let mut line = serde_json::to_vec(request)?;
        line.push(b'\n');
        running.requests.send(line).context("the command closed its input")?;
        let line = match running.answers.recv_timeout(self.patience) {
            Ok(line) => line.context("reading the command's output")?,
            Err(RecvTimeoutError::Disconnected) => bail!("the command ended"),
            Err(RecvTimeoutError::Timeout) => {
                bail!("nothing came in {:?}; is each line flushed?", self.patience)
            }
        };
        let answer = serde_json::from_str(&line).with_context(|| format!("in {line:.200?}"))?;
        self.running = Some(running);
        Ok(answer)
    }
}

impl Running {
    /// Each pipe gets a thread, so that a command that neither reads nor writes cannot hang us.
    fn start(command: &[OsString]) -> Result<Self> {
        let (program, arguments) = command.split_first().context("no command was given")?;
        let mut child = Command::new(program)
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let mut input = child.stdin.take().expect("it was piped");
        let output = BufReader::new(child.stdout.take().expect("it was piped"));
        let (requests, to_write) = mpsc::channel::<Vec<u8>>();
        let (read, answers) = mpsc::sync_channel(1);
        thread::spawn(move || to_write.iter().try_for_each(|line| input.write_all(&line)));
        thread::spawn(move || output.lines().try_for_each(|line| read.send(line)));
        Ok(Self { child, requests, answers })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _already_gone = self.child.kill();
        let _status = self.child.wait();
    }
}

/// Files the evidence that another subject halts with, for other checkers to run.
pub struct KeepingEvidence {
    subject: Box<dyn Subject>,
    folder: PathBuf,
}

impl KeepingEvidence {
    pub fn new(subject: Box<dyn Subject>, folder: &Path) -> Result<Self> {
        let trust = serde_json::to_string_pretty(&rootbook_model::trust())?;
        fs::create_dir_all(folder)
            .and_then(|()| fs::write(folder.join("trust.json"), trust))
            .with_context(|| folder.display().to_string())?;
        Ok(Self { subject, folder: folder.to_owned() })
    }
}

impl Subject for KeepingEvidence {
    fn ask(&mut self, request: &Request) -> Result<Answer> {
        let answer = self.subject.ask(request)?;
        if let Answer::Halted(evidence) = &answer {
            let name = format!("{:.16}.evidence", Digest::of(&evidence.0));
            fs::write(self.folder.join(name), &evidence.0).context("keeping the evidence")?;
        }
        Ok(answer)
    }
}
