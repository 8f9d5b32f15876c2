//! From data folders to a store with a policy. It can be killed anywhere, and called again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rootbook_admin::store::if_founded;
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, Encoded, Keyring, SignedHeader, Slicing};
use rootbook_store::{Command, Document, Kept, Level, Name, Policy, Promised, Run};

use crate::listing::{self, small_block, stretches};
use crate::losses::{Accepts, Loss, Lost};
use crate::lost_pins::note_lost_pins;
use crate::notes::Notes;
use crate::old_pins::{FOR_EVER_MS, ends_ms, withdrawals};
use crate::pieces::Piece;
use crate::read_back::{harmed_outside_blocks, sound_ones};
use crate::runs::SEND_ALL_FIRST;
use crate::source::Source;
use crate::work::{Filling, KnownBy, Whose, Work};
use crate::{chain, staging};

pub struct Filled {
    pub kept: Kept,
    /// The newest run has every batch up to this.
    pub newest: BatchNumber,
    /// A line for each thing that it went on without.
    pub losses: Vec<String>,
    pub deltas_sent: usize,
}

/// The disks were read, and no batch can be rebuilt from them.
#[derive(Debug)]
pub(super) struct NoBatch;

impl fmt::Display for NoBatch {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("no disk has a batch of this ledger")
    }
}

impl Filling {
    /// Founds the store's history, or gives one that is founded what it lacks.
    pub async fn fill(&self, sources: Vec<Source>) -> Result<Filled> {
        self.fill_past(sources, None, KnownBy::Reading).await
    }

    /// The same, for a store whose newest run may have a hole anywhere after `sound`.
    pub(super) async fn fill_past(
        &self,
        sources: Vec<Source>,
        sound: Option<BatchNumber>,
        known_by: KnownBy,
    ) -> Result<Filled> {
        let objects = self.history.objects();
        let work = self.begin(sources, Notes::gather(&**objects).await?, sound, known_by).await?;
        let work = work.context(NoBatch)?;
        if known_by == KnownBy::Reading {
            // Packing a block again reads it.
            work.packed.lock().clear();
        }
        let deltas_before = work.deltas.lock().len();
        work.send().await?;
        let deltas_sent = work.deltas.lock().len() - deltas_before;
        reached!("upgrade: the deltas are sent");
        let staged = staging::staged_pieces(objects).await?;
        work.pieces.lock().extend(staged);
        let filled = if work.is_founded { work.extend().await? } else { work.found().await? };
        reached!("upgrade: the history is founded");
        // Before the notes go, since a restore may come next and replace those disks.
        let kept = work.keep_promises(filled.kept).await?;
        // A disk that comes late may have missed these.
        let orders = withdrawals(&work.notes.lock().orders);
        let lasting = Notes { orders, ..Notes::default() };
        let lasting = match lasting.orders.is_empty() {
            true => None,
            false => Some(lasting.leave_in(&**objects).await?),
        };
        staging::tidy(objects, lasting).await.map(|()| Filled { kept, deltas_sent, ..filled })
    }

    /// Sends what a later [`Self::fill`] needs of these disks, on whichever machine that runs.
    /// `stopped` names those whose nodes will add nothing.
    pub(super) async fn hand_over(&self, sources: Vec<Source>, stopped: &[String]) -> Result<()> {
        let mut notes = Notes::default();
        let known_by = if stopped.is_empty() { KnownBy::Name } else { KnownBy::Reading };
        if let Some(work) = self.begin(sources, Notes::default(), None, known_by).await? {
            work.send().await?;
            work.stage().await?;
            notes = work.notes.lock().clone();
        }
        if stopped.is_empty() {
            // A running node's files come and go.
            notes.losses.clear();
        }
        // No other disk can make up for these, and a note of them would outlast their mending.
        let own = notes.losses.extract_if(.., |loss| loss.of == Lost::Other);
        self.accepts.judge(own.collect())?;
        notes.stopped.extend(stopped.iter().cloned());
        notes.leave_in(&**self.history.objects()).await.map(drop)
    }

    /// Does as much of [`Self::fill`] as can be done while the nodes run.
    pub(super) async fn work_ahead(&self, sources: Vec<Source>) -> Result<()> {
        let objects = self.history.objects();
        let notes = Notes::gather(&**objects).await?;
        let Some(work) = self.begin(sources, notes, None, KnownBy::Name).await? else {
            return Ok(());
        };
        work.send().await?;
        let staged = staging::staged_pieces(objects).await?;
        work.pieces.lock().extend(staged);
        work.snapshot_pins().await
    }

