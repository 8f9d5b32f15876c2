//! Connectors' cores against a model of a topic and a ledger, through kills, races and late partitions.
//!
//! A failure prints its seed. `SEED=N` runs only that one, and `SEEDS=N` that many.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rootbook_client::submit::{AssetLimits, BatchLimits};
use rootbook_exchange::{Amount, Bounds, Reason, Row, Shortfall, Sign};
use rootbook_kafka::cutting::{Cut, Cutter, Event, Limited, Record, Room, Settings, Skips, Stop};
use serde_json::json;

const UNIT: u128 = 10u128.pow(18);
/// Each event credits an account named after it in this asset, so the books show how often it applied.
const TRACE: &str = "TRACE";

type Entry = (String, String);
type Change = (Entry, i128);

fn change(row: Row) -> Change {
    let amount = (row.amount / UNIT) as i128;
    let entry = (row.account.to_owned(), row.asset.to_string());
    (entry, if row.sign == Sign::Minus { -amount } else { amount })
}

/// `None` is an offset that a transaction has used up.
type Partition = Vec<Option<(i64, String)>>;

#[derive(Default)]
struct Ledger {
    books: BTreeMap<Entry, i128>,
    notes: Vec<Vec<u8>>,
    batches: Vec<Vec<Change>>,
    rejections: usize,
    /// How often the answer to an overdraft is that of a retry, which has no shortfalls.
    lost_answers: f64,
    /// Of BTC, unless the batch is `approved`.
    most_in: Option<i128>,
    most_owed: Option<i128>,
    approved: Option<(usize, Vec<Change>)>,
}

enum Answer {
    Saved,
    Overdraft(Vec<Shortfall>),
    Limited(Reason),
    Taken,
}

impl Ledger {
    fn last_cut(&self) -> Cut {
        self.notes.last().map_or(Cut::start("t", &[]), |note| Cut::decode(note).unwrap())
    }

    fn limits(&self) -> BatchLimits {
        let units = |coins: i128| Amount(coins as u128 * UNIT);
        let btc = AssetLimits {
            most_in: self.most_in.map(units),
            most_owed: self.most_owed.map(units),
            ..AssetLimits::default()
        };
        BatchLimits {
            listed: [("BTC".parse().unwrap(), btc)].into(),
            others: Some(AssetLimits::default()),
        }
    }

    fn submit(&mut self, after: usize, rows: Vec<Change>, note: &[u8], rng: &mut StdRng) -> Answer {
        if after != self.notes.len() {
            return Answer::Taken;
        }
        let mut books = self.books.clone();
        rows.iter().for_each(|(entry, amount)| *books.entry(entry.clone()).or_default() += amount);
        let mut overdrawn = BTreeMap::from_iter(books.iter().filter(|(_, balance)| **balance < 0));
        let debits = (0..).zip(&rows).filter(|(_, (_, amount))| *amount < 0);
        let mut shortfalls = Vec::from_iter(debits.filter_map(|(row, (entry, _))| {
            let amount = Amount(overdrawn.remove(entry)?.unsigned_abs() * UNIT).into();
            Some(Shortfall { row, amount })
        }));
        if !shortfalls.is_empty() {
            self.rejections += 1;
            if rng.random_bool(self.lost_answers) {
                shortfalls.clear();
            }
            return Answer::Overdraft(shortfalls);
        }
        let owed = |books: &BTreeMap<Entry, i128>| -> i128 {
            books.iter().filter(|((_, asset), _)| asset == "BTC").map(|(_, it)| it).sum()
        };
        let (before, after) = (owed(&self.books), owed(&books));
        let asset = "BTC".parse().unwrap();
        let units = |coins: i128| Amount(coins as u128 * UNIT);
        if after > before && self.approved != Some((self.notes.len(), rows.clone())) {
            if let Some(most) = self.most_in.filter(|most| after - before > *most).map(units) {
                let amount = units(after - before).into();
                return Answer::Limited(Reason::TooMuchIn { asset, amount, most });
            } else if let Some(most) = self.most_owed.filter(|most| after > *most).map(units) {
                return Answer::Limited(Reason::TooMuchOwed {
                    asset,
                    amount: units(after).into(),
                    most,
                });
            }
        }
        self.books = books;
        self.notes.push(note.to_vec());
        self.batches.push(rows);
        Answer::Saved
    }
}

