//! Sees all that clients send and get back, every fault, and every signed header that crosses the
//! network. The run steers by it, and at the end it writes the record for the checker.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_checker::Rule;
use rootbook_checker::record::{
    self, Answer, Ask, Event, FailedChore, Fault, Hex, NEVER, Question, Record, Reply, Rows,
    SeenCosignature, SeenHeader, Setup, Span, Start, Status, Submit, Time,
};
use rootbook_client::submit::Outcome;
use rootbook_protocol::{
    Cosignature, Encoded, Header, HeaderHash, PublicKey, Reader, SignedHeader,
};
use rootbook_rpc::State;
use rootbook_workload::Batch;

use crate::clock::{EPOCH_MS, now};

const DOWN: &str = "down";
/// A node that halts on a header needs this long to tell the others.
pub const WARNING: Duration = Duration::from_millis(600);

pub type SharedObserver = Arc<Mutex<Observer>>;

#[derive(Default)]
pub struct Observer {
    pub ledger_keys: Vec<PublicKey>,
    /// Each batch's header, and when it was first sent.
    pub headers: BTreeMap<u64, (SignedHeader, Duration)>,
    /// The first header that was not its batch's only one. The run ends with it.
    pub second_header: Option<SignedHeader>,
    /// The first cosignature for each header, and when it was sent.
    pub cosigned: BTreeMap<HeaderHash, (Cosignature, Duration)>,
    /// The batches that each auditor was heard to cosign.
    pub cosigned_by: BTreeMap<PublicKey, BTreeSet<u64>>,
    /// The newest batch that each auditor has cosigned since its disk was last put back.
    pub cosigners: BTreeMap<String, u64>,
    /// The same, on a disk that has not been emptied or damaged since either.
    vouched: BTreeMap<String, u64>,
    /// Those that have cosigned the second header, though they had vouched for the first.
    pub turncoats: BTreeSet<String>,
    /// The newest batch whose header each running process has sent.
    pub shown: BTreeMap<String, u64>,
    /// Every process that has ever sent one.
    pub has_shown: BTreeSet<String>,
    /// A follower that had sent one has lost its disk, been removed, or been named as absent.
    pub has_lost_a_witness: bool,
    /// Until when each process was down, or hard to reach.
    pub disturbed: BTreeMap<String, Duration>,
    /// When each ledger node's disk was first seen to hold a contradiction.
    pub contradicted: BTreeMap<String, Duration>,
    /// When each node's disk was last replaced, if it was ready on the one before. It is
    /// forgotten at the next fault once the node has had time to speak from the new disk.
    pub replaced_when_ready: BTreeMap<String, Duration>,
    /// Ledger nodes that may have forgotten a promise, and from when they may be found to have
    /// made up for it. Every promise holds while these are a minority.
    pub forgetful: BTreeMap<String, Duration>,
    /// Likewise, workers that may lack their slices. They have promised nothing.
    lacking_slices: BTreeMap<String, Duration>,
    /// Nodes whose disk was ever emptied.
    pub wiped: BTreeSet<String>,
    /// Those, and nodes whose disk was ever rolled back.
    pub replaced: BTreeSet<String>,
    /// Followers that were once [level with the ledger](crate::levels).
    pub been_level: BTreeSet<String>,
    /// Until when a node ran on a `node.toml` that was put back, perhaps to name an earlier anchor.
    pub misconfigured: BTreeMap<String, Duration>,
    pub losses: Vec<Loss>,
    /// When the anchor first went back, or was given up.
    pub anchor_lost_at: Option<Duration>,
    /// Headers that have yet to be looked for in the anchor.
    pub newly_signed: Vec<Header>,
    pub went_on_without_absentees: bool,
    pub has_a_clock_jumped: bool,
    /// Nodes that a fault may have robbed of something that they had stored.
    pub harmed: BTreeSet<String>,
    /// Every fault and chore, with the nodes that users then need not get an answer from.
    faults: Vec<Fault>,
    /// A ledger that had lost most disks has published a batch since the faults ended, or was restored.
    pub has_gone_on: bool,
    /// Machines that are on, with nothing listening. Any other whose process is down is silent.
    pub vacant: BTreeSet<String>,
    /// Nodes that somebody is about to show the newest header.
    pub to_show: Vec<String>,
    /// Each one's `call` is its place here.
    pub submits: Vec<Submit>,
    pub questions: Vec<Question>,
    pub limits: Vec<record::Limit>,
    pub approvals: Vec<record::Approval>,
    pub asks: Vec<Ask>,
    statuses: Vec<Status>,
    /// When each restore ended, and at which batch.
    restores: Vec<(Time, u64)>,
    /// The rest of the record.
    pub events: Vec<Event>,
    /// What each node last said of itself, and when it was asked.
    pub states: BTreeMap<String, (State, Duration)>,
    pub leader: Option<String>,
    /// How often any process has passed each named point.
    pub passes: BTreeMap<String, u64>,
    /// A promise has been broken, so there is no need to run on.
    pub has_failed: bool,
    /// Of every byte sent, and its time. Two runs of one seed must agree on it.
    pub fingerprint: DefaultHasher,
}

