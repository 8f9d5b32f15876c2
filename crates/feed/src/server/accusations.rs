//! The evidence on this server's disk that holds, which it passes on to auditors.
//!
//! Each auditor judges it again under its own trust file. It is judged here first, so that nobody can
//! bury true evidence under false, or have every auditor fetch rubbish.
//!
//! Older auditors ask for evidence only when no batch comes, or never. So an auditor that may see the
//! evidence is also given no batch after the faulty one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Encoded, Evidence, Form, Keyring, SignedHeader, Trust};
use rootbook_rpc::{Caller, Refusal, Role};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::inbox::Inbox;
use crate::evidence_files::FOLDER;
use crate::{CosignatureStore, DeltaCache};

/// For new evidence, a new trust file or a removed file to take effect.
const PERIOD: Duration = Duration::from_millis(500);

/// A file of evidence that holds.
#[derive(Clone, PartialEq)]
struct Accusation {
    file: String,
    batch: BatchNumber,
    reveals: Form,
}

pub(super) struct Accusations {
    standing: Standing,
    /// How many times each auditor has been answered.
    turns: Mutex<BTreeMap<String, usize>>,
    _task: AbortOnDropHandle<()>,
}

/// The accusations, earliest batch first. Cheap to clone.
#[derive(Clone)]
pub(super) struct Standing(watch::Receiver<Vec<Accusation>>);

struct Judge {
    inbox: Arc<Inbox>,
    archive: DeltaCache,
    cosignatures: CosignatureStore,
    /// What the verdicts were reached under.
    keys: Option<(Arc<Trust>, Vec<SignedHeader>)>,
    verdicts: BTreeMap<String, Option<Accusation>>,
}

impl Accusations {
    pub(super) fn start(
        inbox: Arc<Inbox>,
        archive: DeltaCache,
        cosignatures: CosignatureStore,
    ) -> Self {
        let judge = Judge { inbox, archive, cosignatures, keys: None, verdicts: BTreeMap::new() };
        let (sender, receiver) = watch::channel(Vec::new());
        let task = AbortOnDropHandle::new(tokio::spawn(judge.run(sender)));
        Self { standing: Standing(receiver), turns: Mutex::default(), _task: task }
    }

    pub(super) fn standing(&self) -> &Standing {
        &self.standing
    }

    /// One of those that `caller` may see, or `own`, on which this server has halted. They take
    /// turns, since the caller's trust file may void some and not others.
    pub(super) async fn next_for(
        &self,
        caller: &Caller,
        own: Option<Bytes>,
        inbox: &Inbox,
    ) -> Result<Bytes, Refusal> {
        let may_read = |own: &Bytes| {
            let reveals = Evidence::decode(own).ok().and_then(|own| own.reveals());
            reveals.is_some_and(|form| may_see(caller.role, form))
        };
        let own = own.filter(may_read);
        let files = self.standing.shown_to(caller.role);
        let count = files.len() + usize::from(own.is_some());
        if count == 0 {
            return Err(Refusal::not_found("none"));
        }
        let turn =
            *self.turns.lock().entry(caller.name.clone()).and_modify(|it| *it += 1).or_default();
        match files.get(turn % count) {
            Some(accusation) => inbox.evidence(&accusation.file).await,
            None => Ok(own.expect("it was counted")),
        }
    }
}

impl Standing {
    /// The faulty batch itself is still given, so that each auditor can make its own evidence.
    pub(super) fn withholds(&self, reader: Role, batch: BatchNumber) -> bool {
        self.0.borrow().iter().any(|it| it.batch < batch && may_see(reader, it.reveals))
    }

    /// For the operator.
    pub(super) fn describe(&self) -> Option<String> {
        self.0.borrow().first().map(|Accusation { file, batch, .. }| {
            format!("it stops auditors at batch {batch}, on the evidence in data/{FOLDER}/{file}")
        })
    }

    fn shown_to(&self, reader: Role) -> Vec<Accusation> {
        self.0.borrow().iter().filter(|it| may_see(reader, it.reveals)).cloned().collect()
    }
}

fn may_see(reader: Role, form: Form) -> bool {
    match form {
        Form::Blind => reader.is_auditor(),
        Form::Open => reader == Role::OpenAuditor,
    }
}

impl Judge {
    async fn run(mut self, standing: watch::Sender<Vec<Accusation>>) {
        loop {
            // A disk that cannot be listed withdraws nothing.
            if let Ok(files) = self.inbox.evidence_names().await {
                let found = self.judge_all(files).await;
                let before = standing.send_replace(found.clone());
                for Accusation { file, batch, .. } in found.iter().filter(|it| !before.contains(it))
                {
                    tracing::error!(
                        file,
                        batch = batch.0,
                        "evidence holds, and goes to the auditors"
                    );
                }
            }
            sleep(PERIOD).await;
        }
    }

    async fn judge_all(&mut self, files: Vec<String>) -> Vec<Accusation> {
        self.verdicts.retain(|file, _| files.contains(file));
        if files.is_empty() {
            return Vec::new();
        }
        let keyring = self.keyring().await;
        for file in files {
            if !self.verdicts.contains_key(&file)
                && let Ok(encoded) = self.inbox.evidence(&file).await
            {
                let keyring = keyring.clone();
                let job = move || (file.clone(), judge(file, &encoded, &keyring));
                let (file, verdict) = self.inbox.workers.run(Lane::Background, job).await;
                self.verdicts.insert(file, verdict);
            }
        }
        let mut found = Vec::from_iter(self.verdicts.values().flatten().cloned());
        found.sort_by_key(|it| it.batch);
        found
    }

    /// Forgets the verdicts if the keys have changed.
    async fn keyring(&mut self) -> Keyring {
        let trust = self.cosignatures.trust();
        let known = || self.keys.as_ref().map(|(_, handovers)| handovers.clone());
        let handovers = self.archive.handovers().await.ok().or_else(known).unwrap_or_default();
        let keyring = trust.keyring().after(&handovers).unwrap_or_else(|_| trust.keyring());
        let keys = Some((trust, handovers));
        if self.keys != keys {
            self.keys = keys;
            self.verdicts.clear();
        }
        keyring
    }
}

fn judge(file: String, encoded: &[u8], keyring: &Keyring) -> Option<Accusation> {
    let evidence = Evidence::decode(encoded).ok().filter(|it| !it.could_be_a_thiefs(keyring))?;
    let reveals = evidence.reveals()?;
    Some(Accusation { file, batch: evidence.check(keyring).ok()?.batch?, reveals })
}