struct Connector {
    cutter: Cutter,
    /// The next offset to read in each partition that it has begun.
    positions: Vec<u64>,
    after: usize,
    sent: Vec<Change>,
    room: Room,
    closed: Option<Cut>,
}

struct World {
    rng: StdRng,
    topic: Vec<Partition>,
    /// How much of each partition the brokers have so far.
    ends: Vec<u64>,
    ledger: Ledger,
    settings: Settings,
    most_rows: usize,
    now: Duration,
    /// The events of each batch that has waited for an approval, which it got at once.
    waited: Vec<Vec<String>>,
}

impl World {
    fn new(seed: u64, topic: Vec<Partition>, most_rows: usize) -> Self {
        let skipped = Default::default();
        Self {
            rng: StdRng::seed_from_u64(seed),
            ends: Vec::from_iter(topic.iter().map(|it| it.len() as u64)),
            topic,
            ledger: Ledger::default(),
            settings: Settings { writer: 1, remembered: 1000, most_held_batches: 50, skipped },
            most_rows,
            now: Duration::ZERO,
            waited: Vec::new(),
        }
    }

    fn start(&mut self) -> Result<Connector, Stop> {
        let mut cutter = Cutter::new(self.settings.clone(), self.ledger.last_cut());
        cutter.add_partitions(self.topic.len());
        let mut positions = Vec::new();
        for (partition, &end) in self.ends.iter().enumerate() {
            positions.push(cutter.begin(partition, 0, end)?);
            cutter.read_from(partition, positions[partition]);
        }
        let after = self.ledger.notes.len();
        Ok(Connector { cutter, positions, after, sent: vec![], room: Room::Left, closed: None })
    }

    fn read(&mut self, it: &mut Connector, partition: usize, most: u64) -> Result<(), Stop> {
        self.now += Duration::from_millis(15);
        let from = it.positions[partition];
        let to = self.ends[partition].min(from.saturating_add(most));
        for offset in from..to {
            if let Some((time_ms, text)) = &self.topic[partition][offset as usize] {
                let record = Record::new(offset, *time_ms, i64::MAX, self.now, text.as_bytes());
                it.cutter.read(partition, record)?;
            }
        }
        it.positions[partition] = to;
        it.cutter.reach(partition, to, (to == self.ends[partition]).then_some(self.now))
    }

    fn take(&mut self, it: &mut Connector) -> Result<(), Stop> {
        if it.closed.is_none() {
            let has_limits = self.ledger.most_in.or(self.ledger.most_owed).is_some();
            let bounds = Bounds { max_rows: self.most_rows as u32, has_limits };
            it.room = it.cutter.take(bounds, |row| it.sent.push(change(row)))?;
        }
        Ok(())
    }

    fn adopt(&mut self, it: &mut Connector) -> Result<(), Stop> {
        it.cutter.adopt(self.ledger.last_cut())?.expect("the ledger never goes back");
        it.after = self.ledger.notes.len();
        it.sent.clear();
        it.closed = None;
        Ok(())
    }

    /// Closes the batch, or has the ledger answer one attempt. Gives whether that was saved.
    fn submit(&mut self, it: &mut Connector) -> Result<bool, Stop> {
        let Some(cut) = it.closed.take() else {
            if it.cutter.awaited(Duration::ZERO).is_none() {
                it.cutter.close(self.most_rows, |row| it.sent.push(change(row)));
                self.finish(it)?;
            }
            return Ok(false);
        };
        let rows = std::mem::take(&mut it.sent);
        assert!(rows.len() <= self.most_rows && it.cutter.rows().map(change).eq(rows.clone()));
        match self.ledger.submit(it.after, rows, &cut.encode(), &mut self.rng) {
            Answer::Saved => {
                it.cutter.saved(cut, it.room);
                it.after += 1;
                return Ok(true);
            }
            Answer::Overdraft(shortfalls) => it.cutter.overdrawn(&shortfalls),
            Answer::Limited(reason) => {
                if let Limited::Awaits { .. } = it.cutter.limited(reason) {
                    let rows = Vec::from_iter(it.cutter.rows().map(change));
                    let traces = rows.iter().filter(|((_, asset), _)| asset == TRACE);
                    self.waited.push(traces.map(|((id, _), _)| id.clone()).collect());
                    self.ledger.approved = Some((it.after, rows));
                }
            }
            Answer::Taken => return self.adopt(it).map(|()| false),
        }
        it.sent = it.cutter.rows().map(change).collect();
        self.finish(it).map(|()| false)
    }

