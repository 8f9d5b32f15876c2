//! Asking every follower for its newest header. A cold start and `restore` both ask here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_feed::calls::{Reported, newest_seen};
use rootbook_io::Knowledge::{self, Has, HasNone, Unknown};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{Member, Role, Route, State, StatusCode, Transport};

/// No header in it is checked.
pub struct Survey {
    /// What each follower holds now.
    pub followers: BTreeMap<String, Knowledge<SignedHeader>>,
    /// Every header that came up, with who had it. An auditor's may be from long ago.
    pub headers: Vec<(String, SignedHeader)>,
    /// The batches that auditors have named, with or without a header.
    pub numbers: Vec<(String, BatchNumber)>,
    /// The relays whose roster lacks the asker's key.
    pub refusing: Vec<String>,
    /// The followers whose disks began empty, and have not been level with the ledger since.
    pub unconfirmed: BTreeSet<String>,
    /// The auditors whose reports do not say whether that is so.
    pub untracked: BTreeSet<String>,
}

impl Survey {
    /// Auditors cannot be called, so their answer is a report of at most `max_age` at some feed
    /// server.
    pub async fn take(transport: &Transport, patience: Duration, max_age: Duration) -> Self {
        let roster = transport.roster();
        let servers =
            || [Role::Relay, Role::Prover].into_iter().flat_map(|it| roster.with_role(it));
        let ask =
            async |server: &Member| newest_seen(&transport.peer(&server.name), patience).await;
        let read_reports = |feed_server: &Member| {
            transport
                .peer(&feed_server.name)
                .get(Route::Reports.path())
                .timeout(patience)
                .json::<Vec<Reported>>()
        };
        let (answers, reports) =
            join(join_all(servers().map(ask)), join_all(roster.feed_servers().map(read_reports)))
                .await;

        let (followers, headers, numbers, refusing, unconfirmed, untracked) = Default::default();
        let mut survey = Self { followers, headers, numbers, refusing, unconfirmed, untracked };
        for (Member { name, role, .. }, answer) in servers().zip(answers) {
            match &answer {
                Ok(seen) => {
                    survey.headers.extend(seen.newest.map(|header| (name.clone(), header)));
                    survey.unconfirmed.extend(seen.is_unconfirmed.then(|| name.clone()));
                }
                Err(error)
                    if (*role, error.status()) == (Role::Relay, Some(StatusCode::FORBIDDEN)) =>
                {
                    survey.refusing.push(name.clone());
                }
                Err(_) => {}
            }
            _ = survey
                .followers
                .insert(name.clone(), Knowledge::of(answer.map(|seen| seen.newest)));
        }
        // An auditor that reported only to a silent feed server is left unknown.
        let reports: Vec<Reported> = reports.into_iter().flatten().flatten().collect();
        for Reported { name, report, .. } in &reports {
            survey.headers.extend(report.header.map(|header| (name.clone(), header)));
            // A feed server keeps a revoked auditor's last report, and nothing signs the number.
            let number = report.batch.filter(|_| roster.named(name).is_some());
            survey.numbers.extend(number.map(|batch| (name.clone(), batch)));
        }
        for auditor in roster.members().iter().filter(|member| member.role.is_auditor()) {
            let is_recent = |one: &&Reported| Duration::from_millis(one.age_ms) <= max_age;
            let own = reports.iter().filter(|one| one.name == auditor.name).filter(is_recent);
            match own.clone().filter_map(|one| one.report.is_unconfirmed).max() {
                Some(true) => _ = survey.unconfirmed.insert(auditor.name.clone()),
                Some(false) => {}
                None => _ = survey.untracked.insert(auditor.name.clone()),
            }
            _ = survey.followers.insert(auditor.name.clone(), reported(own));
        }
        survey
    }
}

fn reported<'a>(reports: impl Iterator<Item = &'a Reported>) -> Knowledge<SignedHeader> {
    let reports = reports.map(|one| &one.report);
    match reports.max_by_key(|report| report.header.map(|signed| signed.header.batch)) {
        Some(report) if let Some(header) = report.header => Has(header),
        // One that halted with none may have headers that it would not read, as with the wrong
        // trust file.
        Some(report) if report.state != State::Halted => HasNone,
        _ => Unknown,
    }
}
