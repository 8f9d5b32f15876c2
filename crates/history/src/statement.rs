//! Making accounts' statements. Those that are made together share every read.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, thread};

use futures::TryStreamExt;
use futures::future::{try_join, try_join3};
use rootbook_archive::{HistoryError, PastBatch, Proven};
use rootbook_client::trust_files::TrustFiles;
use rootbook_protocol::{Account, AccountStatement, Amount, Asset, Attested, Balance, Change};
use rootbook_protocol::{
    ChangeList, Credential, Header, JointReceipt, ListSignature, Mandate, Path, Period,
};
use rootbook_protocol::{ReceiptError, SigningKey, StatementError, Tag, Trust, Trusted, Vouched};

use crate::error::PastError;
use crate::past::Past;

pub struct StatementOrder<'a> {
    pub period: Period,
    /// With none, all that the ledger had.
    pub assets: &'a [Asset],
    /// The exchange's certifying key, an open auditor's, or the one that `mandate` names.
    pub key: &'a SigningKey,
    pub mandate: Option<Mandate>,
    /// Each statement must hold under these, and its opening receipt under the second.
    pub files: &'a TrustFiles,
    pub opening_files: &'a TrustFiles,
}

/// What is known of a statement before its lines.
pub struct Heading<'a> {
    pub account: &'a Account,
    pub period: &'a Period,
    pub assets: &'a [Asset],
    pub opening: &'a [Balance],
}

/// Takes one statement in three steps. Nothing that it is given is known to be right until the last.
pub trait StatementSink: Send {
    fn open(&mut self, heading: &Heading) -> io::Result<()>;
    fn push(&mut self, changes: &[Change]) -> io::Result<()>;
    fn close(&mut self, statement: &AccountStatement) -> io::Result<()>;
}

/// One end of a period.
struct End {
    batch: PastBatch,
    attested: Attested,
    proven: BTreeMap<Path, Proven>,
}

impl End {
    async fn prove(&mut self, mut paths: Vec<Path>) -> Result<(), HistoryError> {
        paths.retain(|path| !self.proven.contains_key(path));
        let proven = self.batch.prove(&paths).await?;
        self.proven.extend(paths.into_iter().zip(proven));
        Ok(())
    }

    fn receipt(&mut self, credential: &Credential, assets: &[Asset]) -> JointReceipt {
        let paths = assets.iter().map(|asset| credential.tag(asset).path());
        let take = |path| self.proven.remove_entry(&path).expect("each asset has been proved");
        let answer = self.batch.answer_from(paths.map(take).collect());
        JointReceipt::new(credential, assets, answer, self.attested.clone())
    }
}

/// Those of `files` that pass an end's signatures, which are checked once for all its statements.
fn judges(files: &TrustFiles, attested: &Attested) -> Result<Vec<(Trust, Trusted)>, ReceiptError> {
    let (mut passing, mut refusal) = (Vec::new(), None);
    for trust in files.for_header(&attested.header.header) {
        match trust.check(attested) {
            Ok(trusted) => passing.push((trust, trusted)),
            Err(error) => refusal = Some(error),
        }
    }
    refusal.filter(|_| passing.is_empty()).map_or(Ok(passing), |error| Err(error.into()))
}

/// Or else the verdict of the last.
fn first_to_pass<T>(
    judges: &[T],
    verify: impl Fn(&T) -> Result<Vouched, StatementError>,
) -> Result<Vouched, StatementError> {
    let (last, others) = judges.split_last().expect("some file has passed each end");
    others.iter().map(&verify).find(Result::is_ok).unwrap_or_else(|| verify(last))
}

/// One account's statement, while it is made.
struct Draft<'a> {
    credential: &'a Credential,
    /// These two have one for each asset.
    tags: &'a [Tag],
    balances: &'a [Amount],
    list: ChangeList,
}