    fn finish(&self, it: &mut Connector) -> Result<(), Stop> {
        while it.cutter.undo_netting(&self.ledger.limits()) {
            it.sent = it.cutter.rows().map(change).collect();
        }
        it.closed = Some(it.cutter.cut()?.0);
        Ok(())
    }

    /// Reads all that there is, and saves one batch.
    fn batch(&mut self, it: &mut Connector) -> Result<(), Stop> {
        for _ in 0..40 {
            for partition in (0..3).flat_map(|_| 0..it.positions.len()).collect::<Vec<_>>() {
                self.read(it, partition, u64::MAX)?;
            }
            self.take(it)?;
            if self.submit(it)? {
                return it.cutter.check_holds();
            }
        }
        panic!("no batch was saved");
    }

    fn applied(&self) -> Vec<&str> {
        let traces = self.ledger.books.iter().filter(|((_, asset), _)| asset == TRACE);
        traces.flat_map(|((id, _), &times)| vec![id.as_str(); times as usize]).collect()
    }

    /// Each batch must be whole events, and its note alone must give them again.
    fn check_remaking(&self) {
        for (note, saved) in self.ledger.notes.iter().zip(&self.ledger.batches) {
            let mut remade = Vec::new();
            for (cut, partition) in Cut::decode(note).unwrap().partitions.iter().zip(&self.topic) {
                for offset in (cut.first_included()..cut.to).filter(|&it| cut.includes(it)) {
                    if let Some((_, text)) = &partition[offset as usize] {
                        remade.extend(Event::parse(text.as_bytes()).unwrap().rows().map(change));
                    }
                }
            }
            let mut saved = saved.clone();
            saved.sort();
            remade.sort();
            assert_eq!(remade, saved);
        }
    }
}

fn event(id: &str, changes: &[(&str, i128)]) -> String {
    let row = |account, asset, amount: i128| json!({ "account": account, "asset": asset, "change": amount.to_string() });
    let rows = changes.iter().map(|&(account, amount)| row(account, "BTC", amount));
    json!({ "id": id, "rows": Vec::from_iter(rows.chain([row(id, TRACE, 1)])) }).to_string()
}

/// Trades that often spend all that an account has, each on any partition, and the books after them.
fn history(rng: &mut StdRng) -> (Vec<Partition>, BTreeMap<Entry, i128>) {
    let accounts = Vec::from_iter((0..rng.random_range(2..12)).map(|n| format!("user-{n}")));
    let mut topic = vec![Partition::new(); rng.random_range(1..=4)];
    let mut books = BTreeMap::<Entry, i128>::new();
    let mut sent = Vec::new();
    let jitter_ms = *[0, 0, 10, 1000].choose(rng).unwrap();
    for n in 0..rng.random_range(0..80) {
        let [payer, payee] = [(); 2].map(|()| accounts.choose(rng).unwrap().as_str());
        let has = books.get(&(payer.into(), "BTC".into())).copied().unwrap_or(0);
        let amount = if rng.random() { has } else { rng.random_range(0..=has) };
        let changes = match has {
            0 => vec![(payee, rng.random_range(1..100))],
            _ if rng.random_bool(0.1) => vec![(payer, -amount)],
            _ => vec![(payer, -amount), (payee, amount)],
        };
        let id = format!("event-{n}");
        sent.push(event(&id, &changes));
        books.insert((id, TRACE.into()), 1);
        for (account, amount) in changes {
            *books.entry((account.into(), "BTC".into())).or_default() += amount;
        }
        let repeat = sent.choose(rng).filter(|_| rng.random_bool(0.15));
        for text in sent.last().into_iter().chain(repeat) {
            let at = rng.random_range(0..topic.len());
            topic[at].push(Some((n + rng.random_range(0..=jitter_ms), text.clone())));
            topic[at].extend(rng.random_bool(0.1).then_some(None));
        }
    }
    (topic, books)
}