/// Most ledger nodes have old, empty or damaged disks at once. That voids most promises, if the
/// anchor is lost too.
pub struct Loss {
    pub at: Duration,
    pub restarted_at: Duration,
    /// No disk has gone back to before the ledger knew that it had followers.
    pub was_followed: bool,
    /// The same for a full set of cosigners.
    pub was_audited: bool,
}

pub fn micros(time: Duration) -> Time {
    time.as_micros() as Time
}

pub fn since(began: Duration) -> Span {
    Span { began: micros(began), ended: micros(now()) }
}

pub fn answer_of(outcome: &Outcome) -> Answer {
    match outcome {
        Outcome::Saved { batch, root } => Answer::Saved { batch: *batch, root: Hex(root.0.into()) },
        Outcome::Rejected(reason) => {
            let reason = serde_json::to_value(reason).and_then(serde_json::from_value);
            Answer::Rejected(reason.expect("every reason has a code"))
        }
        Outcome::Unknown { .. } => Answer::Unknown,
    }
}

impl Observer {
    /// Notes a batch that is opened now, by a sender that knows of batch `knew`. Gives its place.
    pub fn open(&mut self, id: u64, after: Option<u64>, batch: Batch, knew: u64) -> usize {
        let (place, now) = (self.submits.len(), micros(now()));
        let submit = Submit::new(place as u64, id, after, Rows::Listed(batch), now);
        // No time passes between two steps of one task, so a question at this moment comes after it.
        self.submits.push(Submit { knew, under_way_at: now.saturating_sub(1), ..submit });
        place
    }

    /// The exchange's clock is right. Only another that has jumped may hold a batch's time back.
    pub fn close(&mut self, place: usize) {
        let submit = &mut self.submits[place];
        submit.closed_at = Some(micros(now()));
        submit.latest_ms = EPOCH_MS + now().as_millis() as u64;
        submit.earliest_ms = if self.has_a_clock_jumped { 0 } else { submit.latest_ms };
    }

    pub fn note_clock_jump(&mut self) {
        self.has_a_clock_jumped = true;
        let undated = self.submits.iter_mut().filter(|submit| !submit.answer.is_saved());
        undated.for_each(|submit| submit.earliest_ms = 0);
    }

    /// Notes a whole batch that is handed over now. Gives its place.
    pub fn submit(&mut self, id: u64, after: Option<u64>, batch: Batch, knew: u64) -> usize {
        let place = self.open(id, after, batch, knew);
        self.close(place);
        place
    }

    pub fn answer(&mut self, place: usize, outcome: &Outcome) {
        let submit = &mut self.submits[place];
        (submit.span.ended, submit.answer) = (micros(now()), answer_of(outcome));
        tracing::info!("submit {place}, id {} after {:?}: {outcome:?}", submit.id, submit.after);
    }