    /// `None` if nothing shows how the ledger is sliced, as when every disk is empty.
    pub(super) async fn begin(
        &self,
        sources: Vec<Source>,
        mut notes: Notes,
        sound: Option<BatchNumber>,
        known_by: KnownBy,
    ) -> Result<Option<Arc<Work>>> {
        let founded = if_founded(&self.history).await?;
        let known = founded.as_ref().map(|kept| kept.store.slicing()).or(notes.slicing);
        notes.slicing = known.or_else(|| sources.iter().find_map(Source::slicing));
        let Some(slicing) = notes.slicing else { return Ok(None) };
        let mut pieces = Vec::new();
        for source in &sources {
            pieces.extend(notes.take_in(source, slicing));
        }

        let objects = self.history.objects();
        let is_founded = founded.is_some();
        let kept = founded.unwrap_or_else(|| Kept {
            store: Arc::new(self.history.unfounded(slicing)),
            policy: Arc::new(Policy::new(vec![Run::new(BatchNumber(1 << 62), None)], 0)),
            edition: 0,
        });
        let mut settled = BatchNumber::GENESIS;
        let mut end = notes.newest;
        if is_founded {
            settled = kept.last_packed().await?.min(sound.unwrap_or(BatchNumber::MAX));
            end = end.max(kept.last_batch().await?);
        }
        let unsettled = settled + 1..=end;
        let mut deltas = listing::batches(objects, Name::Batch, unsettled.clone()).await?;
        let packed = listing::batches(objects, small_block, unsettled).await?;
        if is_founded {
            deltas = sound_ones(&kept, &deltas).await?;
        } else {
            for (batch, harm) in harmed_outside_blocks(&kept, &deltas, &packed).await? {
                deltas.remove(&batch);
                notes.losses.insert(Loss::certain(Lost::Delta(batch), harm.to_string()));
            }
        }
        let work = Work {
            filling: self.clone(),
            sources,
            is_founded,
            known_by,
            settled,
            keyring: Mutex::new(self.keyring(&kept).await?),
            notes: Mutex::new(notes),
            pieces: Mutex::new(pieces),
            deltas: Mutex::new(deltas),
            harmed: Mutex::default(),
            packed: Mutex::new(packed),
            snapshots: Mutex::default(),
            asset_counts: Default::default(),
            kept,
        };
        if known_by == KnownBy::Reading || sound.is_some() {
            work.read_back_deltas().await?;
        }
        Ok(Some(Arc::new(work)))
    }

    /// The trust file's, after the changes of key that an earlier run has stored.
    async fn keyring(&self, kept: &Kept) -> Result<Keyring> {
        let mut handovers = Vec::new();
        for bytes in kept.store.documents(Document::Headers, None).await? {
            let headers = SignedHeader::decode_joined(&bytes)?.into_iter();
            handovers.extend(headers.filter(|signed| signed.header.hands_over()));
        }
        handovers.sort_by_key(|signed| signed.header.batch);
        let mut keyring = self.trust.keyring();
        chain::vet(&mut keyring, &handovers);
        Ok(keyring)
    }
}

impl Notes {
    /// Gives the disk's pieces.
    fn take_in(&mut self, source: &Source, slicing: Slicing) -> Vec<Piece> {
        self.newest = self.newest.max(source.newest());
        self.orders.extend(&source.pins.orders);
        self.promised.extend(source.promised().as_ref().map(Promised::to_text));
        self.losses.extend(source.pins.losses.iter().cloned());
        if source.will_be_cleared {
            self.pinned.extend(source.pins.slices.iter().map(|&(batch, _)| batch));
        }
        let found = source.pinned_pieces().chain(source.segment_pieces(slicing));
        let pieces = found.filter_map(|it| it.map_err(|loss| self.losses.insert(loss)).ok());
        let pieces = Vec::from_iter(pieces);
        self.newest = pieces.iter().map(|piece| piece.batch).fold(self.newest, BatchNumber::max);
        pieces
    }
}

impl Work {
    async fn keep_promises(&self, kept: Kept) -> Result<Kept> {
        let texts = self.notes.lock().promised.clone();
        let promised = Vec::from_iter(texts.iter().filter_map(|text| Promised::from_text(text)));
        if promised.is_empty() {
            return Ok(kept);
        }
        let history = &self.filling.history;
        note_lost_pins(history, history.uphold(&promised).await?).await?;
        Ok(history.current().await?)
    }