fn run(seed: u64) -> Result<World, Stop> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (topic, books) = history(&mut rng);
    let most_rows = *[60, 1000].choose(&mut rng).unwrap();
    let mut world = World::new(seed, topic, most_rows);
    world.ledger.lost_answers = *[0.0, 0.2].choose(&mut rng).unwrap();
    world.ledger.most_in = *[None, None, Some(80)].choose(&mut rng).unwrap();
    world.ledger.most_owed = *[None, None, Some(200)].choose(&mut rng).unwrap();
    let has_limits = world.ledger.most_in.or(world.ledger.most_owed).is_some();
    let whole = std::mem::replace(&mut world.ends, vec![0; world.topic.len()]);
    // Some partitions are far behind the others.
    let paces = Vec::from_iter(whole.iter().map(|_| rng.random_range(0.1..1.0)));
    let mut connectors = [world.start()?, world.start()?];
    for _ in 0..rng.random_range(0..1500) {
        let it = &mut connectors[usize::from(rng.random_bool(0.3))];
        let partition = rng.random_range(0..whole.len());
        match rng.random_range(0..100) {
            0..15 if rng.random_bool(paces[partition]) => {
                world.ends[partition] = whole[partition].min(world.ends[partition] + 1);
            }
            15..55 => world.read(it, partition, rng.random_range(0..20))?,
            55..75 => world.take(it)?,
            75..96 => drop(world.submit(it)?),
            // It has given up, or has not heard that its batch was saved.
            96..98 => world.adopt(it)?,
            98.. => *it = world.start()?,
            _ => {}
        }
    }
    world.ends = whole;
    connectors.shuffle(&mut rng);
    let [it, _] = &mut connectors;
    for _ in 0..if has_limits { 120 } else { 30 } {
        world.batch(it)?;
    }
    assert_eq!(world.ledger.books, books);
    assert_eq!(world.ledger.last_cut().held().count(), 0);
    world.check_remaking();
    Ok(world)
}

#[test]
fn every_event_applies_once_and_every_batch_can_be_made_again() {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(600), |seed| seed..seed + 1);
    let mut seen = BTreeSet::new();
    for seed in seeds.clone() {
        let ran = std::panic::catch_unwind(|| run(seed).unwrap());
        let world = ran.unwrap_or_else(|_| panic!("SEED={seed}"));
        for cut in world.ledger.notes.iter().flat_map(|it| Cut::decode(it).unwrap().partitions) {
            let sets = [("held", cut.held), ("released", cut.released), ("repeat", cut.left_out)];
            seen.extend(
                sets.iter().filter(|(_, set)| !set.runs().is_empty()).map(|(name, _)| *name),
            );
        }
    }
    assert!(seen.len() == 3 || seeds.count() == 1, "{seen:?}");
}

fn partition(events: impl IntoIterator<Item = (i64, String)>) -> Partition {
    events.into_iter().map(Some).collect()
}

fn advised(stop: &str) -> Skips {
    stop.split("`--skip ").nth(1).unwrap().split('`').next().unwrap().parse().unwrap()
}

fn run_until_stopped(world: &mut World) -> String {
    let mut it = world.start().unwrap();
    (0..100).find_map(|_| world.batch(&mut it).err()).unwrap().to_string()
}

#[test]
fn a_backlog_is_cut_in_the_order_of_its_times_and_so_is_never_rejected() {
    let leg = |n: i64| {
        let (from, to) = (format!("leg-{n}"), format!("leg-{}", n + 1));
        (n, event(&format!("e{n}"), &[(&*to, 1), (&*from, -1)][..if n == 0 { 1 } else { 2 }]))
    };
    let topic = (0..3).map(|first| partition((first..90).step_by(3).map(leg))).collect();
    let mut world = World::new(0, topic, 12);
    let mut it = world.start().unwrap();
    // One partition is read to its end before the others have given anything.
    world.read(&mut it, 2, u64::MAX).unwrap();
    world.take(&mut it).unwrap();
    (0..23).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!((world.applied().len(), world.ledger.rejections), (90, 0));
}

/// On a busy topic some event always waits, and a producer's slow clock then dated every batch.
#[test]
fn only_a_batch_that_leaves_old_arrivals_behind_is_dated_by_its_events() {
    let events = partition((0..3).map(|n| (n, event(&n.to_string(), &[]))));
    let mut world = World::new(0, vec![events], 2);
    let mut it = world.start().unwrap();
    world.read(&mut it, 0, u64::MAX).unwrap();
    world.take(&mut it).unwrap();
    let read_at = world.now;
    world.read(&mut it, 0, u64::MAX).unwrap();
    assert_eq!([read_at, world.now].map(|since| it.cutter.backlog_ms(since)), [None, Some(1)]);
}

