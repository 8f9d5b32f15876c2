//! Seeded sequences of batches, changes and proposals, over two copies of the cluster folder.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rootbook_client::trust_files::TrustFiles;
use rootbook_protocol::{Digest, Form, LedgerId, PublicKey, Requirement, SigningKey};
use rootbook_rpc::{BatchRules, ControlRecord, Member, Role, Signer};

use super::*;
use crate::keys::earlier_trust::Shelf;

const GROUP: &str = "makers";
const MOST_AUDITORS: usize = 6;

/// The files that one copy publishes.
#[derive(Clone)]
struct Copy {
    trust: Trust,
    shelf: Shelf,
}

struct World {
    random: StdRng,
    record: SignedRecord,
    newest: BatchNumber,
    /// With the record that it would follow.
    proposal: Option<(Digest, SignedRecord)>,
    copies: [Copy; 2],
    /// The cosigners of each that was given.
    receipts: Vec<(BatchNumber, Vec<PublicKey>)>,
}

fn key(seed: usize) -> PublicKey {
    PublicKey([seed as u8; 32])
}

fn auditor(seed: usize) -> Auditor {
    let form = if seed.is_multiple_of(2) { Form::Open } else { Form::Blind };
    Auditor { name: seed.to_string(), key: key(seed), form, groups: Vec::new(), last_batch: None }
}

fn passes(trust: &Trust, batch: BatchNumber, cosigners: &[PublicKey]) -> bool {
    trust.can_be_met_by(|it| it.counts_at(batch) && cosigners.contains(&it.key))
}

fn any_passes(files: &TrustFiles, batch: BatchNumber, cosigners: &[PublicKey]) -> bool {
    files.reaching(batch).iter().any(|file| passes(file, batch, cosigners))
}

/// The groups by which a member of 0.4.0 judges a record, which knows no `other_groups`.
fn groups_in_the_text(record: &SignedRecord) -> Vec<(Vec<String>, Vec<String>)> {
    let envelope: serde_json::Value = serde_json::from_slice(&record.encode()).unwrap();
    let text: ControlRecord = serde_json::from_str(envelope["record"].as_str().unwrap()).unwrap();
    text.trust.auditors.iter().map(|it| (it.plain_groups(), it.past_groups())).collect()
}

impl World {
    fn new(seed: u64) -> Self {
        let signing = SigningKey::from_seed([9; 32]).public();
        let mut trust = Trust::new(LedgerId([1; 32]), signing, (0..3).map(auditor).collect());
        trust.require.push(Requirement { at_least: 0, open: false, group: Some(GROUP.into()) });
        let (name, role) = ("exchange".into(), Role::Exchange);
        let only =
            Member { name, role, key: [99; 32], address: None, public_url: None, part: None };
        let record = serde_json::json!({
            "version": 1, "number": 0, "previous": Digest::ZERO, "time_ms": 0, "authorities": "",
            "roster_file": toml::to_string(&Roster::new(vec![only]).unwrap()).unwrap(),
            "trust": trust, "signers": Vec::<Signer>::new(), "needs_two": !seed.is_multiple_of(3),
            "rules": Digest::ZERO,
        });
        let record = serde_json::from_value(record).unwrap();
        let copy = Copy { trust, shelf: Shelf::default() };
        Self {
            random: StdRng::seed_from_u64(seed),
            record: SignedRecord::new(record, BatchRules::default(), Digest::ZERO).unwrap(),
            newest: BatchNumber::GENESIS,
            proposal: None,
            copies: [copy.clone(), copy],
            receipts: Vec::new(),
        }
    }

    fn trust(&self) -> Trust {
        self.record.record().trust.clone()
    }

    fn next(&self, trust: Trust) -> SignedRecord {
        let record = ControlRecord { trust, ..self.record.record().clone() };
        let made =
            SignedRecord::after(Some(&self.record), record.clone(), <_>::default(), Digest::ZERO);
        let made = made.unwrap();
        assert_eq!(made.record().trust, record.trust);
        made
    }

    fn needs_two(&self, next: &SignedRecord) -> bool {
        self.record.record().needs_two && next.weakening_of(&self.record).is_some()
    }

    fn enact_alone(&mut self, trust: Trust) {
        let next = self.next(trust);
        assert!(!self.needs_two(&next));
        if self.record.record().needs_two {
            assert_eq!(groups_in_the_text(&next), groups_in_the_text(&self.record));
        }
        self.record = next;
    }

    fn some_cosigners(&mut self) -> Vec<PublicKey> {
        (0..MOST_AUDITORS).filter(|_| self.random.random_bool(0.6)).map(key).collect()
    }

    fn edited(&mut self) -> Trust {
        let mut trust = self.trust();
        for _ in 0..self.random.random_range(1..3) {
            let count = trust.auditors.len();
            let one = &mut trust.auditors[self.random.random_range(0..count)];
            match self.random.random_range(0..6) {
                0 => trust.require[0].at_least = self.random.random_range(1..=3),
                1 => trust.require[2].at_least = self.random.random_range(0..=1),
                2 if one.plain_groups().is_empty() => one.add_group(GROUP.into()),
                2 | 3 => one.groups.retain(|group| group != GROUP),
                4 => one.postpone_to(seats::next(self.newest)),
                _ => trust.auditors.extend((count < MOST_AUDITORS).then(|| auditor(count))),
            }
        }
        trust
    }

