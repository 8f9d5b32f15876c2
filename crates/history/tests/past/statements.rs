//! Statements from every kind of object, against the differences between the model's own states.

use std::io;
use std::sync::{Arc, Mutex};

use rootbook_history::{Heading, Past, PastError, StatementOrder, StatementSink};
use rootbook_model::{LEDGER, LEDGER_SEEDS, SECRET, key};
use rootbook_objects::MemoryStore;
use rootbook_protocol::*;
use rootbook_store::{Command, History, Level, Name, Policy};
use tokio::sync::watch;

use crate::ledger::{BOUND, Ledger};
use crate::offline::{first_trust, ledger, stored};

#[derive(Default)]
struct Kept {
    changes: Vec<Change>,
    statement: Option<AccountStatement>,
}

impl StatementSink for Kept {
    fn open(&mut self, _: &Heading) -> io::Result<()> {
        Ok(())
    }

    fn push(&mut self, changes: &[Change]) -> io::Result<()> {
        self.changes.extend(changes);
        Ok(())
    }

    fn close(&mut self, statement: &AccountStatement) -> io::Result<()> {
        self.statement = Some(statement.clone());
        Ok(())
    }
}

struct Shared<'a>(&'a Mutex<Kept>);

impl StatementSink for Shared<'_> {
    fn open(&mut self, heading: &Heading) -> io::Result<()> {
        self.0.lock().unwrap().open(heading)
    }

    fn push(&mut self, changes: &[Change]) -> io::Result<()> {
        self.0.lock().unwrap().push(changes)
    }

    fn close(&mut self, statement: &AccountStatement) -> io::Result<()> {
        self.0.lock().unwrap().close(statement)
    }
}

fn period(ledger: &Ledger, opening: BatchNumber, closing: BatchNumber) -> Period {
    let [opening, closing] = [opening, closing].map(|batch| *ledger.header(batch));
    Period { opening, closing, from_ms: None, to_ms: None }
}

fn differences(ledger: &Ledger, credential: &Credential, period: &Period) -> Vec<Change> {
    let mut changes = Vec::new();
    for asset in ["BTC", "ETH"].map(|name| name.parse().unwrap()) {
        let path = credential.tag(&asset).path();
        let at = |batch| ledger.batches[&batch].1.entries.get(&path).map(|it| it.open.amount);
        let batches = (period.opening.batch + 1).through(period.closing.batch);
        for batch in batches.filter(|&batch| at(batch) != at(batch - 1)) {
            let Header { id, time_ms, .. } = *ledger.header(batch);
            changes.push(Change {
                batch,
                id,
                time_ms,
                asset,
                balance: at(batch).unwrap_or_default(),
            });
        }
    }
    changes.sort_by_key(|change| change.batch);
    changes
}

async fn check(
    past: &Past,
    ledger: &Ledger,
    period: Period,
    accounts: u32,
    assets: &[Asset],
) -> Result<Vec<Kept>, PastError> {
    let key = &key(LEDGER_SEEDS[0]);
    let trust = &first_trust();
    let issue = |it: u32| Credential::issue(LEDGER, &SECRET, it.to_string().parse().unwrap(), key);
    let credentials = Vec::from_iter((0..accounts).map(issue));
    let mut sinks = Vec::from_iter((0..accounts).map(|_| Kept::default()));
    let order = StatementOrder {
        period,
        assets,
        key,
        mandate: None,
        files: &trust.clone().into(),
        opening_files: &trust.clone().into(),
    };
    let counts = past.statements(&order, &credentials, &mut sinks).await?;
    // Some accounts are then too busy for the copy.
    let copy = past.copy_period(&order, &std::env::temp_dir()).await?.with_accounts_of(200);
    let copied = Vec::from_iter((0..accounts).map(|_| Mutex::default()));
    let sink_for = |place: usize| Shared(&copied[place]);
    assert_eq!(copy.statements(&credentials, sink_for).await?, counts);
    for ((credential, kept), copied) in credentials.iter().zip(&sinks).zip(&copied) {
        let copied = copied.lock().unwrap();
        assert_eq!(copied.changes, kept.changes);
        assert_eq!(format!("{:?}", copied.statement), format!("{:?}", kept.statement));
        assert_eq!(kept.changes, differences(ledger, credential, &period));
        let vouched = kept.statement.as_ref().unwrap().verify(trust, trust).unwrap();
        assert_eq!((vouched.period, vouched.all_assets), (period, assets.is_empty()));
    }
    Ok(sinks)
}