#[test]
fn a_debit_that_is_never_covered_holds_up_no_other_until_it_stops_the_connector() {
    let events = [("in", 10), ("small", -3), ("wrong", -1000), ("later", -4)];
    let events = events.map(|(id, amount)| (0, event(id, &[("kim", amount)])));
    let mut world = World::new(0, vec![partition(events)], 100);
    let mut it = world.start().unwrap();
    (0..50).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.applied(), ["in", "later", "small"]);
    assert!(world.ledger.rejections <= 2, "an idle topic is not tried again");
    let stop = world.batch(&mut it).unwrap_err().to_string();
    assert!(stop.starts_with("partition 0, offset 2: ") && stop.contains("--skip 0:2"), "{stop}");

    world.settings.skipped = advised(&stop);
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.ledger.last_cut().held().count(), 0);
    world.check_remaking();
}

#[test]
fn hundreds_of_early_debits_delay_no_batch_for_long_and_all_apply_once_their_credits_come() {
    let side = |name: &str, amount| {
        partition(
            (0..300).map(|n| (0, event(&format!("{name}-{n}"), &[(&format!("u{n}"), amount)]))),
        )
    };
    let mut world = World::new(0, vec![side("debit", -1), side("credit", 1)], 10_000);
    world.ends[1] = 0;
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!((world.ledger.last_cut().held().count(), world.ledger.rejections), (300, 1));
    (0..4).for_each(|_| world.batch(&mut it).unwrap());
    assert!(world.applied().is_empty());
    world.ends[1] = 300;
    world.batch(&mut it).unwrap();
    assert_eq!(world.applied().len(), 600);
}

#[test]
fn a_bad_event_stops_it_once_all_before_it_are_saved_and_can_be_skipped() {
    let deposit = |id: &str| (0, event(id, &[("kim", 1)]));
    let too_large = event("large", &[("kim", 1); 10]);
    for (bad, cause) in [("{", "not JSON"), (&too_large, "11 rows")] {
        let events = [deposit("before"), (0, bad.to_owned()), deposit("after")];
        let mut world = World::new(0, vec![vec![], partition(events)], 10);
        let mut it = world.start().unwrap();
        world.batch(&mut it).unwrap();
        let stop = world.batch(&mut it).unwrap_err().to_string();
        assert!(stop.starts_with("partition 1, offset 1: ") && stop.contains(cause), "{stop}");
        assert_eq!(world.applied(), ["before"]);

        world.settings.skipped = advised(&stop);
        let mut it = world.start().unwrap();
        world.batch(&mut it).unwrap();
        assert_eq!(world.applied(), ["after", "before"]);
        world.check_remaking();
    }
}

/// The flag stayed on the command line while the topic was made anew, and an event was dropped.
#[test]
fn a_skip_that_has_outlived_its_topic_leaves_out_nothing() {
    let topic = |events: [(&str, &str, i128); 3]| {
        vec![partition(events.map(|(id, account, amount)| (0, event(id, &[(account, amount)]))))]
    };
    let mut old = World::new(0, topic([("a", "kim", -1), ("b", "kim", -1), ("c", "max", 1)]), 100);
    let first = run_until_stopped(&mut old);
    old.settings.skipped = advised(&first);
    let second = run_until_stopped(&mut old);
    let flag = [first, second]
        .map(|stop| stop.split([' ', '`']).find(|it| it.contains('@')).unwrap().to_owned());
    assert!(flag[0].starts_with("0:0@") && flag[1].starts_with("0:1@"), "{flag:?}");

    let events = [("debit", "lee", -2), ("deposit", "kim", 5), ("credit", "lee", 2)];
    let mut world = World::new(0, topic(events), 100);
    world.settings.skipped = flag.join(",").parse().unwrap();
    world.ends = vec![2];
    for _restart in 0..2 {
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.applied(), ["deposit"]);
    }
    world.ends = vec![3];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.applied(), ["credit", "debit", "deposit"]);
    world.check_remaking();
}

