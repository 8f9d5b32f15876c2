//! Connectors between a topic and the model of the ledger.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rootbook_books::Columns;
use rootbook_exchange::Bounds;
use rootbook_kafka::cutting::{
    Cut, Cutter, Event, Limited, Piece, Record, Room, Settings, Skips, Stop,
};

use crate::events::Partition;
use crate::ledger::{Answer, Change, Ledger, TRACE, change};

pub struct Connector {
    pub cutter: Cutter,
    /// The next offset to read in each partition that it has begun.
    pub positions: Vec<u64>,
    pub after: usize,
    pub sent: Vec<Change>,
    pub room: Room,
    pub closed: Option<Cut>,
}

pub struct World {
    pub rng: StdRng,
    pub topic: Vec<Partition>,
    /// How much of each partition the brokers have so far.
    pub ends: Vec<u64>,
    pub ledger: Ledger,
    pub settings: Settings,
    pub columns: Columns,
    pub most_rows: usize,
    pub now: Duration,
    /// The events of each batch that has waited for an approval, which it got at once.
    pub waited: Vec<Vec<String>>,
}

impl World {
    pub fn new(seed: u64, topic: Vec<Partition>, most_rows: usize) -> Self {
        let skipped = Default::default();
        Self {
            rng: StdRng::seed_from_u64(seed),
            ends: Vec::from_iter(topic.iter().map(|it| it.len() as u64)),
            topic,
            ledger: Ledger::default(),
            settings: Settings {
                topic_id: [1; 16],
                writer: 1,
                remembered: 1000,
                most_held_batches: 50,
                skipped,
            },
            columns: Columns::default(),
            most_rows,
            now: Duration::ZERO,
            waited: Vec::new(),
        }
    }

    pub fn start(&mut self) -> Result<Connector, Stop> {
        let mut cutter = Cutter::new(self.settings.clone(), self.ledger.last_cut());
        cutter.add_partitions(self.topic.len());
        let mut positions = Vec::new();
        for (partition, &end) in self.ends.iter().enumerate() {
            positions.push(cutter.begin(partition, 0, end)?);
        }
        let after = self.ledger.notes.len();
        Ok(Connector { cutter, positions, after, sent: vec![], room: Room::Left, closed: None })
    }

    pub fn read(&mut self, it: &mut Connector, partition: usize, most: u64) -> Result<(), Stop> {
        self.now += Duration::from_millis(15);
        let from = it.positions[partition];
        let to = self.ends[partition].min(from.saturating_add(most));
        for offset in from..to {
            if let Some((time_ms, text)) = &self.topic[partition][offset as usize] {
                let record = Record::new(
                    offset,
                    *time_ms,
                    i64::MAX,
                    self.now,
                    (text.as_bytes(), &self.columns),
                );
                it.cutter.read(partition, Piece::Record(record))?;
            }
        }
        it.positions[partition] = to;
        it.cutter.reach(partition, to, (to == self.ends[partition]).then_some(self.now))
    }

    pub fn take(&mut self, it: &mut Connector) -> Result<(), Stop> {
        if it.closed.is_none() {
            let has_limits = self.ledger.most_in.or(self.ledger.most_owed).is_some();
            let bounds = Bounds { max_rows: self.most_rows as u32, has_limits };
            it.room = it.cutter.take(bounds, |row| it.sent.push(change(row)))?;
        }
        Ok(())
    }

    pub fn adopt(&mut self, it: &mut Connector) -> Result<(), Stop> {
        it.cutter.adopt(self.ledger.last_cut())?.expect("the ledger never goes back");
        it.after = self.ledger.notes.len();
        it.sent.clear();
        it.closed = None;
        Ok(())
    }

    /// Closes the batch, or has the ledger answer one attempt. Gives whether that was saved.
    pub fn submit(&mut self, it: &mut Connector) -> Result<bool, Stop> {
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
            Answer::Overflow => {
                if let Some(event) = it.cutter.blame() {
                    return Err(Stop::BadEvent { event, cause: "overflow".into() });
                }
            }
            Answer::Limited(reason) => {
                if let Limited::Awaits { .. } = it.cutter.limited([&reason]) {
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

    pub fn finish(&self, it: &mut Connector) -> Result<(), Stop> {
        while it.cutter.undo_netting(&self.ledger.limits()) {
            it.sent = it.cutter.rows().map(change).collect();
        }
        while matches!(it.cutter.cut(), Err(Stop::NoteFull)) {
            if it.cutter.shorten_note().unwrap() == Room::Full {
                it.room = Room::Full;
            }
            it.sent = it.cutter.rows().map(change).collect();
        }
        it.closed = Some(it.cutter.cut()?.0);
        Ok(())
    }

    /// Reads all that there is, and saves one batch.
    pub fn batch(&mut self, it: &mut Connector) -> Result<(), Stop> {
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

    pub fn applied(&self) -> Vec<&str> {
        let traces = self.ledger.books.iter().filter(|((_, asset), _)| asset == TRACE);
        traces.flat_map(|((id, _), &times)| vec![id.as_str(); times as usize]).collect()
    }

    /// Each batch must be whole events, and its note alone must give them again.
    pub fn check_remaking(&self) {
        for (note, saved) in self.ledger.notes.iter().zip(&self.ledger.batches) {
            let mut remade = Vec::new();
            for (cut, partition) in Cut::decode(note).unwrap().partitions.iter().zip(&self.topic) {
                for offset in (cut.first_included()..cut.to).filter(|&it| cut.includes(it)) {
                    if let Some((_, text)) = &partition[offset as usize] {
                        remade.extend(
                            Event::parse(text.as_bytes(), &self.columns)
                                .unwrap()
                                .rows()
                                .map(change),
                        );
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

pub fn advised(stop: &str) -> Skips {
    stop.split("`--skip ").nth(1).unwrap().split('`').next().unwrap().parse().unwrap()
}

pub fn run_until_stopped(world: &mut World) -> String {
    let mut it = world.start().unwrap();
    (0..100).find_map(|_| world.batch(&mut it).err()).unwrap().to_string()
}