    async fn found(self: &Arc<Self>) -> Result<Filled> {
        self.snapshot_pins().await?;
        let mut runs = self.runs_from(BatchNumber::GENESIS).await?;
        let newest = self.require_newest_in(runs.last().and_then(|run| run.last))?;
        runs.last_mut().context(NoBatch)?.last = None;
        self.pack_runs(&runs, newest).await?;

        let is_bare =
            |&batch: &BatchNumber| runs.iter().all(|it| it.span_of(Level::Small, batch).is_none());
        // A follower whose segments are still at genesis needs that table to open them.
        let genesis = self.notes.lock().front(BatchNumber::GENESIS).filter(|_| runs[0].base > 0);
        if let Some(genesis) = &genesis {
            self.kept.store.put_batch(genesis, &[], None).await?;
        }
        let genesis = genesis.iter().map(|genesis| genesis.batch());
        let bare = stretches(genesis.chain(self.deltas.lock().iter().copied().filter(is_bare)));
        let keep_ms = self.notes.lock().keep_ms.max(Policy::DEFAULT_KEEP_MS);
        let mut policy = Policy::new(runs, keep_ms).with_bare_deltas(bare);
        let now_ms = self.now_ms(newest).await?;
        for hold in self.holds(&policy, now_ms) {
            policy.apply(&hold)?;
        }
        let losses = self.judge_losses(&policy, now_ms).await?;
        reached!("upgrade: all but the policy is written");
        let kept = self.filling.history.found(self.kept.store.slicing(), policy).await?;
        Ok(Filled { kept, newest, losses, deltas_sent: 0 })
    }

    async fn extend(self: &Arc<Self>) -> Result<Filled> {
        if self.known_by == KnownBy::Reading {
            self.read_back_layers().await?;
        }
        let mut newest = self.settled;
        while self.deltas.lock().contains(&(newest + 1)) {
            newest += 1;
        }
        let mut commands = Vec::new();
        for run in self.runs_from(newest + 1).await? {
            // No disk that comes after this one could fill it.
            let text = format!(
                "the store ends at batch {newest}, and these disks go on only from {}. {SEND_ALL_FIRST}",
                run.base
            );
            self.lose([Loss::certain(Lost::Other, text)]);
            commands.push(Command::NewRun { last: newest, base: run.base });
            newest = run.last.unwrap_or(run.base);
        }
        self.require_newest_in(Some(newest))?;
        if commands.is_empty() && self.known_by == KnownBy::Reading {
            commands.extend(self.new_footing(newest).await?);
        }
        let mut policy = Policy::clone(&self.kept.policy);
        commands.iter().try_for_each(|command| policy.apply(command))?;
        let now_ms = self.now_ms(newest).await?;
        let mut losses = self.judge_losses(&policy, now_ms).await?;
        let mut wishes = self.holds(&policy, now_ms);
        let ms = self.notes.lock().keep_ms;
        wishes.extend((ms > policy.keep_ms()).then_some(Command::Keep { ms }));
        let (is_retention_set, unpinned) = match wishes.is_empty() {
            true => Default::default(),
            false => self.filling.history.overruled(self.kept.edition).await?,
        };
        // An old disk overrides nothing that the operator has said since.
        for wish in wishes {
            match wish {
                Command::Keep { .. } if is_retention_set => {
                    losses
                        .push("an old disk's longer retention, since another has been set".into());
                }
                Command::Hold { batch, .. } if unpinned.contains(&batch) => {
                    losses
                        .push(format!("an old disk's pin of batch {batch}, which has ended since"));
                }
                _ => commands.push(wish),
            }
        }

        for command in commands {
            self.filling.history.change(&command).await??;
        }
        let history = &self.filling.history;
        let before = history.current().await?.policy;
        let kept = history.release_lost_holds().await?;
        let ended = before.holds_cut_short_by(&kept.policy);
        let lost = ended.filter(|&(batch, _)| kept.policy.run_of(batch).is_none()).collect();
        note_lost_pins(history, lost).await?;
        Ok(Filled { kept, newest, losses, deltas_sent: 0 })
    }

    /// If the snapshot that all later batches rest on is damaged, this writes it again, or else
    /// writes a later one and gives the command that starts a run there. No delta is given up.
    async fn new_footing(self: &Arc<Self>, newest: BatchNumber) -> Result<Option<Command>> {
        if self.filling.accepts == Accepts::Nothing {
            return Ok(None);
        }
        let footing = self.kept.policy.footing();
        let listed = listing::batches(self.objects(), Name::Batch, footing + 1..=newest).await?;
        self.deltas.lock().extend(listed);
        let base = self.earliest_base(&(footing..=newest)).await?;
        Ok(base.filter(|&base| base > footing).map(|base| Command::NewRun { last: base - 1, base }))
    }

