//! Whether an auditor's own history reaches further back than anybody else's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_feed::calls::Reported;
use rootbook_history::Past;
use rootbook_rpc::{Member, Route, Transport};
use tokio::sync::watch;

use crate::{Cluster, Survey};

const TIMEOUT: Duration = Duration::from_secs(2);

impl Cluster {
    /// Fails if neither the exchange nor any of the auditors that are `ready` can rebuild as far back
    /// as the auditor `name`.
    pub(super) async fn require_history_copied(
        &self,
        transport: &Transport,
        name: &str,
        ready: &[&Member],
    ) -> Result<()> {
        let roster = transport.roster();
        let ask = |server: &Member| {
            let call = transport.peer(&server.name).get(Route::Reports.path());
            call.timeout(TIMEOUT).json::<Vec<Reported>>()
        };
        let answers = join_all(roster.feed_servers().map(ask)).await;
        let reports = Vec::from_iter(answers.into_iter().flatten().flatten());
        let history_from = |name: &str| {
            let own = reports.iter().filter(|it| it.name == name);
            own.min_by_key(|it| it.age_ms)?.report.history_from
        };
        let Some(first) = history_from(name) else { return Ok(()) };
        if ready.iter().filter_map(|other| history_from(&other.name)).any(|it| it <= first) {
            return Ok(());
        }

        let trust = watch::channel(Arc::new(self.trust()?)).1;
        let past = Past::new(self.platform().workers(1)?, transport.clone(), trust);
        let unknown = || format!("cannot tell whether the exchange has the history of {name}");
        let survey = Survey::take(transport).await.with_context(unknown)?;
        let newest = past.furthest_held().await.with_context(unknown)?;
        let runs = past.archived().await.reach(survey.bases(newest.slicing));
        ensure!(
            runs.iter().any(|&[from, to]| from <= first && newest.batch <= to),
            "history could be lost: only {name} can rebuild every batch from {first} on"
        );
        Ok(())
    }
}
