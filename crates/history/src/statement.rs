//! Making accounts' statements. Those that are made together share every read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::TryStreamExt;
use futures::future::{try_join, try_join3};
use rootbook_client::trust_files::TrustFiles;
use rootbook_protocol::{Account, AccountStatement, Amount, Asset, Attested, Balance, Change};
use rootbook_protocol::{
    ChangeList, Credential, Header, JointReceipt, ListSignature, Mandate, Path, Period,
};
use rootbook_protocol::{ReceiptError, SigningKey, StatementError, Tag, Trust, Trusted, Vouched};
use rootbook_store::{HistoryError, PastBatch, Proven};

use crate::error::PastError;
use crate::every_core::try_map_on_every_core;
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
    judges: Vec<(Trust, Trusted)>,
}

/// What all the statements of one order share.
pub(crate) struct Setting<'a> {
    pub order: &'a StatementOrder<'a>,
    pub assets: Vec<Asset>,
    ends: [End; 2],
}

impl Setting<'_> {
    /// The opening one and the closing one.
    pub fn batches(&self) -> [&PastBatch; 2] {
        self.ends.each_ref().map(|end| &end.batch)
    }
}

/// Adds those of `paths` that are not `proven` yet.
async fn prove_more(
    batch: &PastBatch,
    mut paths: Vec<Path>,
    proven: &mut BTreeMap<Path, Proven>,
) -> Result<(), HistoryError> {
    paths.retain(|path| !proven.contains_key(path));
    let more = batch.prove(&paths).await?;
    proven.extend(paths.into_iter().zip(more));
    Ok(())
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
pub(crate) struct Draft<'a> {
    credential: &'a Credential,
    /// These two have one for each asset.
    tags: &'a [Tag],
    balances: &'a [Amount],
    list: ChangeList,
}

impl<'a> Draft<'a> {
    pub fn open(
        Setting { order, assets, .. }: &Setting,
        credential: &'a Credential,
        tags: &'a [Tag],
        balances: &'a [Amount],
        sink: &mut impl StatementSink,
    ) -> Result<Self, PastError> {
        let opening = &Balance::listed(assets.iter().copied().zip(balances.iter().copied()));
        let account = credential.account();
        sink.open(&Heading { account, period: &order.period, assets, opening })?;
        Ok(Self { credential, tags, balances, list: ChangeList::default() })
    }

    pub fn extend(
        &mut self,
        changes: &[Change],
        sink: &mut impl StatementSink,
    ) -> Result<(), PastError> {
        extend(&mut self.list, changes, sink)
    }

    /// A past proof reads a whole cell, so of all the ledger's assets only those in use get one.
    fn to_prove(&self, Setting { order, assets, .. }: &Setting) -> (Vec<Asset>, Vec<Path>) {
        let is_used = |&place: &usize| {
            !order.assets.is_empty()
                || !self.balances[place].is_zero()
                || self.list.names(&assets[place])
        };
        let mut used = Vec::from_iter((0..assets.len()).filter(is_used));
        if used.is_empty() {
            used.push(0);
        }
        used.into_iter().map(|place| (assets[place], self.tags[place].path())).unzip()
    }