    fn change(&mut self, new: Trust) {
        let (old, is_proposed) = (self.trust(), self.needs_two(&self.next(new.clone())));
        let new = end_terms(&old, new, Reach::Heard(self.newest), is_proposed);
        match is_proposed {
            true => self.proposal = Some((self.record.digest(), self.next(new))),
            false => self.enact_alone(new),
        }
    }

    fn step(&mut self) {
        match self.random.random_range(0..10) {
            0..3 => {
                self.newest = seats::next(self.newest);
                for cosigners in [(); 4].map(|()| self.some_cosigners()) {
                    if passes(&self.trust(), self.newest, &cosigners) {
                        self.receipts.push((self.newest, cosigners));
                    }
                }
            }
            3..6 => {
                let new = self.edited();
                self.change(new);
            }
            6 => {
                let mut new = self.trust();
                let place = self.random.random_range(0..new.auditors.len());
                // As when an id is given for a batch.
                let last = self.newest + self.random.random_range(0..2) * 1000;
                new.auditors[place].last_batch.get_or_insert(last);
                new.auditors[place].add_group(Auditor::RETIRED.into());
                seats::make_room(&mut new);
                assert!(!self.needs_two(&self.next(new.clone())));
                self.change(new);
            }
            _ => {
                let current = self.record.digest();
                if let Some((_, signed)) = self.proposal.take().filter(|it| it.0 == current) {
                    self.record = signed;
                    self.catch_up(0);
                    let mut trust = self.trust();
                    close_terms(&mut trust, Reach::Heard(self.newest));
                    self.enact_alone(trust);
                }
            }
        }
    }

    fn catch_up(&mut self, place: usize) -> TrustFiles {
        let (newest, Copy { trust, shelf }) = (self.trust(), &mut self.copies[place]);
        shelf.follow(&newest, Some(trust));
        *trust = newest.clone();
        TrustFiles::published(newest, shelf.ended())
    }
}

#[test]
fn every_receipt_outlasts_every_change_and_no_later_batch_passes_by_earlier_terms() {
    for seed in 0..400 {
        let mut world = World::new(seed);
        for step in 0..16 {
            world.step();
            let (trust, later) = (world.trust(), seats::next(world.newest));
            let mut holders = vec![TrustFiles::of_member(trust.clone(), Vec::new())];
            let copies = 1 + usize::from(step % 5 == 0);
            holders.extend((0..copies).map(|place| world.catch_up(place)));
            for (holder, files) in holders.iter().enumerate() {
                let at = format!("seed {seed}, step {step}, holder {holder}");
                for (batch, cosigners) in &world.receipts {
                    assert!(any_passes(files, *batch, cosigners), "{at}: batch {batch} fails");
                }
                for cosigners in [(); 4].map(|()| world.some_cosigners()) {
                    let is_enough = passes(&trust, later, &cosigners);
                    assert_eq!(any_passes(files, later, &cosigners), is_enough, "{at}");
                }
            }
        }
    }
}

#[test]
fn one_person_can_claim_no_past_but_the_one_that_was() {
    let mut world = World::new(1);
    let mut higher = world.trust();
    higher.require[0].at_least = 3;
    world.newest = BatchNumber(5);
    world.change(higher);
    assert!(world.proposal.is_none());

    let edits: [fn(&mut Auditor); 3] = [
        |it| it.move_past_ends(|last| Some(last + 1)),
        |it| it.add_group("counted-0-to-5-toward-1".into()),
        |it| it.note_left(GROUP, BatchNumber(5)),
    ];
    for edit in edits {
        let mut trust = world.trust();
        edit(&mut trust.auditors[0]);
        assert!(world.needs_two(&world.next(trust)));
    }
}

/// Release 0.4.0 kept a file when an auditor left a group, and noted no term for it.
#[test]
fn a_file_that_differs_only_in_a_groups_members_outlasts_later_records() {
    let mut world = World::new(0);
    let mut trust = world.trust();
    trust.auditors[0].groups.push(GROUP.into());
    trust.require.last_mut().unwrap().at_least = 1;
    world.newest = BatchNumber(1);
    world.change(trust);
    let before = world.trust();
    assert!(!rootbook_client::trust_files::files_of_terms(&before).is_empty());

    let mut after = before.clone();
    after.auditors[0].groups.retain(|group| group != GROUP);
    after.auditors[1].groups.push(GROUP.into());
    let mut shelf = Shelf::default();
    shelf.keep(&after, &before, BatchNumber(9));
    shelf.follow(&after, Some(&after));
    let cosigners = [key(0), key(2)];
    assert!(!passes(&after, BatchNumber(5), &cosigners));
    assert!(shelf.ended().iter().any(|file| passes(&file.trust, BatchNumber(5), &cosigners)));
}
