//! Which batches the ledger must still keep, by what the operator has ordered.

use crate::record::{NEVER, Purpose, Record, Span, Time};

pub struct Keeping {
    /// Each pinned batch, from when that was promised until an `unpin` began.
    pub holds: Vec<(u64, Span)>,
    /// When each retention was ordered, and its length. An order that failed may have landed.
    retentions: Vec<(Time, Time)>,
    /// Before an upgrade there is no store, and only the window and the pins are owed.
    pub store_from: Time,
}

impl Keeping {
    pub fn of(record: &Record) -> Self {
        let unpinned_at = |batch| {
            let unpins = record.commands.iter().filter(|it| it.purpose == Purpose::Unpin(batch));
            unpins.map(|it| it.span.began).min().unwrap_or(NEVER)
        };
        let holds = record.commands.iter().filter_map(|command| match command.purpose {
            Purpose::Pin(batch) if command.exit == Some(0) => {
                Some((batch, Span { began: command.span.ended, ended: unpinned_at(batch) }))
            }
            _ => None,
        });
        let retentions = record.commands.iter().filter_map(|command| match command.purpose {
            Purpose::Retention { keep_ms } => Some((command.span.began, keep_ms? * 1000)),
            _ => None,
        });
        let upgrade = record.faults.iter().find(|fault| fault.kind == "upgrade");
        let store_from = match record.setup.is_simulated {
            // Its operator records no orders, and judges the history itself.
            true => NEVER,
            false => upgrade.map_or(0, |fault| fault.span.ended),
        };
        Self { holds: holds.collect(), retentions: retentions.collect(), store_from }
    }

    pub fn held_to_the_end(&self) -> impl Iterator<Item = u64> {
        self.holds.iter().filter(|(_, span)| span.ended == NEVER).map(|&(batch, _)| batch)
    }

    pub fn held_throughout(&self, span: Span) -> impl Iterator<Item = u64> {
        let covers = move |held: &Span| held.began < span.began && held.ended > span.ended;
        self.holds.iter().filter(move |(_, held)| covers(held)).map(|&(batch, _)| batch)
    }

    /// Whether a batch that was first sent then is within every retention ordered by the span's end.
    pub fn retains(&self, first_sent: Time, span: Span) -> bool {
        let age = span.ended.saturating_sub(first_sent);
        span.began >= self.store_from
            && self.retentions.iter().all(|&(at, length)| at > span.ended || age < length)
    }
}