impl Draft<'_> {
    /// A past proof reads a whole cell, so of all the ledger's assets only those in use get one.
    fn used(&self, assets: &[Asset]) -> Vec<Asset> {
        let is_used =
            |(asset, balance): &(&Asset, &Amount)| !balance.is_zero() || self.list.names(asset);
        let used = Vec::from_iter(assets.iter().zip(self.balances).filter(is_used).map(|it| *it.0));
        if used.is_empty() { vec![assets[0]] } else { used }
    }

    fn sign(
        self,
        order: &StatementOrder,
        assets: &[Asset],
        [opening_receipt, closing_receipt]: [JointReceipt; 2],
    ) -> AccountStatement {
        let scope = self.tags.iter().copied().zip(self.balances.iter().copied());
        let subject = order.period.subject(scope, &self.list);
        let is_all_proved = opening_receipt.entries.len() == assets.len();
        AccountStatement {
            version: AccountStatement::VERSION,
            account: self.credential.account().clone(),
            from_ms: order.period.from_ms,
            to_ms: order.period.to_ms,
            assets: assets.to_vec(),
            opening: Balance::claimed_by(&opening_receipt),
            changes: self.list,
            closing: Balance::claimed_by(&closing_receipt),
            opening_receipt,
            closing_receipt,
            credential: (!is_all_proved).then(|| self.credential.clone()),
            signatures: vec![ListSignature::new(subject, order.key, order.mandate)],
        }
    }
}

impl Past {
    /// One for each of these distinct accounts, each to its own sink.
    pub async fn statements(
        &self,
        order: &StatementOrder<'_>,
        credentials: &[Credential],
        sinks: &mut [impl StatementSink],
    ) -> Result<(), PastError> {
        assert_eq!(credentials.len(), sinks.len());
        let period = &order.period;
        let (kept, run) = self.run_through(period.opening.batch, period.closing.batch).await?;
        let (mut opening, mut closing) = try_join(
            self.end(&period.opening, order.opening_files),
            self.end(&period.closing, order.files),
        )
        .await?;
        if order.mandate.is_some() {
            // A delegate's certificates are under the closing batch's key, which these lead to.
            opening.attested.handovers.clone_from(&closing.attested.handovers);
        }
        let closing_judges =
            judges(order.files, &closing.attested).map_err(StatementError::Closing)?;
        let opening_judges =
            judges(order.opening_files, &opening.attested).map_err(StatementError::Opening)?;
        let assets = match order.assets {
            [] => closing.batch.assets().names(),
            named => Vec::from_iter(BTreeSet::from_iter(named.iter().copied())),
        };
        if assets.is_empty() {
            return Err(PastError::NoSuchBatch("of that period has any asset: name one".into()));
        }
        let tags = credentials.iter().flat_map(|one| assets.iter().map(|asset| one.tag(asset)));
        let tags = Vec::from_iter(tags);
        let balances = kept.store.claimed_balances(run, period.opening.batch, &tags).await;
        let balances = self.explained(period, balances).await?;

        let mut drafts = Vec::new();
        let shares = tags.chunks(assets.len()).zip(balances.chunks(assets.len()));
        for ((credential, sink), (tags, balances)) in
            credentials.iter().zip(&mut *sinks).zip(shares)
        {
            let opening = &Balance::listed(assets.iter().copied().zip(balances.iter().copied()));
            sink.open(&Heading {
                account: credential.account(),
                period,
                assets: &assets,
                opening,
            })?;
            drafts.push(Draft { credential, tags, balances, list: ChangeList::default() });
        }
        let mut prove = async |paths: Vec<Path>| {
            let proven = try_join(opening.prove(paths.clone()), closing.prove(paths)).await;
            self.explained(period, proven).await
        };
        let lists = drafts.iter_mut().map(|draft| &mut draft.list);
        let listing = self.list(period, &tags, lists.zip(&mut *sinks).collect());
        // Proofs mostly hash and the list mostly waits, so those that are sure to be needed go meanwhile.
        let is_needed =
            |(_, balance): &(_, &Amount)| !order.assets.is_empty() || !balance.is_zero();
        let needed = tags.iter().zip(&balances).filter(is_needed).map(|(tag, _)| tag.path());
        try_join(prove(needed.collect()), listing).await?;
        let proved_of = |draft: &Draft| match order.assets {
            [] => draft.used(&assets),
            _ => assets.clone(),
        };
        let mut paths = Vec::new();
        for draft in &drafts {
            paths.extend(proved_of(draft).iter().map(|asset| draft.credential.tag(asset).path()));
        }
        prove(paths).await?;

        for (draft, sink) in drafts.into_iter().zip(sinks) {
            let proved = proved_of(&draft);
            let receipts =
                [&mut opening, &mut closing].map(|end| end.receipt(draft.credential, &proved));
            let statement = draft.sign(order, &assets, receipts);
            // This also holds what the blocks gave against the proofs.
            first_to_pass(&opening_judges, |(_, opening)| {
                first_to_pass(&closing_judges, |(trust, closing)| {
                    statement.verify_between(opening, closing, trust)
                })
            })?;
            sink.close(&statement)?;
        }
        Ok(())
    }