/// The largest debit was held back, the true overdraft applied, and the stop named the good event.
#[test]
fn the_debit_that_overdraws_is_blamed_and_none_that_was_covered_in_its_turn() {
    for (amounts, wrong) in [([1000, -800, -300, 0], 2), ([0, -5, 10, -8], 1), ([9, -4, -6, -5], 2)]
    {
        let events =
            (0..).zip(amounts).map(|(n, it)| (9 - n, event(&n.to_string(), &[("kim", it)])));
        let mut world = World::new(0, vec![partition(events)], 100);
        let stop = run_until_stopped(&mut world);
        assert!(stop.starts_with(&format!("partition 0, offset {wrong}: ")), "{amounts:?}: {stop}");
        assert_eq!(world.applied().len(), 3);
    }
}

#[test]
fn a_long_chain_behind_one_missing_credit_holds_up_no_other_event_and_its_head_is_blamed() {
    let link = |n: i64| {
        (n, event(&format!("e{n}"), &[(&format!("u{n}"), -1), (&format!("u{}", n + 1), 1)]))
    };
    // The last of the chain has a coin of its own.
    let others = [(-1, event("own", &[("u19", 1)])), (999, event("deposit", &[("kim", 1)]))];
    let topic = vec![partition((1..20).map(link)), partition([link(0)]), partition(others)];
    let mut world = World::new(0, topic, 1000);
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert!(world.applied().contains(&"deposit") && world.ledger.rejections == 3);
    let stop = (0..60).find_map(|_| world.batch(&mut it).err()).unwrap().to_string();
    assert!(stop.starts_with("partition 1, offset 0: "), "{stop}");
    assert_eq!(world.applied(), ["deposit", "e19", "own"]);
}

#[test]
fn only_what_breaks_a_limit_waits_for_an_approval_and_a_backlog_is_cut_as_it_came() {
    let events = [
        (0, "a", 6),
        (600, "b", 6),
        (1200, "large", 11),
        (1210, "c", 1),
        (2000, "d", 6),
        (2100, "e", 6),
        (3000, "f", -1),
        (3000, "g", 4),
        (3000, "last straw", 2),
    ];
    let events = events.map(|(time_ms, id, amount)| (time_ms, event(id, &[("kim", amount)])));
    let mut world = World::new(0, vec![partition(events)], 100);
    (world.ledger.most_in, world.ledger.most_owed) = (Some(10), Some(40));
    let mut it = world.start().unwrap();
    (0..9).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.waited, [&["large"][..], &["d", "e"], &["last straw"]]);
    assert_eq!(world.applied().len(), 9);
    world.check_remaking();
}

/// A batch that is narrowed must not leave the next one's period at the far event that ended it.
#[test]
fn no_later_event_of_a_backlog_shares_a_batch_with_a_wrong_deposit() {
    let change = |time_ms, id, amount| (time_ms, event(id, &[("kim", amount)]));
    let wrong = partition([change(0, "small", 1), change(499, "wrong", 50)]);
    for gap_ms in [500, 240_000] {
        let later = partition([change(499 + gap_ms, "withdrawal", -45)]);
        let mut world = World::new(0, vec![wrong.clone(), later], 100);
        world.ledger.most_in = Some(10);
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.waited, [["wrong"]]);
        assert_eq!(world.applied().len(), 3);
    }
}

/// Stamps the nth event, which came 5 s after the one before.
type Clock = fn(i64) -> i64;

const CLOCKS: [(&str, Clock); 7] = [
    ("right", |n| 5000 * n),
    ("one is fast", |n| if n == 0 { 300_000 } else { 5000 * n }),
    ("the first is right, and the rest slow", |n| 5000 * n + if n == 0 { 900_000 } else { 1 }),
    ("every other is slow", |n| 5000 * n + if n % 2 == 0 { 900_000 } else { 0 }),
    ("backwards", |n| 900_000 - 5000 * n),
    ("equal", |_| 7),
    ("missing", |_| -1),
];

/// A backlog of these changes to one account, dealt to the partitions in turn.
fn backlog(clock: Clock, partitions: usize, amounts: &[i128]) -> World {
    let mut topic = vec![Partition::new(); partitions];
    for (n, &amount) in amounts.iter().enumerate() {
        let text = event(&n.to_string(), &[("kim", amount)]);
        topic[n % partitions].push(Some((clock(n as i64), text)));
    }
    let mut world = World::new(0, topic, 1000);
    world.ledger.books.insert(("kim".into(), "BTC".into()), 100);
    world
}

