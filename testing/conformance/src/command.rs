//! `rootbook conform`.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::live::LiveCommand;
use crate::script::Script;
use crate::subject::KeepingEvidence;
use crate::{Case, Process, Subject, random, shrink::shrink, vectors};

/// Runs any verifier or auditor through the vectors, then through random chains
#[derive(clap::Args, Debug)]
pub struct Conform {
    /// Go on with random chains until they have made this many changes
    #[arg(long, default_value_t = 200_000)]
    changes: u64,
    /// The first random chain's seed; each later chain takes the next
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Seconds to wait for each answer
    #[arg(long, default_value_t = 60)]
    patience: u64,
    /// Save the first failing case's requests here, to pipe into the command
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Run only the vectors whose names hold this text, or one of these
    #[arg(long, value_name = "TEXT")]
    only: Vec<String>,
    /// Run no vectors, only random chains
    #[arg(long, conflicts_with = "only")]
    no_vectors: bool,
    /// Make the random chains' trees this many times as large
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    scale: u16,
    /// The command is a live auditor: serve it the forged chains over TLS, as a lying relay
    #[arg(long, conflicts_with_all = ["changes", "no_vectors"])]
    live: bool,
    /// Keep each piece of evidence in this folder, with the trust file that judges it
    #[arg(long, value_name = "DIR")]
    evidence: Option<PathBuf>,
    /// The program that speaks the line protocol, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

#[derive(Debug, Default, Serialize)]
struct Summary {
    passed: u64,
    unsupported: u64,
    chains: u64,
    /// The records in the chains' deltas, as far as the subject replayed them.
    changes: u64,
    failures: Vec<String>,
    #[serde(skip)]
    first_failure: Option<Case>,
}

impl Conform {
    pub fn run(self, json: bool) -> Result<ExitCode> {
        let (command, patience) = (self.command.clone(), Duration::from_secs(self.patience));
        let mut subject: Box<dyn Subject> = match self.live {
            true => Box::new(LiveCommand::new(command, patience)?),
            false => Box::new(Process::start(command, patience)?),
        };
        if let Some(folder) = &self.evidence {
            subject = Box::new(KeepingEvidence::new(subject, folder)?);
        }
        let mut summary = Summary::default();
        summary.run_vectors(&mut *subject, vectors::released().filter(|case| self.wants(case)));
        if !self.live {
            summary.run_chains(&mut *subject, &self);
        }
        if summary.passed + summary.chains == 0 && summary.failures.is_empty() {
            summary.failures.push("the command passed no case".to_owned());
        }
        if let (Some(path), Some(case)) = (&self.save, &summary.first_failure) {
            let lines =
                case.steps.iter().map(|step| serde_json::json!(step.request).to_string() + "\n");
            fs::write(path, lines.collect::<String>())
                .with_context(|| path.display().to_string())?;
        }
        if json {
            println!("{}", serde_json::to_string(&summary)?);
        } else {
            summary.failures.iter().for_each(|failure| println!("FAILED {failure}"));
            let Summary { passed, unsupported, chains, changes, .. } = summary;
            println!("{chains} random chains with {changes} changes");
            println!("{passed} passed, {} failed, {unsupported} skipped", summary.failures.len());
        }
        Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn wants(&self, case: &Case) -> bool {
        let is_named =
            self.only.is_empty() || self.only.iter().any(|text| case.name.contains(text));
        is_named && !self.no_vectors && (!self.live || LiveCommand::can_run(case))
    }
}

impl Summary {
    fn run_vectors(&mut self, subject: &mut dyn Subject, cases: impl Iterator<Item = Case>) {
        for case in cases {
            match case.run(subject) {
                Ok(true) => self.passed += 1,
                Ok(false) => self.unsupported += 1,
                Err(disagreement) => self.fail(case, disagreement.to_string()),
            }
        }
    }

    /// Stops at the first disagreement, and shrinks it.
    fn run_chains(&mut self, subject: &mut dyn Subject, options: &Conform) {
        let mut written = 0;
        for seed in (0..).map(|chain| options.seed.wrapping_add(chain)) {
            if self.changes.max(written) >= options.changes {
                return;
            }
            let (script, name) =
                (random::script(seed, options.scale.into()), format!("random chain, seed {seed}"));
            let mut is_supported = false;
            for build in [Script::for_verifier, Script::for_auditor] {
                let case = build(&script, &name);
                match case.run(subject) {
                    Ok(false) => {}
                    Ok(true) => {
                        self.changes += case.records();
                        is_supported = true;
                    }
                    Err(first) => {
                        let small =
                            shrink(script, |script| build(script, &name).run(subject).is_err());
                        let case = build(&small, &name);
                        let disagreement = case.run(subject).err().unwrap_or(first);
                        return self.fail(case, format!("{disagreement}\nshrunk to:\n{small}"));
                    }
                }
            }
            if !is_supported {
                return;
            }
            self.chains += 1;
            // A verifier replays no deltas, so its run is measured in what the scripts wrote.
            written += if self.changes == 0 { script.writes() as u64 } else { 0 };
        }
    }

    fn fail(&mut self, case: Case, how: String) {
        self.failures.push(format!("{}: {how}", case.name));
        self.first_failure.get_or_insert(case);
    }
}