    /// `reached` is where the last run ends.
    fn require_newest_in(&self, reached: Option<BatchNumber>) -> Result<BatchNumber> {
        // Later objects are those of a running ledger, which writes them in any order.
        let end = self.notes.lock().newest;
        let newest = self.deltas.lock().range(..=end).next_back().copied().unwrap_or_default();
        let causes = Accepts::Anything.judge(self.notes.lock().losses.iter().cloned().collect())?;
        ensure!(
            reached >= Some(newest) || self.filling.whose == Whose::Auditors,
            "no pin or segments on these disks lead to batch {newest}, which is their newest. Bring the disk of another ledger node or proof server, or a backup{}",
            String::from_iter(causes.iter().take(10).map(|cause| format!("\n  {cause}")))
        );
        Ok(reached.unwrap_or(newest))
    }

    /// A pin has ended only once both this machine's clock and the ledger's have passed its end.
    async fn now_ms(&self, newest: BatchNumber) -> Result<u64> {
        let dated = self.kept.claimed_headers(newest).await?.pop().map(|it| it.header.time_ms);
        Ok(self.filling.now_ms.min(dated.unwrap_or(u64::MAX)))
    }

    /// For each pin that has not ended, and has no hold as long yet.
    fn holds(&self, policy: &Policy, now_ms: u64) -> Vec<Command> {
        let held = BTreeMap::from_iter(policy.hold_dates());
        let mut ends = ends_ms(&self.notes.lock().orders);
        ends.retain(|&batch, &mut end_ms| {
            end_ms > now_ms
                && policy.run_of(batch).is_some()
                && held.get(&batch) < Some(&end_ms.min(FOR_EVER_MS))
        });
        let hold = |(batch, end_ms): (BatchNumber, u64)| Command::Hold {
            batch,
            term: (end_ms < FOR_EVER_MS)
                .then(|| rootbook_store::Term { for_ms: end_ms - now_ms, until_ms: end_ms }),
        };
        ends.into_iter().map(hold).collect()
    }

    /// Fails unless all that `policy` leaves lost is accepted.
    async fn judge_losses(&self, policy: &Policy, now_ms: u64) -> Result<Vec<String>> {
        let notes = self.notes.lock().clone();
        let ends = ends_ms(&notes.orders);
        let is_missed = |batch| {
            policy.run_of(batch).is_none() && ends.get(&batch).is_none_or(|&ms| ms > now_ms)
        };
        let has_delta =
            |batch| policy.has_delta(batch) || (batch == 0 && policy.run_of(batch).is_some());
        let mut losses = Vec::new();
        let mut headers = (None, Vec::new());
        for loss in notes.losses {
            let stands = match loss.of {
                Lost::Delta(batch) if self.harmed.lock().contains(&batch) => true,
                Lost::Delta(batch) if batch <= self.settled => !has_delta(batch),
                Lost::Delta(batch) => !self.deltas.lock().contains(&batch),
                Lost::Header(batch) => {
                    let group = Some(batch.round_down(Name::HEADER_BATCHES));
                    if headers.0 != group {
                        headers = (group, self.kept.claimed_headers(batch).await?);
                    }
                    headers.1.iter().all(|signed| signed.header.batch != batch)
                }
                Lost::Pin(batch) => is_missed(batch) && notes.pinned.contains(&batch),
                Lost::Base => self.deltas.lock().iter().any(|&it| policy.run_of(it).is_none()),
                Lost::Other => true,
            };
            losses.extend(stands.then_some(loss));
        }
        for &batch in notes.pinned.iter().filter(|&&batch| is_missed(batch)) {
            let why = if self.is_founded { "was left out" } else { "is whole on no set of disks" };
            losses.push(Loss::certain(Lost::Other, format!("the pin of batch {batch} {why}")));
        }
        for source in self.sources.iter().filter(|it| it.will_be_cleared && self.is_founded) {
            let unkept =
                BTreeSet::from_iter(source.batches().filter(|&it| it > 0 && !has_delta(it)));
            for (first, last) in
                stretches(unkept.into_iter()).into_iter().map(RangeInclusive::into_inner)
            {
                let text =
                    format!("{}: the store does not keep batches {first} to {last}", source.name);
                losses.push(Loss::certain(Lost::Other, text));
            }
        }
        let mut lines = self.filling.accepts.judge(losses)?;
        let unwritten = ends.keys().filter(|&&it| is_missed(it) && !notes.pinned.contains(&it));
        lines.extend(
            unwritten.map(|it| format!("batch {it} was to be pinned, but cannot be rebuilt")),
        );
        Ok(lines)
    }
}
