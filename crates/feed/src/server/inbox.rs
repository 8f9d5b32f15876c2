//! What auditors leave for the operator: their latest reports, and evidence.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Workers};
use rootbook_protocol::{Digest, Encoded, Evidence};
use rootbook_rpc::{Refusal, Request, StatusCode, declared_bytes, read_body};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::calls::{Report, Reported};

const FOLDER: &str = "evidence";
const SUFFIX: &str = ".evidence";
/// An auditor halts at its first finding, so it has no honest use for many.
const EVIDENCE_PER_MEMBER: usize = 4;
/// For all of one member's together.
pub(super) const EVIDENCE_BYTES: usize = 256 << 20;
/// Evidence is held in memory whole, so anything larger is taken from only two members at once.
const SMALL_EVIDENCE_BYTES: u64 = 8 << 20;
const LARGE_EVIDENCE_AT_ONCE: usize = 2;
/// So much of a member's is kept even on a tight disk. It holds any two headers, or a usual slice.
const ALWAYS_KEPT_BYTES: u64 = 1 << 20;
const DETAIL_CHARS: usize = 1000;

pub(super) struct Inbox {
    data: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    reports: Mutex<BTreeMap<String, (Instant, Report)>>,
    /// Held while evidence is written, so that the limit on it holds.
    writing: Arc<tokio::sync::Mutex<()>>,
    large_evidence: Semaphore,
    /// What new batches need, and evidence may not take.
    leave_free_bytes: u64,
}

impl Inbox {
    pub(super) fn new(host: &Host, leave_free_bytes: u64) -> Self {
        let (data, workers) = (host.disk.clone(), host.workers.clone());
        let large_evidence = Semaphore::new(LARGE_EVIDENCE_AT_ONCE);
        Self {
            data,
            workers,
            reports: Mutex::default(),
            writing: Arc::default(),
            large_evidence,
            leave_free_bytes,
        }
    }

    pub(super) fn keep_report(&self, name: &str, mut report: Report) {
        let printable = |char: char| if char.is_control() { ' ' } else { char };
        let tidy = |detail: String| detail.chars().take(DETAIL_CHARS).map(printable).collect();
        report.detail = report.detail.map(tidy);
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
            let name = format!("{prefix}{:.16}{SUFFIX}", Digest::of(&encoded));
            let kept = list(folder)?;
            if kept.contains(&name) {
                return folder.sync().map(Ok);
            }
            let own = kept.iter().filter(|kept| kept.starts_with(&prefix));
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

    /// The first that `member` has left.
    pub(super) async fn evidence_from(&self, member: &str) -> Result<Option<Vec<u8>>, Refusal> {
        let prefix = format!("{member}.");
        self.in_folder(move |folder| {
            let own = list(folder)?.into_iter().find(|name| name.starts_with(&prefix));
            own.map_or(Ok(None), |name| folder.read(&name))
        })
        .await
    }

    pub(super) async fn evidence(&self, name: &str) -> Result<Vec<u8>, Refusal> {
        let name = name.to_owned();
        let read = move |folder: &dyn Disk| {
            if list(folder)?.contains(&name) { folder.read(&name) } else { Ok(None) }
        };
        self.in_folder(read).await?.ok_or_else(|| Refusal::not_found("no such evidence"))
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

fn list(folder: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(folder.list()?.into_iter().filter(|name| name.ends_with(SUFFIX)).collect())
}