/// Saves `count` events, with one connector or a new one for each batch.
fn drain(world: &mut World, count: usize, restarts: bool) {
    let mut it = world.start().unwrap();
    for _ in 0..2 * count {
        world.batch(&mut it).unwrap();
        if restarts {
            it = world.start().unwrap();
        }
    }
    assert_eq!(world.applied().len(), count);
    world.check_remaking();
}

/// One event from a fast clock made the rest of its partition one period.
#[test]
fn no_clock_lets_a_backlog_hide_a_deposit() {
    let withdrawals = [-7; 7];
    let deposit_first = [&[1, 50][..], &withdrawals].concat();
    let deposit_last = [&[1][..], &withdrawals, &[50]].concat();
    for (name, clock) in CLOCKS {
        for (amounts, wrong) in [(&deposit_first, "1"), (&deposit_last, "8")] {
            for (partitions, restarts) in [(1, false), (1, true), (2, false), (3, true)] {
                let mut world = backlog(clock, partitions, amounts);
                world.ledger.most_in = Some(10);
                drain(&mut world, amounts.len(), restarts);
                assert_eq!(world.waited, [[wrong]], "{name}, {partitions} partitions");
            }
        }
    }
}

#[test]
fn small_deposits_that_may_have_come_together_wait_together_whatever_follows() {
    for (name, clock) in &CLOCKS[4..] {
        for restarts in [false, true] {
            let mut world = backlog(*clock, 1, &[-1, 6, -1, 6, -5, -5]);
            world.ledger.most_in = Some(10);
            drain(&mut world, 6, restarts);
            assert_eq!(world.waited, [["1", "2", "3"]], "{name}");
        }
    }
}

#[test]
fn deposits_on_several_partitions_wait_together_if_no_clock_tells_them_apart() {
    for (name, clock) in &CLOCKS[5..] {
        for restarts in [false, true] {
            let mut world = backlog(*clock, 2, &[-1, -1, 6, 6, -6, -6]);
            // It counts in place of its first copy, which is given back.
            let repeat = world.topic[0][2].clone();
            world.topic[1].insert(0, repeat);
            world.ends[1] += 1;
            world.ledger.most_in = Some(10);
            drain(&mut world, 6, restarts);
            assert_eq!(world.waited, [["2", "3"]], "{name}");
        }
    }
}

#[test]
fn no_clock_lets_a_backlog_hide_that_too_much_was_owed() {
    for (name, clock) in CLOCKS {
        let mut world = backlog(clock, 1, &[1, 4, 6, -5, -5]);
        world.ledger.most_owed = Some(110);
        drain(&mut world, 5, false);
        assert_eq!(world.waited, [["2"]], "{name}");
    }
}

#[test]
fn a_batch_ends_at_a_withdrawal_or_one_side_of_a_trade_that_a_later_event_would_offset() {
    let most_out = AssetLimits { most_out: Some(Amount(10 * UNIT)), ..AssetLimits::default() };
    let balanced = AssetLimits { balanced: true, ..AssetLimits::default() };
    for (limits, amount, kept) in [(most_out, 11, 1), (most_out, 10, 2), (balanced, 1, 1)] {
        let mut world = backlog(|_| 0, 1, &[-amount, amount]);
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.read(&mut it, 0, u64::MAX).unwrap());
        world.take(&mut it).unwrap();
        it.cutter.close(1000, |_| {});
        let mut all = world.ledger.limits();
        all.listed.values_mut().for_each(|btc| *btc = limits);
        while it.cutter.undo_netting(&all) {}
        assert_eq!(it.cutter.cut().unwrap().0.partitions[0].to, kept, "{limits:?}");
    }
}

#[test]
fn a_held_event_that_breaks_a_limit_does_not_keep_out_the_held_credit_that_it_needs() {
    let events = [
        event("wrong", &[("lee", -1), ("max", 50)]),
        event("credit", &[("kim", -50), ("lee", 1)]),
        event("trade", &[("ned", -50), ("kim", 50)]),
    ];
    let mut world = World::new(0, vec![partition(events.map(|text| (0, text)))], 100);
    world.ledger.books.insert(("ned".into(), "BTC".into()), 50);
    world.ends = vec![2];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.ledger.last_cut().held().count(), 2);
    world.ledger.most_in = Some(10);
    world.ends = vec![3];
    (0..8).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.waited, [["wrong"]]);
    assert_eq!(world.applied().len(), 3);
}

