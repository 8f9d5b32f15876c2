//! What auditors leave for the operator: their latest reports, and evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Workers};
use rootbook_protocol::{Encoded, Evidence};
use rootbook_rpc::{Refusal, Request, StatusCode, declared_bytes, read_body};
use rootbook_store::History;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::stored_evidence::{Listed, StoredEvidence};
use crate::calls::{EVIDENCE_BYTES, Report, Reported};
use crate::evidence_files::{self, FOLDER, SUFFIX, is_damaged, list, member_of};

/// An auditor halts at its first finding, so it has no honest use for many.
pub(super) const EVIDENCE_PER_MEMBER: usize = 4;
/// Evidence is held in memory whole, so anything larger is taken from only two members at once.
const SMALL_EVIDENCE_BYTES: u64 = 8 << 20;
const LARGE_EVIDENCE_AT_ONCE: usize = 2;
/// So much of a member's is kept even on a tight disk. It holds any two headers, or a usual slice.
const ALWAYS_KEPT_BYTES: u64 = 1 << 20;
const DETAIL_CHARS: usize = 1000;
const VERSION_CHARS: usize = 40;

pub(super) struct Inbox {
    data: Arc<dyn Disk>,
    pub(super) workers: Arc<dyn Workers>,
    reports: Mutex<BTreeMap<String, (Instant, Report)>>,
    /// Held while evidence is written, so that the limit on it holds.
    writing: Arc<tokio::sync::Mutex<()>>,
    large_evidence: Semaphore,
    stored: Option<StoredEvidence>,
    /// What new batches need, and evidence may not take.
    leave_free_bytes: u64,
}

impl Inbox {
    pub(super) fn new(host: &Host, history: Option<History>, leave_free_bytes: u64) -> Self {
        let (data, workers) = (host.disk.clone(), host.workers.clone());
        let large_evidence = Semaphore::new(LARGE_EVIDENCE_AT_ONCE);
        Self {
            data,
            workers,
            reports: Mutex::default(),
            writing: Arc::default(),
            large_evidence,
            stored: history.map(StoredEvidence::new),
            leave_free_bytes,
        }
    }

    pub(super) fn keep_report(&self, name: &str, mut report: Report) {
        let printable = |char: char| if char.is_control() { ' ' } else { char };
        let tidy = |text: String, most| text.chars().take(most).map(printable).collect();
        report.detail = report.detail.map(|detail| tidy(detail, DETAIL_CHARS));
        report.version = report.version.map(|version| tidy(version, VERSION_CHARS));
        self.reports.lock().insert(name.into(), (Instant::now(), report));
    }

    pub(super) fn reports(&self) -> Vec<Reported> {
        let row = |(name, (when, report)): (&String, &(Instant, Report))| Reported {
            name: name.clone(),
            age_ms: when.elapsed().as_millis() as u64,
            report: report.clone(),
        };
        self.reports.lock().iter().map(row).collect()
    }

    pub(super) async fn receive_evidence(
        &self,
        member: &str,
        request: Request,
    ) -> Result<(), Refusal> {
        let is_large = declared_bytes(&request).is_none_or(|bytes| bytes > SMALL_EVIDENCE_BYTES);
        let _place =
            is_large.then(|| self.large_evidence.try_acquire()).transpose().map_err(|_| {
                Refusal::unavailable(format!(
                    "the limit on large evidence at once is {LARGE_EVIDENCE_AT_ONCE}"
                ))
            })?;
        self.keep_evidence(member, read_body(request, EVIDENCE_BYTES).await?).await
    }

