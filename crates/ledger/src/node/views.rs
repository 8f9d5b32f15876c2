//! How far the log has taken effect. The driver writes this, and every other task reads it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::SignedHeader;
use rootbook_raft::LogId;
use tokio::sync::watch;

use crate::rules::command::Command;
use crate::rules::machine::Progress;
use crate::rules::result::CommandResult;
use crate::rules::state::State;

/// How many results a node keeps for the requests that await them.
const KEPT_APPLIED: usize = 64;

/// The machine's [`Progress`], as the node's other tasks see it.
pub struct View {
    pub applied: LogId,
    pub settled: LogId,
    pub next: Option<LogId>,
    pub state: Arc<State>,
    /// The tree's newest published batch.
    pub newest: SignedHeader,
}

/// A command that has taken effect.
#[derive(Clone)]
pub struct Applied {
    pub position: LogId,
    pub command: Command,
    pub result: CommandResult,
}

#[derive(Default)]
pub struct Views {
    /// `None` while the tree is being restored.
    view: watch::Sender<Option<Arc<View>>>,
    newest_applied: Mutex<VecDeque<Applied>>,
}

impl Views {
    pub fn current(&self) -> Option<Arc<View>> {
        self.view.borrow().clone()
    }

    pub async fn when(&self, holds: impl Fn(&View) -> bool) -> Arc<View> {
        let mut views = self.view.subscribe();
        let view = views.wait_for(|view| view.as_deref().is_some_and(&holds)).await;
        view.ok().and_then(|view| view.clone()).expect("the node holds the sender")
    }

    pub fn show(&self, Progress { applied, settled, next, state }: Progress, newest: SignedHeader) {
        self.view.send_replace(Some(Arc::new(View { applied, settled, next, state, newest })));
    }

    pub fn note_applied(&self, applied: Applied) {
        let mut newest = self.newest_applied.lock();
        newest.truncate(KEPT_APPLIED - 1);
        newest.push_front(applied);
    }

    /// Oldest first.
    pub fn newest_applied(&self) -> Vec<Applied> {
        self.newest_applied.lock().iter().rev().cloned().collect()
    }

    /// Waits until the log has taken effect up to `position`. `None` if the command there was
    /// replaced or cancelled, or if its result is no longer kept.
    pub async fn result_at(&self, position: LogId) -> Option<CommandResult> {
        self.when(|view| view.applied >= position).await;
        let newest = self.newest_applied.lock();
        newest.iter().find(|it| it.position == position).map(|it| it.result)
    }

    /// For as long as the tree is being restored.
    pub fn hide(&self) {
        self.view.send_replace(None);
    }
}
