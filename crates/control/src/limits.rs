//! The limits on batches, and the approver, whose key lets one batch pass them and can do nothing else.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rootbook_client::folder::RealPlatform;
use rootbook_client::submit::BatchLimits;
use rootbook_client::submit::api::{Approval, KeptApproval};
use rootbook_io::Retry;
use rootbook_ledger::Status;
use rootbook_protocol::BatchId;
use rootbook_rpc::{APPROVER, Peer, Role, Route, StatusCode, Transport};
use rootbook_store::Document;

use crate::Control;
use crate::folder::{self, Folder};

/// Longer than a leader waits for the store, for this call and for one before it.
const ANSWER_PATIENCE: Duration = Duration::from_secs(25);
const LEADER_PATIENCE: Duration = Duration::from_secs(30);
const STATUS_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Control {
    /// Returns once batches go by them. A cluster of an earlier release gets its `approver/` here.
    pub async fn set_limits(&self, limits: BatchLimits) -> Result<()> {
        self.set_rules(|rules| {
            rules.limits = limits;
            Ok(())
        })
        .await?;
        if self.roster()?.named(APPROVER).is_some_and(|member| member.role == Role::Exchange) {
            return Ok(());
        }
        // Only now is it plain that no ledger node of an earlier release would take it for the exchange.
        self.change(Self::add_approver).await.map(drop)
    }

    async fn add_approver(&self) -> Result<()> {
        let _alone = self.begin_checked_change()?;
        let roster = self.roster()?;
        self.require_free_for_keys(APPROVER, &roster)?;
        self.publish(&self.with_jobs(&roster, &[APPROVER])?, &self.trust()?).await
    }

    /// All that the store has, oldest first.
    pub async fn approvals(&self) -> Result<Vec<KeptApproval>> {
        let kept = self.history()?.current().await?;
        let documents = kept.store.documents(Document::Approval, None).await?;
        let approvals = documents.iter().map(|bytes| serde_json::from_slice(bytes));
        let mut approvals: Vec<KeptApproval> = approvals.collect::<Result<_, _>>()?;
        approvals.sort_by_key(|approval| approval.time_ms);
        Ok(approvals)
    }

    /// Only the log knows these: a store may have lost an approval, and a restore ends them all. `None`
    /// if no leader says.
    pub async fn approved_ids(&self) -> Result<Option<BTreeSet<BatchId>>> {
        let ask = async |node: Peer| {
            let status = node.get(Route::Status.path()).timeout(STATUS_PATIENCE).json::<Status>();
            status.await.ok().and_then(|it| Some((it.term, it.approved?)))
        };
        let answers = join_all(self.transport()?.peers(Role::Ledger).into_iter().map(ask)).await;
        Ok(answers.into_iter().flatten().max().map(|(_, ids)| ids))
    }
}

/// It needs nothing of the cluster folder but `approver/`.
pub struct Approver(pub Transport);

impl Approver {
    pub async fn open(cluster: &Path) -> Result<Self> {
        let folder = Folder::at(cluster.join(APPROVER));
        ensure!(
            folder.has(folder::KEY)?,
            "approving needs {}, since whoever submits must not be able to. Run this where the \
             cluster folder has {APPROVER}/",
            folder.file(folder::KEY).display()
        );
        folder.follow(&folder.transport(&RealPlatform, APPROVER)?).await;
        folder.transport(&RealPlatform, APPROVER).map(Self)
    }

    /// Returns once the ledger goes by it, with the ids that then have an approval. It is safe to repeat.
    pub async fn approve(&self, approval: Approval) -> Result<BTreeSet<BatchId>> {
        let mut retry = Retry::every(RETRY_PAUSE).within(LEADER_PATIENCE);
        loop {
            let ask = async |node: Peer| {
                let call = node.post_json(Route::Approve.path(), &approval);
                (call.timeout(ANSWER_PATIENCE).json().await, node)
            };
            let mut answers =
                FuturesUnordered::from_iter(self.0.peers(Role::Ledger).into_iter().map(ask));
            let mut troubles = Vec::new();
            while let Some((answer, node)) = answers.next().await {
                match answer {
                    Err(error) if error.status() != Some(StatusCode::CONFLICT) => {
                        troubles.push(format!("{}: {error}", node.name()));
                    }
                    decided => return decided.context("the ledger refuses"),
                }
            }
            ensure!(
                retry.again().await,
                "no leader has confirmed it ({}). Run this again. If keys or ledger nodes have \
                 changed, first get a new copy of {APPROVER}/",
                troubles.join("; ")
            );
        }
    }
}
