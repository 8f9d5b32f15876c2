//! What a ledger node writes: packs, and now and then their coverage.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_io::{Lane, reached};
use rootbook_protocol::Cosignature;
use rootbook_store::{HistoryError, Kept, Name};
use tokio::time::sleep;

use super::CosignatureStore;
use super::outbox::group_of;
use super::packs::{GROUPS_AT_ONCE, REFRESH, groups};

/// How far one turn reads back through packs that no coverage tells of, as after an upgrade.
const SURVEYED_GROUPS: usize = 256;
const SURVEYED_BATCHES: u64 = SURVEYED_GROUPS as u64 * Name::COSIGNED_BATCHES;
const SURVEY_PAUSE: Duration = Duration::from_secs(5);

impl CosignatureStore {
    /// Writes those that are sound, and that the store lacks.
    pub(crate) async fn pack(&self, mut offered: Vec<Cosignature>) -> Result<(), HistoryError> {
        if offered.is_empty() {
            return Ok(());
        }
        // Feed servers offer much the same, and the later ones must find it written.
        let _turn = self.0.packing.lock().await;
        let kept = &self.beside().history.current().await?;
        let head = self.beside().head();
        let belongs = self.belonging(kept);
        offered.retain(|one| Some(one.batch) <= head && belongs(one));
        offered.sort_by_key(|one| one.batch);
        let groups = offered.chunk_by(|one, next| group_of(one.batch) == group_of(next.batch));
        let writes = Vec::from_iter(groups.map(|group| self.pack_group(kept, group.to_vec())));
        stream::iter(writes).buffer_unordered(GROUPS_AT_ONCE).try_collect().await
    }

    async fn pack_group(&self, kept: &Kept, mut new: Vec<Cosignature>) -> Result<(), HistoryError> {
        let first = group_of(new[0].batch);
        let mut packed = self.read_group(kept, first).await?;
        let check = move || {
            new.retain(|one| {
                let is_wanted = packed.wants(one) && one.is_signed();
                if is_wanted {
                    packed.add(*one);
                }
                is_wanted
            });
            (packed, new)
        };
        let (packed, new) = self.0.workers.run(Lane::Background, check).await;
        if !new.is_empty() {
            kept.store.put_cosignatures(&new).await?;
            reached!("cosignatures: a pack is written");
            self.note_group(first, &packed).await;
        }
        Ok(())
    }

    pub(crate) async fn keep_coverage(&self, is_in_charge: impl Fn() -> bool) -> Infallible {
        loop {
            sleep(SURVEY_PAUSE).await;
            if is_in_charge() && self.write_coverage().await == Ok(true) {
                sleep(REFRESH).await;
            }
        }
    }

    /// Says whether it reaches back to the oldest batch that is kept.
    async fn write_coverage(&self) -> Result<bool, HistoryError> {
        let (newest, stored) = self.refresh().await?;
        let kept = &self.beside().history.current().await?;
        let needed = kept.policy.cosigned();
        let oldest = group_of(*needed[0].start());
        let known_from = self.0.held.lock().packed.known_from;
        let unknown = needed.iter().rev().filter(|it| *it.start() < known_from).flat_map(|it| {
            let last = (known_from - 1).min(*it.end());
            groups(last.saturating_sub(SURVEYED_BATCHES).max(*it.start())..=last)
        });
        for first in Vec::from_iter(unknown.take(SURVEYED_GROUPS)) {
            self.read_group(kept, first).await?;
            self.0.held.lock().packed.known_from = first;
        }
        let coverage = self.0.held.lock().packed.clone();
        // Even an unchanged one spares its readers the packs since the last.
        if stored
            .is_none_or(|(batch, stored)| group_of(batch) < group_of(newest) || stored != coverage)
        {
            kept.store.put_coverage(newest, &coverage).await?;
        }
        Ok(coverage.known_from <= oldest)
    }
}