    /// Notes that `outcome` is called for the submit at `place`. Gives the question's place.
    pub fn ask(&mut self, place: usize) -> usize {
        self.questions.push(Question {
            call: u64::MAX - self.questions.len() as u64,
            id: self.submits[place].id,
            about: Some(place as u64),
            span: Span { began: micros(now()), ended: NEVER },
            answer: Answer::Unknown,
        });
        self.questions.len() - 1
    }

    pub fn answer_question(&mut self, place: usize, outcome: &Outcome) {
        let question = &mut self.questions[place];
        (question.span.ended, question.answer) = (micros(now()), answer_of(outcome));
        tracing::info!("outcome of id {}: {outcome:?}", question.id);
    }

    /// What `submit` said, and what `outcome` said when asked about it.
    pub fn answers<'a>(&'a self, submit: &'a Submit) -> impl Iterator<Item = &'a Answer> {
        let questions = self.questions.iter().filter(|it| it.about == Some(submit.call));
        questions.map(|question| &question.answer).chain([&submit.answer])
    }

    pub fn is_saved(&self, submit: &Submit) -> bool {
        self.answers(submit).any(Answer::is_saved)
    }

    /// The place of a submit that was closed, and whose outcome nobody knows.
    pub fn unsettled(&self) -> Option<usize> {
        self.submits.iter().position(|submit| self.is_unsettled(submit))
    }

    pub fn unanswered_submit(&self, id: u64) -> Option<&Submit> {
        self.submits.iter().find(|submit| submit.id == id && self.is_unsettled(submit))
    }

    fn is_unsettled(&self, submit: &Submit) -> bool {
        submit.closed_at.is_some() && self.answers(submit).all(|it| *it == Answer::Unknown)
    }

    /// The last that is known to be saved, and the last that was used.
    pub fn last_ids(&self) -> (u64, u64) {
        let saved = self.submits.iter().filter(|submit| self.is_saved(submit));
        let used = self.submits.iter().map(|submit| submit.id).max();
        (saved.map(|submit| submit.id).max().unwrap_or(0), used.unwrap_or(0))
    }

    pub fn fail(&mut self, rule: Rule, detail: String) {
        self.events.push(Event::FailedChore(FailedChore { rule, at: micros(now()), detail }));
        self.has_failed = true;
    }

    /// One that was asked for before a restore may hold answers of the lost ledger.
    pub fn add_status(&mut self, mut status: Status) {
        for &(at, newest) in &self.restores {
            if status.span.began < at {
                forget_roots_after(&mut status, newest);
            }
        }
        self.statuses.push(status);
    }

    /// After a restore to batch `newest`. Later headers were held only by disks that are lost, and
    /// any node that does hold one will halt when it sees the next.
    pub fn forget_after(&mut self, newest: u64, window: u64) {
        let lost = self.headers.split_off(&(newest + 1));
        let lost_head_at =
            |at: Time| lost.iter().rfind(|(_, it)| micros(it.1) <= at).map(|it| *it.0);
        self.vouched.values_mut().for_each(|batch| *batch = newest.min(*batch));
        self.cosigned_by.values_mut().for_each(|batches| batches.retain(|&it| it <= newest));
        self.cosigned.retain(|_, (cosignature, _)| cosignature.batch <= newest);
        self.statuses.iter_mut().for_each(|status| forget_roots_after(status, newest));
        self.restores.push((micros(now()), newest));
        // One from the store forgets approvals, and one from survivors does not.
        let span = Span { began: micros(now()), ended: NEVER };
        let ids = BTreeSet::from_iter(self.approvals.iter().map(|it| it.id));
        self.approvals.extend(ids.into_iter().map(|id| record::Approval { span, id, rows: None }));
        self.asks.retain(|ask| match ask.reply {
            // A refusal that was right for a header that is now forgotten would look wrong.
            Reply::Refused(410, _) => {
                let head = lost_head_at(ask.span.ended);
                ask.batch.zip(head).is_none_or(|(batch, head)| batch + window > head)
            }
            _ => ask.reply.position().is_none_or(|position| position.batch <= newest),
        });
    }