    /// Keeps unfounded evidence too, since it shows the operator what is wrong with its auditor.
    pub(super) async fn keep_evidence(&self, member: &str, encoded: Bytes) -> Result<(), Refusal> {
        let (member, writing) = (member.to_owned(), self.writing.clone().lock_owned().await);
        let leave_free_bytes = self.leave_free_bytes;
        self.in_folder(move |folder| {
            let _writing = writing;
            if let Err(error) = Evidence::decode(&encoded) {
                return Ok(Err(Refusal::bad_request(format!("it is not evidence: {error}"))));
            }
            let prefix = format!("{member}.");
            let name = evidence_files::name(&member, &encoded);
            let kept = list(folder)?;
            if folder.read(&name).ok().flatten().is_some_and(|copy| copy == encoded) {
                return folder.sync().map(Ok);
            }
            let own = kept.iter().filter(|kept| kept.starts_with(&prefix) && **kept != name);
            let sizes =
                own.map(|name| folder.open(name)?.size()).collect::<io::Result<Vec<_>>>()?;
            let bytes = sizes.iter().sum::<u64>() + encoded.len() as u64;
            if sizes.len() >= EVIDENCE_PER_MEMBER || bytes > EVIDENCE_BYTES as u64 {
                let message = "this member has left as much evidence as a feed server keeps";
                return Ok(Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message)));
            }
            let needed = leave_free_bytes.saturating_add(encoded.len() as u64);
            if bytes > ALWAYS_KEPT_BYTES && folder.free_bytes()? < needed {
                return Ok(Err(Refusal::unavailable("the disk has no room for that evidence")));
            }
            folder.replace(&name, &encoded)?;
            tracing::error!(
                member,
                file = format!("{FOLDER}/{name}"),
                "evidence against the ledger"
            );
            Ok(Ok(()))
        })
        .await?
    }

    /// Also removes the drafts that a crash has left, which no limit counts.
    pub(super) async fn evidence_names(&self) -> Result<Vec<String>, Refusal> {
        let idle = self.writing.clone().try_lock_owned();
        self.in_folder(move |folder| {
            let (names, others): (Vec<_>, _) =
                folder.list()?.into_iter().partition(|name| name.ends_with(SUFFIX));
            for draft in
                others.iter().filter(|name| idle.is_ok() && name.ends_with(".evidence.draft"))
            {
                let _the_next_listing_tries_again = folder.remove(draft);
            }
            Ok(names)
        })
        .await
    }

    /// With those in the store, whichever feed server they were posted to.
    pub(super) async fn all_evidence_names(&self) -> Result<BTreeSet<String>, Refusal> {
        let mut names = BTreeSet::from_iter(self.evidence_names().await?);
        let Some(stored) = &self.stored else { return Ok(names) };
        let Listed { files, damage } = stored.list().await.map_err(Refusal::unavailable)?;
        names.extend(files.into_iter().map(|(name, _)| name));
        match damage {
            Some(damage) if names.is_empty() => Err(Refusal::unavailable(damage)),
            _ => Ok(names),
        }
    }

    /// The first that `member` has left on this disk. An operator ends a relay's halt by removing it.
    pub(super) async fn evidence_from(&self, member: &str) -> Result<Option<Bytes>, Refusal> {
        match self.evidence_names().await?.iter().find(|name| member_of(name) == member) {
            Some(name) => self.sound_copy(name).await,
            None => Ok(None),
        }
    }

    pub(super) async fn evidence(&self, name: &str) -> Result<Bytes, Refusal> {
        self.sound_copy(name).await?.ok_or_else(|| Refusal::not_found("no such evidence"))
    }

    async fn sound_copy(&self, name: &str) -> Result<Option<Bytes>, Refusal> {
        let file = name.to_owned();
        let read = move |folder: &dyn Disk| {
            let encoded = if list(folder)?.contains(&file) { folder.read(&file)? } else { None };
            Ok(encoded.filter(|encoded| !is_damaged(&file, encoded)).map(Bytes::from))
        };
        let own = self.in_folder(read).await;
        match &self.stored {
            Some(stored) if !matches!(own, Ok(Some(_))) => {
                let copy = stored.read(name).await.map_err(Refusal::unavailable)?;
                if copy.is_some() { Ok(copy) } else { own }
            }
            _ => own,
        }
    }

    async fn in_folder<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let data = self.data.clone();
        let done = self.workers.run(Lane::Disk, move || job(&*data.folder(FOLDER)?)).await;
        done.map_err(|error| Refusal::unavailable(format!("cannot use the disk: {error}")))
    }
}
