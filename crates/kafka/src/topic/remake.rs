//! Makes saved batches again.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rootbook_exchange::Row;

use super::Topic;
use super::account::Stored;
use super::brokers::Brokers;
use crate::cutting::{Cut, Piece, Place, Trail};

pub struct Remaker(Brokers);

impl Topic {
    pub async fn remaker(&self) -> Result<Remaker> {
        Brokers::open(self, false).await.map(Remaker)
    }
}

impl Remaker {
    /// Hands over the rows of the batch that was saved with `cut`, partition by partition. If it
    /// fails, those are of no use.
    pub async fn remake(&self, cut: &Cut, mut take: impl FnMut(Row)) -> Result<()> {
        let Self(brokers) = self;
        ensure!(
            cut.topic == brokers.calls().topic,
            "that batch was made from the topic {}",
            cut.topic
        );
        let layout = brokers.layout()?;
        ensure!(cut.may_be_of(layout.id, layout.leaders.len()), "the topic was made anew since");
        for (partition, cut) in cut.partitions.iter().enumerate() {
            let start = cut.first_included();
            if start >= cut.to {
                continue;
            }
            let gone = format!("partition {partition} no longer has that batch's events");
            let offsets = brokers.offsets(layout.id, partition).await?;
            ensure!(offsets.start <= start && cut.to <= offsets.end, gone);
            let mut trail = Trail::starting_at(start);
            let mut fault = None;
            let follow = |piece: Piece<Stored>| {
                trail.note(&piece);
                match piece {
                    Piece::Record(stored) if stored.offset < cut.to => {
                        let record = stored.parse(&brokers.columns, i64::MAX, Duration::ZERO);
                        trail.pass(&record);
                        let place = Place { partition, offset: record.offset };
                        match record.event {
                            _ if !cut.includes(place.offset) => {}
                            Ok(event) => event.rows().for_each(&mut take),
                            Err(cause) => drop(fault.get_or_insert(anyhow!("{place}: {cause}"))),
                        }
                    }
                    Piece::Missing(run)
                        if (run.start..run.end.min(cut.to)).any(|it| cut.includes(it)) =>
                    {
                        fault.get_or_insert(anyhow!("{gone}"));
                    }
                    _ => {}
                }
            };
            brokers.scan(layout.id, partition, start..cut.to, follow).await?;
            ensure!(!trail.contradicts(cut), gone);
            fault.map_or(Ok(()), Err)?;
        }
        Ok(())
    }
}