    /// All of the record so far, but for the asks.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let headers = self.headers.values().map(|(signed, at)| {
            let (node, signed) = ("the network".into(), Hex(signed.encode()));
            Event::Header(SeenHeader { node, at: micros(*at), signed })
        });
        let cosignatures = self.cosigned.values().map(|(signed, at)| {
            Event::Cosignature(SeenCosignature { at: micros(*at), signed: Hex(signed.encode()) })
        });
        (self.events.iter().cloned().chain(headers).chain(cosignatures))
            .chain(self.submits.iter().cloned().map(Event::Submit))
            .chain(self.questions.iter().cloned().map(Event::Question))
            .chain(self.limits.iter().cloned().map(Event::Limit))
            .chain(self.approvals.iter().cloned().map(Event::Approval))
            .chain(self.statuses.iter().cloned().map(Event::Status))
            .chain(self.faults.iter().cloned().map(Event::Fault))
            .chain(self.losses.iter().map(|loss| Event::DiskLoss(micros(loss.at))))
            .chain(self.anchor_lost_at.map(|at| Event::AnchorLoss(micros(at))))
    }

    pub fn record(&self, setup: &Setup) -> Record {
        let mut record = Record::new(setup.clone());
        self.events().for_each(|event| record.add(event));
        record
    }

    /// Leaves the record where `rootbook torture --check` can read it.
    pub fn write(&self, setup: &Setup, folder: &Path) -> anyhow::Result<()> {
        fs::create_dir_all(folder)?;
        let (mut events, mut asks) = (Vec::new(), Vec::new());
        for event in [Event::Setup(setup.clone())].into_iter().chain(self.events()) {
            record::write_event(&mut events, &event)?;
        }
        self.asks.iter().try_for_each(|ask| record::write_ask(&mut asks, ask))?;
        fs::write(folder.join(record::EVENTS), events)?;
        Ok(fs::write(record::asks_file(folder, 0), asks)?)
    }

    /// It begins now. `kind` is what `rootbook torture` calls it, if a rule goes by that.
    pub fn note_fault(&mut self, kind: &str, nodes: &[&str], until: Duration) {
        let nodes = nodes.iter().map(|&node| node.to_owned()).collect();
        let span = Span { began: micros(now()), ended: micros(until) };
        self.faults.push(Fault { kind: kind.into(), nodes, span });
    }

    /// Until its next start.
    pub fn note_down(&mut self, name: &str) {
        self.note_fault(DOWN, &[name], Duration::from_micros(NEVER));
    }

    pub fn note_start(&mut self, name: &str) {
        let at = micros(now());
        let downs = self.faults.iter_mut().filter(|it| it.kind == DOWN && it.nodes == [name]);
        downs.for_each(|down| down.span.ended = down.span.ended.min(at));
        self.events.push(Event::Start(Start { node: name.to_owned(), at }));
        self.disturb(name, now());
    }

    /// Its disk is emptied or put back.
    pub fn note_replaced(&mut self, name: &str) {
        self.harmed.insert(name.to_owned());
        self.replaced.insert(name.to_owned());
        self.vouched.remove(name);
        self.note_gone(name);
    }

    /// Whether it may be true that the follower's disk has yet to be level with the ledger.
    pub fn may_be_refilled(&self, name: &str) -> bool {
        self.replaced.contains(name) || !self.been_level.contains(name)
    }

    /// When the last fault or chore ended, or will.
    pub fn calm_from(&self) -> Duration {
        Duration::from_micros(self.faults.iter().map(|it| it.span.ended).max().unwrap_or(0))
    }

    /// The ledger can no longer ask it for the headers that it had.
    pub fn note_gone(&mut self, name: &str) {
        let is_follower = ["relay", "prover", "auditor"].iter().any(|kind| name.starts_with(kind));
        self.has_lost_a_witness |= is_follower && self.has_shown.contains(name);
    }

    /// The auditors whose disks must still show that they have cosigned `batch` or a later one.
    pub fn vouchers(&self, batch: u64) -> impl Iterator<Item = &String> {
        let is_damaged =
            |name| self.faults.iter().any(|it| it.damages() && it.nodes.contains(name));
        let vouchers = self.vouched.iter().filter(move |(_, newest)| **newest >= batch);
        vouchers.map(|(name, _)| name).filter(move |name| !is_damaged(name))
    }

    /// To be called before the node is killed for it.
    pub fn note_disk_change(&mut self, name: &str) {
        let calm_since = self.disturbed.get(name).copied().unwrap_or_default();
        if matches!(self.states.get(name), Some(&(State::Ready, at)) if at >= calm_since) {
            self.replaced_when_ready.insert(name.to_owned(), now());
        } else {
            self.replaced_when_ready.remove(name);
        }
    }

    pub fn disturb(&mut self, name: &str, until: Duration) {
        let disturbed = self.disturbed.entry(name.to_owned()).or_default();
        let has_spoken =
            |came: &Duration| *came <= *disturbed && now().saturating_sub(*disturbed) >= WARNING;
        if self.replaced_when_ready.get(name).is_some_and(has_spoken) {
            self.replaced_when_ready.remove(name);
        }
        *disturbed = until.max(*disturbed);
    }

    /// Counts a ledger node as forgetful until it is ready after `until`, unless that would make
    /// more than `most` of them.
    pub fn may_forget(&mut self, name: &str, until: Duration, most: usize) -> bool {
        spoil(&mut self.forgetful, &self.states, name, until, most)
    }

    /// The same for a worker. All of one ledger node's count as one. Only the ledger's recovery
    /// rests on the limit, so there is none once that is void.
    pub fn may_lose_slices(&mut self, name: &str, until: Duration, most: usize) -> bool {
        self.has_lost_most() || spoil(&mut self.lacking_slices, &self.states, name, until, most)
    }

    /// The ledger nodes that may still be forgetful, or whose workers may still lack their slices.
    pub fn unrecovered_ledgers(&self) -> impl Iterator<Item = &str> {
        let spoiled = self.forgetful.iter().chain(&self.lacking_slices);
        let unrecovered = spoiled.filter(|(name, at)| !has_recovered(&self.states, name, **at));
        unrecovered.map(|(name, _)| head_of(name))
    }

    pub fn times_passed(&self, point: &str) -> u64 {
        self.passes.get(point).copied().unwrap_or(0)
    }

    /// Whatever disks it had lost, the ledger must now recover in full.
    pub fn note_restored(&mut self) {
        self.has_gone_on = self.has_lost_most();
    }

    pub fn note_anchor_lost(&mut self) {
        self.anchor_lost_at.get_or_insert(now());
    }

    /// Whether there is no need to run on.
    pub fn is_decided(&self) -> bool {
        self.second_header.is_some() || self.has_failed
    }

    pub fn has_lost_most(&self) -> bool {
        !self.losses.is_empty()
    }

    /// The ledger has lost most disks, and has yet to show that it goes on.
    pub fn stands_still(&self) -> bool {
        self.has_lost_most() && !self.has_gone_on
    }

    pub fn overhear(&mut self, sender: &str, bytes: &[u8]) {
        (bytes, now()).hash(&mut self.fingerprint);
        let raise = |newest: &mut BTreeMap<String, u64>, batch: u64| {
            let known = newest.entry(sender.to_owned()).or_default();
            *known = batch.max(*known);
        };
        for signed in find::<SignedHeader>(bytes).chain(headers_in_hex(bytes)) {
            if self.see_header(signed) {
                raise(&mut self.shown, signed.header.batch.0);
                self.has_shown.insert(sender.to_owned());
            }
        }
        for cosignature in find::<Cosignature>(bytes) {
            if self.cosigned.contains_key(&cosignature.header) || cosignature.is_signed() {
                self.cosigned.entry(cosignature.header).or_insert((cosignature, now()));
                if !sender.starts_with("auditor") {
                    continue;
                }
                let batch = cosignature.batch.0;
                self.cosigned_by.entry(cosignature.auditor).or_default().insert(batch);
                raise(&mut self.cosigners, batch);
                match self.second_header {
                    None => raise(&mut self.vouched, batch),
                    Some(second) => {
                        let is_second = cosignature.header == second.header.hash();
                        if is_second && self.vouchers(batch).any(|name| name == sender) {
                            self.turncoats.insert(sender.to_owned());
                        }
                    }
                }
            }
        }
    }

    pub fn read_headers(&mut self, bytes: &[u8]) {
        find(bytes).for_each(|signed| _ = self.see_header(signed));
    }

    /// Gives whether it is its batch's first header.
    pub fn see_header(&mut self, signed: SignedHeader) -> bool {
        let (batch, next_key) = (signed.header.batch, signed.header.next_key);
        let known = self.headers.get(&batch.0).map(|known| known.0);
        if known == Some(signed) || !self.ledger_keys.iter().any(|key| signed.is_signed_by(key)) {
            return known == Some(signed);
        }
        if !self.ledger_keys.contains(&next_key) {
            self.ledger_keys.push(next_key);
        }
        self.newly_signed.extend((batch.0 > 0).then_some(signed.header));
        match known {
            Some(_) => _ = self.second_header.get_or_insert(signed),
            None => _ = self.headers.insert(batch.0, (signed, now())),
        }
        known.is_none()
    }

    /// If its header has not been seen, when the last one before it was.
    pub fn signed_at(&self, batch: u64) -> Duration {
        self.headers.range(..=batch).next_back().map_or(Duration::ZERO, |(_, (_, at))| *at)
    }

    pub fn head(&self) -> u64 {
        self.headers.last_key_value().map_or(0, |(&batch, _)| batch)
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }
}

