//! This node's newest results, which its peers listen to.

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::rules::quorum::{KEPT_REPORTS, Report};

#[derive(Default)]
pub struct Reports {
    /// This node's newest, and how many it has made.
    pub own: watch::Sender<(VecDeque<Report>, usize)>,
    /// The peers that still run a release without anchors, as their answer to the call for results shows.
    pub outdated: Mutex<BTreeSet<String>>,
    /// The voters whose answer to the last such call shows that they read what this node would log.
    pub up_to_date: Mutex<BTreeSet<String>>,
}

impl Reports {
    /// False if it is the newest already.
    pub fn push(&self, report: Report) -> bool {
        self.own.send_if_modified(|(newest, count)| {
            if newest.back() == Some(&report) {
                return false;
            } else if newest.len() == KEPT_REPORTS {
                newest.pop_front();
            }
            newest.push_back(report);
            *count += 1;
            true
        })
    }

    /// Why this node takes no batch, if a peer would halt on reading it.
    pub fn upgrades_needed(&self) -> Option<String> {
        let names = Vec::from_iter(self.outdated.lock().iter().cloned()).join(", ");
        (!names.is_empty())
            .then(|| format!("every ledger node must be upgraded, and these are not: {names}"))
    }
}