    /// Adds `key`'s signature to a statement that has verified, if this history gives the very same.
    pub async fn countersign(
        &self,
        mut statement: AccountStatement,
        Vouched { period, scope, .. }: &Vouched,
        key: &SigningKey,
        sink: &mut impl StatementSink,
    ) -> Result<(), PastError> {
        let (kept, run) = self.run_through(period.opening.batch, period.closing.batch).await?;
        let tags = Vec::from_iter(scope.iter().map(|(tag, _)| *tag));
        let balances = kept.store.claimed_balances(run, period.opening.batch, &tags);
        let (balances, (), ()) = try_join3(
            async { self.explained(period, balances.await).await },
            self.require_end(&period.opening, period.from_ms),
            self.require_end(&period.closing, period.to_ms),
        )
        .await?;
        let AccountStatement { account, assets, opening, .. } = &statement;
        sink.open(&Heading { account, period, assets, opening })?;
        let mut list = ChangeList::default();
        self.list(period, &tags, vec![(&mut list, &mut *sink)]).await?;
        let subject = period.subject(tags.into_iter().zip(balances), &list);
        if subject != period.subject(scope.iter().copied(), &statement.changes) {
            return Err(PastError::Disputed(format!(
                "it lists {} changes, which are not the {} that this history has",
                statement.changes.count(),
                list.count()
            )));
        }
        statement.signatures.retain(|earlier| earlier.key != key.public());
        statement.signatures.push(ListSignature::new(subject, key, None));
        Ok(sink.close(&statement)?)
    }

    async fn require_end(&self, header: &Header, moment_ms: Option<u64>) -> Result<(), PastError> {
        let batch = header.batch;
        if self.header(batch).await?.header != *header {
            return Err(PastError::Contradicted);
        }
        match moment_ms {
            Some(moment_ms) if self.header(batch + 1).await?.header.time_ms < moment_ms => {
                Err(PastError::Disputed(format!("batch {batch} is not the last before its moment")))
            }
            _ => Ok(()),
        }
    }

    async fn end(&self, header: &Header, files: &TrustFiles) -> Result<End, PastError> {
        let (batch, attested) =
            try_join(self.open(header), self.attested(header.batch, files)).await?;
        Ok(End { batch, attested, proven: BTreeMap::new() })
    }

    /// Each account has an equal share of the tags.
    async fn list(
        &self,
        period: &Period,
        tags: &[Tag],
        mut accounts: Vec<(&mut ChangeList, &mut impl StatementSink)>,
    ) -> Result<(), PastError> {
        let (kept, run) = self.run_through(period.opening.batch, period.closing.batch).await?;
        let keyring = self.keyring_at(&period.closing).await?;
        let mut rounds = kept.listed_changes(run, period, tags, &keyring);
        while let Some(lines) = self.explained(period, rounds.try_next().await).await? {
            let each = tags.len() / accounts.len();
            let mut by_account = vec![Vec::new(); accounts.len()];
            lines.into_iter().for_each(|(place, change)| by_account[place / each].push(change));
            extend_on_every_core(&mut accounts, &by_account)?;
        }
        Ok(())
    }

    async fn explained<T>(
        &self,
        period: &Period,
        read: Result<T, HistoryError>,
    ) -> Result<T, PastError> {
        match read {
            Ok(found) => Ok(found),
            Err(failure) => Err(self.explain(period.opening.batch, failure).await),
        }
    }
}

/// Hashing and writing lines is most of the work in bulk.
fn extend_on_every_core(
    accounts: &mut [(&mut ChangeList, &mut impl StatementSink)],
    changes: &[Vec<Change>],
) -> Result<(), PastError> {
    let each = accounts.len().div_ceil(thread::available_parallelism().map_or(1, usize::from));
    thread::scope(|scope| {
        let shares = accounts.chunks_mut(each).zip(changes.chunks(each));
        let threads = shares.map(|(accounts, changes)| scope.spawn(|| extend(accounts, changes)));
        Vec::from_iter(threads).into_iter().try_for_each(|it| it.join().expect("no sink panics"))
    })
}

fn extend(
    accounts: &mut [(&mut ChangeList, &mut impl StatementSink)],
    changes: &[Vec<Change>],
) -> Result<(), PastError> {
    for ((list, sink), changes) in accounts.iter_mut().zip(changes) {
        changes.iter().try_for_each(|change| list.push(change)).map_err(StatementError::from)?;
        sink.push(changes)?;
    }
    Ok(())
}
