//! `restore`, run again and again with what each refusal asks for.
//!
//! It must succeed in the end, and lose no batch that anybody was told of. That it applies no
//! rejected batch and signs no second header is checked for every run alike.

use std::fs;

use anyhow::{Context, Result};
use rand::Rng;
use rootbook_checker::record::Answer;
use rootbook_checker::{Rule, saved_rows};
use rootbook_client::status::status;
use rootbook_objects::Location;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_recovery::{OldAnchor, Restored, Restoring, SegmentsBy};
use rootbook_rpc::{Role, State};

use super::shell::{Operator, PATIENCE};
use crate::books;
use crate::clock::{CALM, now};
use crate::notebook::Remedies;
use crate::shape::AMPLE_BYTES;

impl Operator<'_> {
    pub(super) async fn restore_if_lost(&mut self) -> Result<()> {
        let Some(mut remedies) = self.notebook().remedies.clone() else { return Ok(()) };
        let (restoring, limit) = (self.restoring(&remedies), self.until_interrupted());
        let restoring = self.in_the_end(restoring)?;
        let is_from_node = matches!(restoring.backup, Some(Location::Folder(_)));
        let restored = tokio::time::timeout(3 * limit, self.cluster.restore(restoring)).await;
        let error = match restored.context("interrupted").flatten() {
            Ok(restored) => {
                self.note_restored(&restored, remedies);
                return Ok(());
            }
            Err(error) => error,
        };
        if !is_from_node {
            self.heed(&format!("{error:#}"), &mut remedies).await?;
            self.notebook().remedies = Some(remedies);
        }
        self.in_the_end(Err(error.context("the runbook was followed, but no restore is possible")))
    }

    pub(super) fn note_restored(&self, restored: &Restored, remedies: Remedies) {
        tracing::warn!("{restored:?}");
        self.world.chronicle().may_regain = false;
        self.check_restored(restored.at.batch.0, &remedies);
        self.world.observer.lock().vacant.clear();
        self.world.observer.lock().note_restored();
        self.notebook().has_halted_trading = false;
        remedies.absent.iter().for_each(|name| self.world.observer.lock().note_gone(name));
        // One that never joined the old ledger is empty too, and the new one waits for it.
        self.notebook().newcomers.extend(remedies.absent);
        self.notebook().remedies = None;
        self.notebook().restores += 1;
    }

    pub(super) fn restoring(&mut self, remedies: &Remedies) -> Result<Restoring> {
        let backup =
            if remedies.gives_backup { Some(self.backup_place()) } else { self.backup_to_name() };
        self.world.chronicle().may_regain |= backup.is_some();
        let segments_by =
            [SegmentsBy::Restore, SegmentsBy::EachNode][self.random.random_range(0..2)];
        // The operator has stopped them, and the network may hide that.
        let stopped = self.nodes(Role::Ledger).into_iter().map(|node| node.name.clone());
        let observer = self.world.observer.lock();
        let (mut headers, mut lost_batches) = (Vec::new(), Vec::new());
        if let Some(lost) = remedies.lost.clone() {
            let saved = saved_rows(&observer.record(&self.world.setup))?;
            let books = &self.world.setup.books;
            for batch in lost {
                let id = remedies.anchored_ids.get(&batch);
                let header = observer.headers.get(&batch);
                // The anchor has all that it takes to make the header again.
                headers.extend(header.filter(|_| id.is_none()).map(|(signed, _)| *signed));
                let rows = match header {
                    Some(_) => books::encode(books, &saved[batch as usize - 1]),
                    None => {
                        // The record has no answer either for the files that this one replaced.
                        let spooled = id.and_then(|id| Some(self.world.spooled.lock().get(id)?.1));
                        let unanswered = match spooled {
                            Some(place) => Some(&observer.submits[place]),
                            None => id.and_then(|id| observer.unanswered_submit(*id)),
                        };
                        books::encode(
                            books,
                            &unanswered.context("it wants too many rows")?.rows.batch(books),
                        )
                    }
                };
                lost_batches.push(rows);
            }
        }
        let last_saved_id = remedies.gives_last_saved_id.then_some(BatchId(observer.last_ids().0));
        let mut sent = observer.headers.values().map(|(signed, _)| signed.header);
        let last_saved = sent.rfind(|header| Some(header.id) == last_saved_id);
        Ok(Restoring {
            backup,
            segments_by,
            absent: remedies.absent.iter().cloned().chain(stopped).collect(),
            headers,
            lost_batches,
            accepts_damaged_log: remedies.accepts_damaged_log,
            accepts_gap: false,
            last_saved_id,
            last_saved_root: last_saved.map(|header| header.post_root),
            patience: PATIENCE,
        })
    }

    /// A store that has lost nothing needs none. A stopped node's folder serves as one too.
    fn backup_to_name(&mut self) -> Option<Location> {
        if now() < self.world.shape.storm && self.random.random_bool(0.2) {
            return Some(Location::Folder(self.nodes(Role::Ledger)[0].folder()));
        }
        let is_wanted = self.world.store.has_lost_history() || self.random.random_bool(0.3);
        let is_there = self.notebook().backed_up.is_some();
        (is_wanted && is_there).then(|| self.backup_place())
    }

    /// The runbook's table of refusals. An override is given only where a fault has made it needed.
    async fn heed(&mut self, refusal: &str, remedies: &mut Remedies) -> Result<()> {
        let word_after =
            |words: &str| refusal.split_once(words)?.1.split([' ', ';', '.', '`']).next();
        let number_after = |words| word_after(words)?.trim_end_matches(',').parse::<u64>().ok();
        // A new disk whose copying was cut short looks damaged too.
        let mut harmed = self.world.observer.lock().harmed.clone();
        harmed.extend(self.notebook().newcomers.clone());
        let damaged = self.nodes(Role::Ledger).into_iter();
        let mut damaged =
            damaged.filter(|it| harmed.contains(&it.name) && refusal.contains(&it.name));

        if refusal.contains("--last-saved-id") {
            remedies.gives_last_saved_id = true;
        } else if let Some(slot) = number_after("--lost --lacks ") {
            if self.notebook().harms_to_anchor > 0 {
                self.give_up_anchor(OldAnchor::Lacking(slot)).await?;
            }
        } else if refusal.contains("--accept-damaged-log") {
            remedies.accepts_damaged_log |= damaged.next().is_some();
        } else if let Some(name) = word_after("if neither is, that of ") {
            let outvoted = self.nodes(Role::Ledger).into_iter().find(|node| node.name == name);
            outvoted.map_or(Ok(()), |node| fs::remove_dir_all(node.data()))?;
        } else if refusal.contains("cannot read what is left of") {
            damaged.try_for_each(|node| fs::remove_dir_all(node.data()))?;
        } else if refusal.contains("--absent") {
            let empty = word_after("an empty disk on ").into_iter().flat_map(|it| it.split(','));
            for name in empty {
                let has_cosigned = self.world.observer.lock().cosigners.contains_key(name);
                self.require(Rule::WrongRestore, !has_cosigned || harmed.contains(name), || {
                    format!("{name} has cosigned and kept its disk, but is called empty")
                });
                remedies.absent.insert(name.to_owned());
            }
            let refilled = word_after("has yet to be level with the ledger, on ").into_iter();
            let refilled = refilled.flat_map(|it| it.split(','));
            let refilled = refilled.filter(|name| self.world.observer.lock().may_be_refilled(name));
            remedies.absent.extend(refilled.map(str::to_owned));
            // A revoked auditor still counts for the batches between the backup and its end.
            // And with no relay, no auditor can be heard.
            let has_no_relay = self.nodes(Role::Relay).is_empty();
            let mute = self.cluster.trust()?.auditors.into_iter();
            let mute = mute.filter(|it| it.last_batch.is_some() || has_no_relay).map(|it| it.name);
            for name in mute.filter(|name| refusal.contains(name)) {
                let part = format!("{name}-part-");
                let parts = refusal.split([' ', ',', ';', '.']).filter(|it| it.starts_with(&part));
                remedies.absent.extend(parts.map(str::to_owned).chain([name]));
            }
            if now() > self.world.shape.storm + 3 * CALM {
                let followers = harmed.iter().filter(|name| !name.starts_with("ledger"));
                remedies.absent.extend(followers.filter(|name| refusal.contains(*name)).cloned());
            }
        } else if let Some(first) = number_after("no relay gives the delta of batch ") {
            let last = number_after("knows of batch ").context("it names no last batch")?;
            let at_hand = self.last_relayed().await?.max(self.last_stored());
            remedies.lost = (first > at_hand).then_some(first..=last);
            let anchor = self.cluster.anchor()?;
            let saved = anchor.saved_after(BatchNumber(first - 1), &anchor.last(0).await?).await?;
            remedies.anchored_ids = saved.iter().map(|it| (it.batch.0, it.id.0)).collect();
        } else if refusal.contains("these are not the rows") {
            // A later batch has come to light since.
            remedies.lost = None;
        }
        Ok(())
    }

    fn last_stored(&self) -> u64 {
        if self.world.store.has_lost_history() { 0 } else { self.world.chronicle().told_stored }
    }

    /// A relay that has dropped nothing gives what the store lacks. The exchange must have the rows
    /// only of the batches after this.
    async fn last_relayed(&self) -> Result<u64> {
        let has_new_disk = self.notebook().newcomers.iter().any(|name| name.starts_with("relay"));
        if self.world.shape.archive_bytes < AMPLE_BYTES
            || has_new_disk
            || self.was_harmed(Role::Relay)
        {
            return Ok(0);
        }
        let mut relays = status(&self.cluster.transport()?).await.nodes;
        relays.retain(|node| node.role == Role::Relay);
        if relays.iter().any(|relay| relay.state == State::Down) {
            return Ok(u64::MAX);
        }
        Ok(relays.iter().filter_map(|relay| relay.batch).min().map_or(0, u64::from))
    }

    fn check_restored(&self, newest: u64, remedies: &Remedies) {
        let mut observer = self.world.observer.lock();
        let is_lost =
            |answer: &Answer| matches!(*answer, Answer::Saved { batch, .. } if batch > newest);
        let loses_saved =
            observer.submits.iter().flat_map(|submit| observer.answers(submit)).any(is_lost);
        // `--absent` gives up only what the nodes that it names hold.
        let voucher =
            observer.vouchers(newest + 1).find(|it| !remedies.absent.contains(*it)).cloned();
        let loses_anchored = observer.anchor_lost_at.is_none() && observer.head() > newest;
        observer.forget_after(newest, self.world.shape.window);
        drop(observer);
        self.require(Rule::WrongRestore, !loses_saved, || {
            format!("a restore to batch {newest} lost a saved one")
        });
        self.require(Rule::WrongRestore, !loses_anchored, || {
            format!("a restore to batch {newest} lost one that was anchored and signed")
        });
        self.require(Rule::WrongRestore, voucher.is_none(), || {
            format!("a restore to batch {newest} lost one that {voucher:?} has cosigned")
        });
    }
}