#[test]
fn with_limits_a_producers_slow_clock_holds_back_no_other_and_its_backlog_is_still_cut() {
    let events = |name: &str, first_ms: i64| {
        partition((0..9).map(|n| (first_ms + 600 * n, event(&format!("{name}{n}"), &[]))))
    };
    let mut world = World::new(0, vec![events("slow", 0), events("right", 60_000)], 100);
    world.ledger.most_in = Some(10);
    let mut it = world.start().unwrap();
    for end in 1..=5 {
        world.ends = vec![end; 2];
        (0..2).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.applied().len() as u64, 2 * end);
    }
    // Whenever a batch begins, the slow partition has something new.
    for end in 6..=7 {
        world.ends = vec![end, 6];
        world.batch(&mut it).unwrap();
    }
    assert!(world.applied().contains(&"right5"));
    world.ends = vec![9, 6];
    world.batch(&mut it).unwrap();
    assert!(world.applied().contains(&"slow7") && !world.applied().contains(&"slow8"));
}

#[test]
fn a_held_event_that_breaks_a_limit_goes_alone_once_its_credit_is_saved() {
    let early = partition([(1, event("early", &[("kim", -1), ("lee", 50)]))]);
    let others = (0..9).map(|n| (2 + n, event(&n.to_string(), &[("kim", 1)])));
    let mut world = World::new(0, vec![early, partition(others)], 100);
    world.ledger.most_in = Some(10);
    let mut it = world.start().unwrap();
    for end in 0..4 {
        world.ends[1] = end;
        world.batch(&mut it).unwrap();
    }
    assert_eq!(world.waited, [["early"]]);
    assert_eq!(world.applied(), ["0", "1", "2", "early"]);
    world.check_remaking();
}

#[test]
fn an_id_is_known_for_just_its_window_whether_or_not_the_connector_is_new() {
    for (others, times) in [(4, 1), (5, 2)] {
        for is_new in [false, true] {
            let ids = ["x".to_owned()].into_iter().chain((0..others).map(|n| n.to_string()));
            let first = partition(ids.map(|id| (0, event(&id, &[]))));
            let mut world = World::new(0, vec![first, partition([(1, event("x", &[]))])], 100);
            world.settings.remembered = 5;
            world.ends[1] = 0;
            let mut it = world.start().unwrap();
            world.batch(&mut it).unwrap();
            world.ends[1] = 1;
            let mut it = if is_new { world.start().unwrap() } else { it };
            world.batch(&mut it).unwrap();
            assert_eq!(world.applied().iter().filter(|id| **id == "x").count(), times);
        }
    }
}

#[test]
fn a_topic_that_has_lost_or_replaced_events_stops_it() {
    let events = |name: &str| partition((0..5).map(|n| (0, event(&format!("{name}{n}"), &[]))));
    let mut world = World::new(0, vec![events("old")], 100);
    world.ends = vec![3];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    let begin = |skipped: &Skips, first, end| {
        let settings = Settings { skipped: skipped.clone(), ..world.settings.clone() };
        Cutter::new(settings, world.ledger.last_cut()).begin(0, first, end)
    };
    let none = &Skips::default();
    assert_eq!(begin(none, 3, 5), Ok(3));
    let one_lost = &advised(&begin(none, 4, 5).unwrap_err().to_string());
    assert_eq!(begin(one_lost, 4, 5), Ok(4));
    let stop = begin(one_lost, 5, 5).unwrap_err().to_string();
    assert!(stop.contains("lost offsets 3 to 4"), "{stop}");
    assert_eq!(begin(&advised(&stop), 5, 5), Ok(5));
    assert!(begin(&"0:3-4@0".parse().unwrap(), 5, 5).is_err());
    assert_eq!(begin(none, 0, 2), Err(Stop::Rewritten { partition: 0, to: 3 }));

    world.topic = vec![events("new")];
    world.ends = vec![5];
    let mut it = world.start().unwrap();
    assert_eq!(world.batch(&mut it), Err(Stop::Rewritten { partition: 0, to: 3 }));
}
