//! Whether an auditor's own history reaches further back than anybody else's.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_feed::calls::{Report, Reported};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Member, Role, Route, Transport};

use crate::{Cluster, Survey};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum OwnHistory {
    From(BatchNumber),
    None,
    Unknown,
}

impl OwnHistory {
    fn of(name: &str, reports: &[Reported]) -> Self {
        match newest_on_history(name, reports).map(|it| (it.history_from, it.batch)) {
            Some((Some(first), Some(newest))) if newest < first => Self::None,
            Some((Some(first), _)) => Self::From(first),
            _ => Self::Unknown,
        }
    }
}

/// The auditor's newest report that says where its history begins.
fn newest_on_history<'a>(name: &str, reports: &'a [Reported]) -> Option<&'a Report> {
    let own = reports.iter().filter(|it| it.name == name && it.report.history_from.is_some());
    own.min_by_key(|it| it.age_ms).map(|it| &it.report)
}

impl Cluster {
    /// Fails if neither the exchange nor any of the auditors that are `ready` can rebuild as far back
    /// as the auditor `name`. An open one that does not say how far that is may have every batch.
    pub(super) async fn require_history_copied(
        &self,
        transport: &Transport,
        name: &str,
        ready: &[&Member],
    ) -> Result<()> {
        let roster = transport.roster();
        let is_open = roster.named(name).is_some_and(|it| it.role == Role::OpenAuditor);
        let ask = |server: &Member| {
            let call = transport.peer(&server.name).get(Route::Reports.path());
            call.timeout(TIMEOUT).json::<Vec<Reported>>()
        };
        let answers = join_all(roster.feed_servers().map(ask)).await;
        let reports = Vec::from_iter(answers.into_iter().flatten().flatten());
        let stated = OwnHistory::of(name, &reports);
        let first = match stated {
            OwnHistory::From(first) => first,
            OwnHistory::Unknown if is_open => BatchNumber::GENESIS,
            OwnHistory::Unknown | OwnHistory::None => return Ok(()),
        };
        let others = ready.iter().filter_map(|other| newest_on_history(&other.name, &reports));
        if others.filter_map(|it| it.unbroken_from).any(|theirs| theirs <= first) {
            return Ok(());
        }

        let past = self.past(transport)?;
        let unknown = || format!("cannot tell whether the exchange has the history of {name}");
        let survey = Survey::take(transport).await.with_context(unknown)?;
        let newest = past.furthest_held().await.with_context(unknown)?;
        let runs = past.archived().await.reach(survey.bases(newest.slicing));
        if runs.iter().any(|&[from, to]| from <= first && newest.batch <= to) {
            return Ok(());
        }
        ensure!(
            matches!(stated, OwnHistory::From(_)),
            "history could be lost: {name} does not say whether it keeps its own, so it is down or \
             starting, or it or its relay is of an earlier release. Keep its data/ if it has `history_days`"
        );
        ensure!(
            newest_on_history(name, &reports).is_some_and(|it| it.unbroken_from == Some(first)),
            "history could be lost: that of {name} begins at batch {first} and may have gaps, and no \
             other is unbroken from there. Compare them with `pins --offline`"
        );
        bail!("history could be lost: only {name} can rebuild every batch from {first} on")
    }
}