#[tokio::test]
async fn batches_and_blocks_of_every_level_give_the_same_statements() {
    let ledger = Ledger::around_the_bound(7, 2, 20);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    ledger.upload(&store).await;
    let history = History::new(memory.objects(), LEDGER);
    history.found(store.slicing(), Policy::new(vec![ledger.run], u64::MAX)).await.unwrap();
    let past = Past::offline(history, watch::channel(Arc::new(first_trust())).1).await.unwrap();
    let ends = [BOUND - 70, BOUND - 64, BOUND - 1, BOUND, BOUND + 70];
    let check_all = async || {
        for (place, &opening) in ends.iter().enumerate() {
            for &closing in &ends[place..] {
                check(&past, &ledger, period(&ledger, opening, closing), 3, &[]).await.unwrap();
            }
        }
    };
    check_all().await;
    for level in [Level::Small, Level::Medium, Level::Large] {
        ledger.pack(&store, level).await.unwrap();
        check_all().await;
    }
    for name in memory.contents().keys().filter(|name| name.starts_with("recent/")) {
        if Name::parse(name).and_then(Name::batch) <= Some(BOUND) {
            memory.lose(name);
        }
    }
    check_all().await;

    // So many tags are read on several tasks.
    let names = (0..300).map(|number| format!("C{number}")).chain(["BTC".into(), "ETH".into()]);
    let assets = Vec::from_iter(names.map(|name| name.parse().unwrap()));
    let all = check(&past, &ledger, period(&ledger, ends[0], ends[4]), 21, &assets).await.unwrap();
    assert!(all.iter().map(|kept| kept.changes.len()).sum::<usize>() > 200);
}

#[tokio::test]
async fn a_period_crosses_changes_of_key_and_damaged_headers_but_no_gap_and_not_the_floor() {
    let mut ledger = ledger();
    let (memory, past) = stored(&mut ledger, &[(20, Some(300)), (700, None)]).await;
    let ask = async |opening, closing| {
        let period = period(&ledger, BatchNumber(opening), BatchNumber(closing));
        check(&past, &ledger, period, 2, &[]).await.map(drop).map_err(|error| error.to_string())
    };
    assert_eq!([ask(20, 300).await, ask(700, 1500).await], [Ok(()), Ok(())]);
    assert!(ask(19, 300).await.unwrap_err().contains("batch 19 is no longer kept"));
    for (opening, closing) in [(20, 301), (300, 700), (699, 800)] {
        assert!(ask(opening, closing).await.unwrap_err().contains("in a gap"));
    }

    for misdated in [0, 140, 281] {
        let mut group = Vec::from_iter(ledger.batches.values().map(|(it, _)| it.sign().signed));
        group[misdated].header.time_ms += 1;
        let bytes = group.iter().flat_map(SignedHeader::encode).collect();
        memory.overwrite(&Name::Headers(BatchNumber(0)).to_string(), bytes);
        assert_eq!(ask(20, 300).await, Ok(()));
    }
}

#[tokio::test]
async fn an_auditor_does_not_join_a_list_that_the_exchange_signed_without_a_line_or_a_batch() {
    let mut ledger = ledger();
    let (_, past) = stored(&mut ledger, &[(0, None)]).await;
    let whole = period(&ledger, BatchNumber(0), BatchNumber(400));
    let honest = check(&past, &ledger, whole, 1, &[]).await.unwrap().remove(0);
    let trust = &first_trust();
    let join = async |lines: &[Change], to_ms| {
        let mut statement = honest.statement.clone().unwrap();
        let scope = statement.verify(trust, trust).unwrap().scope;
        statement.to_ms = to_ms;
        statement.changes = ChangeList::default();
        lines.iter().for_each(|line| statement.changes.push(line).unwrap());
        let subject = Period { to_ms, ..whole }.subject(scope.into_iter(), &statement.changes);
        statement.signatures = vec![ListSignature::new(subject, &key(LEDGER_SEEDS[0]), None)];
        let vouched = statement.verify(trust, trust).unwrap();
        let mut joined = Kept::default();
        past.countersign(statement, &vouched, &key(1), &mut joined).await?;
        Ok(joined.statement.unwrap().verify(trust, trust).unwrap().signers.len())
    };
    let next_ms = ledger.header(BatchNumber(401)).time_ms;
    assert!(matches!(join(&honest.changes, Some(next_ms)).await, Ok(2)));
    assert!(matches!(join(&honest.changes[1..], None).await, Err(PastError::Disputed(_))));
    assert!(matches!(join(&honest.changes, Some(next_ms + 1)).await, Err(PastError::Disputed(_))));
}

/// A relay that runs on through a restore gives its callers the policy from before it.
#[tokio::test]
async fn a_batch_that_a_restore_has_brought_back_is_not_called_gone_by_an_older_policy() {
    let mut ledger = Ledger::around_the_bound(7, 2, 20);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    ledger.upload(&store).await;
    let backup = Box::new(Policy::new(vec![ledger.run], u64::MAX));
    ledger.run.base = BOUND + 64;
    ledger.put_base(&store).await.unwrap();
    let history = || History::new(memory.objects(), LEDGER);
    history().found(store.slicing(), Policy::new(vec![ledger.run], u64::MAX)).await.unwrap();
    let open = || Past::offline(history(), watch::channel(Arc::new(first_trust())).1);
    let (for_header, for_rebuild, for_statement) =
        futures::try_join!(open(), open(), open()).unwrap();
    let header = ledger.header(BOUND - 3);
    assert!(matches!(for_rebuild.rebuild(header).await, Err(PastError::Expired { .. })));

    history().change(&Command::Regain { backup, last: ledger.last() }).await.unwrap().unwrap();
    assert_eq!(for_header.header(header.batch).await.unwrap().header, *header);
    assert_eq!(for_rebuild.rebuild(header).await.unwrap().published().header(), header);
    check(&for_statement, &ledger, period(&ledger, BOUND - 3, BOUND), 1, &[]).await.unwrap();
}
