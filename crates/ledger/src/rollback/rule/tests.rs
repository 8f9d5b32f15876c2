//! Every input of the rule, for two servers and three auditors of which one is split in two.

use rootbook_protocol::{Auditor, BatchNumber, Form, LedgerId, PublicKey, Requirement, SliceRange};
use rootbook_rpc::Part;

use super::*;

const NEWEST: BatchNumber = BatchNumber(5);
const HELD: [Knowledge<BatchNumber>; 4] =
    [Unknown, HasNone, Has(BatchNumber(NEWEST.0 - 1)), Has(NEWEST)];
const SERVERS: [&str; 2] = ["relay", "prover"];
const AUDITORS: [&[&str]; 3] = [&["a"], &["b"], &["c-0", "c-1"]];

fn followers() -> Vec<&'static str> {
    SERVERS.into_iter().chain(AUDITORS.concat()).collect()
}

fn members() -> (Roster, Trust) {
    let member = |(name, number): (&str, u8)| {
        let role = match name {
            "relay" => Role::Relay,
            "prover" => Role::Prover,
            "a" => Role::OpenAuditor,
            _ => Role::BlindAuditor,
        };
        let part = name.split_once('-').map(|(of, slice)| {
            let slice = slice.parse().unwrap();
            Part { slices: SliceRange::new(slice, slice).unwrap(), of: Some(of.into()) }
        });
        Member { name: name.into(), role, key: [number; 32], address: None, public_url: None, part }
    };
    let roster = Roster::new(followers().into_iter().zip(1..).map(member).collect()).unwrap();
    let auditor = |member: &Member| Auditor {
        name: member.auditor_name().into(),
        key: PublicKey(member.key),
        form: if member.role == Role::OpenAuditor { Form::Open } else { Form::Blind },
        groups: Vec::new(),
        last_batch: None,
    };
    let auditors = roster.members().iter().filter(|member| member.role.is_auditor()).map(auditor);
    let trust = Trust::new(LedgerId([0; 32]), PublicKey([0; 32]), auditors.collect());
    (roster, trust)
}

fn everybody(held: Knowledge<BatchNumber>) -> Answers {
    Answers {
        followers: followers().into_iter().map(|name| (name.into(), held)).collect(),
        unconfirmed: BTreeSet::new(),
        shown: held,
        silent_ledgers: BTreeSet::new(),
        objections: BTreeMap::new(),
    }
}