    /// `walks` has those of some paths at the opening, which is end 0, or at the closing. Gives the
    /// number of changes.
    pub fn close(
        self,
        setting: &Setting,
        walks: impl Fn(usize, &[Path]) -> Result<Vec<Proven>, PastError>,
        sink: &mut impl StatementSink,
    ) -> Result<u64, PastError> {
        let (proved, paths) = self.to_prove(setting);
        let receipt = |end: usize| {
            let End { batch, attested, .. } = &setting.ends[end];
            let answer =
                batch.answer_from(paths.iter().copied().zip(walks(end, &paths)?).collect());
            Ok::<_, PastError>(JointReceipt::new(
                self.credential,
                &proved,
                answer,
                attested.clone(),
            ))
        };
        let receipts = [receipt(0)?, receipt(1)?];
        let statement = self.sign(setting.order, &setting.assets, receipts);
        // This also holds what the blocks gave against the proofs.
        first_to_pass(&setting.ends[0].judges, |(_, opening)| {
            first_to_pass(&setting.ends[1].judges, |(trust, closing)| {
                statement.verify_between(opening, closing, trust)
            })
        })?;
        sink.close(&statement)?;
        Ok(statement.changes.count())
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
    pub(crate) async fn setting<'a>(
        &self,
        order: &'a StatementOrder<'a>,
    ) -> Result<Setting<'a>, PastError> {
        let read = |header: &'a Header, files| {
            try_join(self.open(header), self.attested(header.batch, files))
        };
        let Period { opening, closing, .. } = &order.period;
        let ((opening, mut opening_attested), (closing, attested)) =
            try_join(read(opening, order.opening_files), read(closing, order.files)).await?;
        if order.mandate.is_some() {
            // A delegate's certificates are under the closing batch's key, which these lead to.
            opening_attested.handovers.clone_from(&attested.handovers);
        }
        let end =
            |batch, attested, files| Ok(End { judges: judges(files, &attested)?, batch, attested });
        let closing = end(closing, attested, order.files).map_err(StatementError::Closing)?;
        let opening =
            end(opening, opening_attested, order.opening_files).map_err(StatementError::Opening)?;
        let assets = match order.assets {
            [] => closing.batch.assets().names(),
            named => Vec::from_iter(BTreeSet::from_iter(named.iter().copied())),
        };
        if assets.is_empty() {
            return Err(PastError::NoSuchBatch("of that period has any asset: name one".into()));
        }
        Ok(Setting { order, assets, ends: [opening, closing] })
    }

    /// One for each of these distinct accounts, each to its own sink. Gives each one's number of changes.
    pub async fn statements(
        &self,
        order: &StatementOrder<'_>,
        credentials: &[Credential],
        sinks: &mut [impl StatementSink],
    ) -> Result<Vec<u64>, PastError> {
        assert_eq!(credentials.len(), sinks.len());
        let period = &order.period;
        let (kept, run) = self.run_through(period.opening.batch, period.closing.batch).await?;
        let setting = &self.setting(order).await?;
        let assets = &setting.assets;
        let tags = credentials.iter().flat_map(|one| assets.iter().map(|asset| one.tag(asset)));
        let tags = Vec::from_iter(tags);
        let balances = kept.store.claimed_balances(run, period.opening.batch, &tags).await;
        let balances = self.explained(period, balances).await?;

        let mut drafts = Vec::new();
        let shares = tags.chunks(assets.len()).zip(balances.chunks(assets.len()));
        for ((credential, sink), (tags, balances)) in
            credentials.iter().zip(&mut *sinks).zip(shares)
        {
            drafts.push(Draft::open(setting, credential, tags, balances, sink)?);
        }
        let mut proven = [BTreeMap::new(), BTreeMap::new()];
        let mut prove = async |paths: Vec<Path>| {
            let [opening, closing] = setting.batches();
            let [at_opening, at_closing] = &mut proven;
            let opening = prove_more(opening, paths.clone(), at_opening);
            let both = try_join(opening, prove_more(closing, paths, at_closing)).await;
            self.explained(period, both).await
        };
        let lists = drafts.iter_mut().map(|draft| &mut draft.list);
        let listing = self.list(period, &tags, lists.zip(&mut *sinks).collect());
        // Proofs mostly hash and the list mostly waits, so those that are sure to be needed go meanwhile.
        let is_needed =
            |(_, balance): &(_, &Amount)| !order.assets.is_empty() || !balance.is_zero();
        let needed = tags.iter().zip(&balances).filter(is_needed).map(|(tag, _)| tag.path());
        try_join(prove(needed.collect()), listing).await?;
        prove(drafts.iter().flat_map(|draft| draft.to_prove(setting).1).collect()).await?;

        let walks = |end: usize, paths: &[Path]| {
            Ok(paths.iter().map(|path| proven[end][path].clone()).collect())
        };
        let close = |(draft, sink): (Draft, _)| draft.close(setting, walks, sink);
        try_map_on_every_core(drafts.into_iter().zip(sinks), close)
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
            // Hashing and writing lines is most of the work in bulk.
            let shares = accounts.iter_mut().zip(&by_account);
            try_map_on_every_core(shares, |((list, sink), changes)| extend(list, changes, *sink))?;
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

fn extend(
    list: &mut ChangeList,
    changes: &[Change],
    sink: &mut impl StatementSink,
) -> Result<(), PastError> {
    changes.iter().try_for_each(|change| list.push(change)).map_err(StatementError::from)?;
    Ok(sink.push(changes)?)
}