/// The ledger node that a worker belongs to. Any other name stands for itself.
pub fn head_of(name: &str) -> &str {
    name.split_once("-worker-").map_or(name, |(head, _)| head)
}

fn forget_roots_after(status: &mut Status, newest: u64) {
    let later = status.nodes.iter_mut().filter(|node| node.batch > Some(newest));
    later.for_each(|node| node.root = None);
}

fn has_recovered(
    states: &BTreeMap<String, (State, Duration)>,
    name: &str,
    since: Duration,
) -> bool {
    matches!(states.get(name), Some((State::Ready, at)) if *at > since)
}

fn spoil(
    spoiled: &mut BTreeMap<String, Duration>,
    states: &BTreeMap<String, (State, Duration)>,
    name: &str,
    until: Duration,
    most: usize,
) -> bool {
    spoiled.retain(|name, since| !has_recovered(states, name, *since));
    let others = spoiled.keys().map(|other| head_of(other)).filter(|other| *other != head_of(name));
    let is_allowed = BTreeSet::from_iter(others).len() < most;
    if is_allowed {
        let since = spoiled.entry(name.to_owned()).or_default();
        *since = until.max(*since);
    }
    is_allowed
}

/// Every encoding starts with these bytes.
const MAGIC: &[u8] = b"RB";

pub fn find<T: Encoded>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let read = |start| T::read(&mut Reader::new(&bytes[start..])).ok();
    memchr::memmem::find_iter(bytes, MAGIC).filter_map(read)
}

fn headers_in_hex(bytes: &[u8]) -> impl Iterator<Item = SignedHeader> {
    let read = |start| {
        let digits = bytes[start..].split(|byte| !byte.is_ascii_hexdigit()).next()?;
        SignedHeader::decode(&hex::decode(digits).ok()?).ok()
    };
    memchr::memmem::find_iter(bytes, b"5242").filter_map(read)
}