/// Calls `check` with each rule and each set of answers, and says how many went on.
fn for_every_input(check: impl Fn(&Rule<'_>, &Answers, &Awaited)) -> usize {
    let ((roster, trust), dismissed, mut goes) = (members(), &BTreeSet::new(), 0);
    let former_witnesses = &BTreeSet::new();
    for reach in [Reach::Unfollowed, Reach::Followed, Reach::Audited] {
        for level in [Some(NEWEST), None] {
            let rule = Rule {
                roster: &roster,
                trust: &trust,
                reach,
                former_witnesses,
                newest: NEWEST,
                level,
                dismissed,
            };
            let mut answers = everybody(Unknown);
            for mut digits in 0..HELD.len().pow(followers().len() as u32 + 1) {
                for held in answers.followers.values_mut().chain([&mut answers.shown]) {
                    (*held, digits) = (HELD[digits % HELD.len()], digits / HELD.len());
                }
                let awaited = rule.awaited(&answers);
                goes += usize::from(awaited.is_nobody());
                check(&rule, &answers, &awaited);
            }
        }
    }
    goes
}

#[test]
fn losing_an_answer_or_a_disk_never_turns_wait_into_go() {
    let goes = for_every_input(|rule, answers, awaited| {
        if awaited.is_nobody() {
            return;
        }
        let assert_waits = |less: Answers| assert!(!rule.awaited(&less).is_nobody(), "{less:?}");
        assert_waits(Answers { shown: Unknown, ..answers.clone() });
        for (name, held) in &answers.followers {
            let worse: &[_] = if matches!(held, Has(_)) { &[HasNone, Unknown] } else { &[Unknown] };
            for worse in worse {
                let mut less = answers.clone();
                _ = less.followers.insert(name.clone(), *worse);
                assert_waits(less);
            }
        }
    });
    assert!(goes > 0);
}

#[test]
fn it_goes_on_only_if_no_user_can_hold_a_later_receipt() {
    for_every_input(|rule, answers, awaited| {
        let may_have_cosigned = |name: &&str| match answers.of(name) {
            Has(_) => false,
            HasNone => rule.reach == Reach::Audited,
            Unknown => true,
        };
        for slice in 0..2 {
            let holders = AUDITORS.map(|parts| parts[slice % parts.len()]);
            let could = holders.into_iter().filter(may_have_cosigned).count() >= 2;
            assert!(
                !(could && rule.reach > Reach::Unfollowed && awaited.is_nobody()),
                "{answers:?}"
            );
        }
    });
}

#[test]
fn it_never_goes_on_without_a_relay_or_proof_server() {
    for_every_input(|_, answers, awaited| {
        for name in SERVERS.into_iter().filter(|name| answers.of(name) == Unknown) {
            assert_eq!(awaited.0.get(name), Some(&Why::Silent), "{answers:?}");
        }
    });
}

#[test]
fn a_server_with_a_new_disk_is_awaited_only_if_it_was_a_witness() {
    let ((roster, trust), none) = (members(), &BTreeSet::new());
    let (reach, newest, level) = (Reach::Followed, NEWEST, Some(NEWEST));
    let first_disks = Rule {
        roster: &roster,
        trust: &trust,
        reach,
        former_witnesses: none,
        newest,
        level,
        dismissed: none,
    };
    let servers = BTreeSet::from(SERVERS.map(str::to_owned));
    let later_disks = Rule { former_witnesses: &servers, ..first_disks };
    assert!(later_disks.awaited(&everybody(Has(NEWEST))).is_nobody());
    for name in SERVERS {
        for (held, why) in [(HasNone, Why::Empty), (Has(NEWEST), Why::Refilled)] {
            let mut answers = everybody(Has(NEWEST));
            answers.followers.insert(name.into(), held);
            answers.unconfirmed.insert(name.into());
            assert!(first_disks.awaited(&answers).is_nobody());
            assert_eq!(later_disks.awaited(&answers), Awaited([(name.into(), why)].into()));
        }
    }
}

#[test]
fn every_auditor_is_awaited_unless_somebody_is_level() {
    let mut answers = everybody(Has(BatchNumber(NEWEST.0 - 1)));
    answers.followers.insert("b".into(), Unknown);
    assert_eq!(awaited(|_| {}, &answers, Reach::Audited), "no answer from b");
    answers.shown = Has(NEWEST);
    assert_eq!(awaited(|_| {}, &answers, Reach::Audited), "");
}

#[test]
fn a_first_start_goes_on_with_empty_servers_and_no_auditor() {
    let mut answers = everybody(Unknown);
    answers.followers.extend(SERVERS.map(|name| (name.to_owned(), HasNone)));
    assert_eq!(awaited(|_| {}, &answers, Reach::Unfollowed), "");
}

/// The rule that the manual of 0.3.0 gave, for a cold start and for `restore`.
#[test]
fn it_is_never_laxer_than_the_first_release() {
    for_every_input(|rule, answers, awaited| {
        let held = || answers.followers.values().chain([&answers.shown]);
        let have_answered = |names: &[&str]| names.iter().all(|name| answers.of(name) != Unknown);
        let went_on = rule.reach == Reach::Unfollowed
            || have_answered(&followers())
            || rule.level.is_some()
                && (held().any(|held| *held == Has(NEWEST))
                    || have_answered(&SERVERS) && held().any(|held| matches!(held, Has(_))));
        assert!(went_on || !awaited.is_nobody(), "{answers:?}");
    });
}

#[test]
fn dismissing_those_whom_it_names_is_enough() {
    for_every_input(|rule, answers, awaited| {
        let dismissed = &awaited.0.keys().cloned().collect();
        assert!(Rule { dismissed, ..*rule }.awaited(answers).is_nobody(), "{answers:?}");
    });
}

fn awaited(trust: impl FnOnce(&mut Trust), answers: &Answers, reach: Reach) -> String {
    let ((roster, mut changed), dismissed) = (members(), &BTreeSet::new());
    trust(&mut changed);
    let (newest, level) = (NEWEST, Some(NEWEST));
    let former_witnesses = &BTreeSet::new();
    Rule { roster: &roster, trust: &changed, reach, former_witnesses, newest, level, dismissed }
        .awaited(answers)
        .to_string()
}

#[test]
fn no_witness_outweighs_an_objection_or_a_silent_ledger_node() {
    for reach in [Reach::Unfollowed, Reach::Followed, Reach::Audited] {
        let mut answers = everybody(Has(NEWEST));
        assert_eq!(awaited(|_| {}, &answers, reach), "");
        answers.silent_ledgers.insert("ledger".into());
        answers.objections.insert("b".into(), Why::Uncheckable);
        assert_eq!(
            awaited(|_| {}, &answers, reach),
            "no answer from ledger; a later header that cannot be checked from b"
        );
    }
}

#[test]
fn empty_auditors_are_awaited_only_once_enough_have_cosigned() {
    let mut answers = everybody(Has(NEWEST));
    answers.followers.extend(AUDITORS.concat().into_iter().map(|name| (name.to_owned(), HasNone)));
    assert_eq!(awaited(|_| {}, &answers, Reach::Followed), "");
    assert_eq!(awaited(|_| {}, &answers, Reach::Audited), "an empty disk on a,b,c-0,c-1");
}

#[test]
fn the_auditors_that_count_are_those_of_the_trust_file() {
    let mut answers = everybody(Has(NEWEST));
    answers.followers.extend(["b", "c-1"].map(|name| (name.to_owned(), Unknown)));
    let with = |change: fn(&mut Trust)| awaited(change, &answers, Reach::Audited);
    assert_eq!(with(|_| {}), "no answer from b,c-1");
    assert_eq!(with(|trust| trust.auditors[1].last_batch = Some(NEWEST)), "");
    assert_eq!(with(|trust| trust.auditors[1].last_batch = Some(NEWEST + 1)), with(|_| {}));
    assert_eq!(with(|trust| trust.require[0].at_least = 3), "");
    assert_eq!(with(|trust| trust.require.clear()), "");
    assert_eq!(
        with(|trust| trust.require = vec![Requirement { at_least: 1, open: true, group: None }]),
        ""
    );
    let left_the_roster = |trust: &mut Trust| {
        trust.auditors.push(Auditor {
            name: "d".into(),
            key: PublicKey([9; 32]),
            ..trust.auditors[1].clone()
        });
    };
    assert_eq!(with(left_the_roster), "no answer from b,c-1,d");
}
