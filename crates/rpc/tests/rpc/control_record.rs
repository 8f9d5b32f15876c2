//! Which control record may follow which.

use rootbook_protocol::{
    Auditor, BatchNumber, Digest, Form, LedgerId, LedgerKey, SigningKey, Trust,
};
use rootbook_rpc::ControlRefusal::*;
use rootbook_rpc::{
    BatchRules, ControlRecord, ControlRefusal, HistoryOrder, Member, OrderedKey, Role, Roster,
    ShutOut, SignedRecord, Signer, Weakening,
};

const ANN: u8 = 1;
const ANNS_SPARE: u8 = 2;
const BO: u8 = 3;
const SIGNING: u8 = 10;
const RETIRED: u8 = 11;
const AUDITOR: u8 = 20;
const REVOKED: u8 = 21;
const STRANGER: u8 = 30;

type Edit = fn(&mut ControlRecord);

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn auditor(name: &str, seed: u8) -> Auditor {
    let key = key(seed).public();
    Auditor { name: name.into(), key, form: Form::Blind, groups: Vec::new(), last_batch: None }
}

fn signer(name: &str, seed: u8) -> Signer {
    Signer { name: name.into(), key: key(seed).public() }
}

fn ordered(seed: u8) -> OrderedKey {
    OrderedKey { number: 2, key: key(seed).public(), is_in_hsm: false }
}

fn roster_of(name: &str, role: Role, seed: u8) -> String {
    let key = key(seed).public().0;
    let only = Member { name: name.into(), role, key, address: None, public_url: None, part: None };
    toml::to_string(&Roster::new(vec![only]).unwrap()).unwrap()
}

fn signed(record: ControlRecord, signers: &[u8]) -> SignedRecord {
    let unsigned = SignedRecord::new(record, BatchRules::default(), Digest([7; 32])).unwrap();
    signers.iter().fold(unsigned, |it, seed| it.signed_by(&key(*seed)))
}

fn first(needs_two: bool) -> SignedRecord {
    let last_batch = Some(BatchNumber(5));
    let auditors = vec![auditor("a", AUDITOR), Auditor { last_batch, ..auditor("b", REVOKED) }];
    let mut trust = Trust::new(LedgerId([1; 32]), key(SIGNING).public(), auditors);
    trust.ledger_keys.push(LedgerKey { key: key(RETIRED).public(), last_batch, certifies: false });
    let record = ControlRecord {
        version: ControlRecord::VERSION,
        number: 0,
        previous: Digest::ZERO,
        time_ms: 0,
        roster_file: roster_of("ledger-1", Role::Ledger, 40),
        authorities: String::new(),
        trust,
        other_groups: Vec::new(),
        then_revokes: None,
        unmarked: Vec::new(),
        handover: None,
        signing_key: None,
        order: None,
        links_last_ms: Some(60_000),
        links_ended_ms: Some(5),
        signers: vec![signer("ann", ANN), signer("ann", ANNS_SPARE), signer("bo", BO)],
        needs_two,
        rules: Digest::ZERO,
    };
    signed(record, &[ANN])
}

fn verdict(needs_two: bool, signers: &[u8], edit: Edit) -> Result<(), ControlRefusal> {
    let current = first(needs_two);
    let mut next =
        ControlRecord { number: 1, previous: current.digest(), ..current.record().clone() };
    edit(&mut next);
    signed(next, signers).check_follows(Some(&current))
}

#[test]
fn only_a_signer_of_the_record_in_force_makes_the_next() {
    let not_next = Err(NotNext { due: 1 });
    assert_eq!(first(true).check_follows(None), Ok(()));
    assert_eq!(first(true).check_follows(Some(&first(true))), not_next);
    assert_eq!(verdict(true, &[STRANGER, BO], |_| {}), Ok(()));
    assert_eq!(verdict(false, &[SIGNING], |_| {}), Err(Unsigned));
    let own_choice: Edit = |it| it.signers.push(signer("cy", STRANGER));
    assert_eq!(verdict(false, &[STRANGER], own_choice), Err(Unsigned));
    assert_eq!(verdict(false, &[ANN], |it| it.number = 2), not_next);
    assert_eq!(verdict(false, &[ANN], |it| it.previous = first(true).digest()), not_next);
    assert_eq!(verdict(false, &[ANN], |it| it.trust.ledger = LedgerId([2; 32])), Err(OtherLedger));
}

/// A command of 0.4.0 makes no successor of a later version, and would drop that field from one.
#[test]
fn only_a_record_that_has_ended_links_needs_version_2() {
    let record = first(false).record().clone();
    assert_eq!(record.version, 2);
    assert_eq!(
        signed(ControlRecord { links_ended_ms: None, ..record }, &[ANN]).record().version,
        1
    );
}

#[test]
fn a_weakening_needs_two_people_once_that_is_set() {
    let edits: [(Edit, Weakening); 14] = [
        (|it| it.links_ended_ms = None, Weakening::ProlongsLinks),
        (|it| it.signing_key = Some(ordered(STRANGER)), Weakening::ChangesSigningKey),
        (|it| it.links_last_ms = Some(60_001), Weakening::ProlongsLinks),
        (|it| it.links_last_ms = None, Weakening::ProlongsLinks),
        (|it| it.order = Some(HistoryOrder::Unpin(BatchNumber(3))), Weakening::DestroysHistory),
        (|it| it.order = Some(HistoryOrder::KeepLess { ms: 3 }), Weakening::DestroysHistory),
        (|it| it.trust.require[0].at_least = 0, Weakening::LowersDemand),
        (|it| it.trust.require.clear(), Weakening::LowersDemand),
        (|it| it.trust.auditors.push(auditor("c", STRANGER)), Weakening::AddsCosigner),
        (|it| it.trust.auditors[0].form = Form::Open, Weakening::AddsCosigner),
        (|it| it.trust.auditors[0].groups.push("state".into()), Weakening::AddsCosigner),
        (|it| it.trust.auditors[0].name = "c".into(), Weakening::AddsCosigner),
        (|it| it.signers.push(signer("cy", STRANGER)), Weakening::ChangesSigners),
        (|it| it.needs_two = false, Weakening::ChangesSigners),
    ];
    for (edit, weakening) in edits {
        assert_eq!(verdict(true, &[ANN, ANNS_SPARE], edit), Err(NeedsSecondSigner { weakening }));
        assert_eq!(verdict(true, &[ANN, BO], edit), Ok(()));
        assert_eq!(verdict(false, &[ANN], edit), Ok(()));
    }
    // What is urgent or routine waits for nobody.
    let edits: [Edit; 5] = [
        |it| it.links_last_ms = Some(1000),
        |it| it.order = Some(HistoryOrder::Pin(BatchNumber(3))),
        |it| it.trust.auditors[0].last_batch = Some(BatchNumber(9)),
        |it| it.trust.require[0].at_least += 1,
        |it| it.roster_file = roster_of("relay-1", Role::Relay, 41),
    ];
    for edit in edits {
        assert_eq!(verdict(true, &[ANN], edit), Ok(()));
    }
}

fn shut_out(edit: impl Fn(&mut ControlRecord)) -> Option<ShutOut> {
    let current = first(false);
    let mut next = current.record().clone();
    edit(&mut next);
    ShutOut::of(&signed(next, &[ANN]), &current)
}

#[test]
fn a_record_that_does_more_than_shut_keys_out_waits_for_the_anchor() {
    let revoke: Edit = |it| it.trust.auditors[0].last_batch = Some(BatchNumber(9));
    let lower: Edit = |it| it.trust.require[0].at_least = 0;
    assert!(shut_out(revoke).is_some());
    assert!(shut_out(|_| {}).is_none());
    assert!(shut_out(lower).is_none());
    assert!(shut_out(|it| [revoke, lower].iter().for_each(|edit| edit(it))).is_some());
    let edits: [Edit; 9] = [
        |it| it.trust.require[0].at_least += 1,
        |it| it.roster_file = roster_of("ledger-1", Role::Ledger, 41),
        |it| it.roster_file = roster_of("ledger-1", Role::Relay, 40),
        |it| it.trust.ledger_keys.push(LedgerKey::new(key(STRANGER).public())),
        |it| it.signers.truncate(2),
        |it| it.needs_two = true,
        |it| it.authorities.push('a'),
        |it| it.order = Some(HistoryOrder::Pin(BatchNumber(3))),
        |it| {
            it.trust.require[0].at_least = 0;
            it.trust.auditors.push(auditor("c", STRANGER));
        },
    ];
    for (place, more) in edits.into_iter().enumerate() {
        assert!(
            shut_out(|it| [revoke, more].iter().for_each(|edit| edit(it))).is_none(),
            "{place}"
        );
    }
}

#[test]
fn shut_outs_add_up_alike_in_any_order_and_undo_nothing() {
    let edits: [Edit; 3] = [
        |it| it.trust.auditors[0].last_batch = Some(BatchNumber(9)),
        |it| {
            it.trust.auditors[0].last_batch = Some(BatchNumber(7));
            it.trust.auditors[0].groups.push(Auditor::RETIRED.into());
        },
        |it| {
            let listed = LedgerKey::certifying(key(STRANGER).public());
            it.trust.ledger_keys.push(LedgerKey { certifies: false, ..listed });
        },
    ];
    let all = edits.map(|edit| shut_out(edit).unwrap());
    let mut expected = first(false).record().clone();
    expected.trust.auditors[0].last_batch = Some(BatchNumber(7));
    edits[2](&mut expected);
    for order in [[0, 1, 2], [1, 0, 2], [2, 1, 0], [0, 2, 1], [1, 2, 0], [2, 0, 1]] {
        let mut trust = first(false).record().trust.clone();
        order.iter().chain(&order).for_each(|&one| all[one].end_keys_in(&mut trust));
        assert_eq!(trust, expected.trust);
    }
    let whole = signed(expected, &[ANN]);
    assert!(all.iter().all(|it| it.is_made_by(&whole) && it.is_made_by(&it.record)));
    assert!(!all[0].is_made_by(&all[1].record) && !all[1].is_made_by(&all[0].record));
}

#[test]
fn only_a_key_that_was_revoked_before_the_first_record_can_be_called_not_stolen() {
    let unmarked = vec![key(REVOKED).public()];
    let current = signed(ControlRecord { unmarked, ..first(true).record().clone() }, &[ANN]);
    let mut next =
        ControlRecord { number: 1, previous: current.digest(), ..current.record().clone() };
    next.trust.auditors[1].groups.push(Auditor::RETIRED.into());
    let weakening = Weakening::AddsCosigner;
    let judge = |signers| signed(next.clone(), signers).check_follows(Some(&current));
    assert_eq!(judge(&[ANN]), Err(NeedsSecondSigner { weakening }));
    assert_eq!(judge(&[ANN, BO]), Ok(()));
    let late: Edit = |it| it.unmarked.push(key(REVOKED).public());
    assert_eq!(
        verdict(true, &[ANN, BO], late),
        Err(UndoesRetirement { key: key(REVOKED).public() })
    );
}

#[test]
fn a_new_ledger_key_needs_the_word_of_the_one_in_force() {
    let edits: [Edit; 2] = [
        |it| it.trust.ledger_keys.push(LedgerKey::new(key(STRANGER).public())),
        |it| it.trust.ledger_keys.push(LedgerKey::certifying(key(STRANGER).public())),
    ];
    for add in edits {
        let refused = Err(UnendorsedKey { key: key(STRANGER).public() });
        assert_eq!(verdict(false, &[ANN, BO, STRANGER, RETIRED], add), refused);
        assert_eq!(verdict(false, &[ANN, SIGNING], add), Ok(()));
    }
    let withdraw: Edit = |it| {
        let listed = LedgerKey::certifying(key(STRANGER).public());
        it.trust.ledger_keys.push(LedgerKey { certifies: false, ..listed });
    };
    assert_eq!(verdict(false, &[ANN], withdraw), Ok(()));
}

#[test]
fn nobody_undoes_a_retirement_or_locks_everybody_out() {
    let undoes = |seed| UndoesRetirement { key: key(seed).public() };
    let edits: [(Edit, ControlRefusal); 9] = [
        (|it| it.trust.ledger_keys[1].last_batch = Some(BatchNumber(6)), undoes(RETIRED)),
        (|it| it.trust.ledger_keys[1].certifies = true, undoes(RETIRED)),
        (|it| it.trust.ledger_keys.truncate(1), undoes(RETIRED)),
        (|it| it.trust.auditors[1].last_batch = None, undoes(REVOKED)),
        (|it| it.trust.auditors[1].groups.push(Auditor::RETIRED.into()), undoes(REVOKED)),
        (
            |it| it.roster_file = roster_of("b", Role::BlindAuditor, REVOKED),
            AdmitsRevokedKey { key: key(REVOKED).public() },
        ),
        (|it| it.signers.truncate(2), TooFewSigners),
        (|it| it.signers[2].key = it.signers[0].key, TooFewSigners),
        (|it| it.trust.version = 2, InvalidTrust),
    ];
    for (edit, refusal) in edits {
        assert_eq!(verdict(true, &[ANN, BO, SIGNING], edit), Err(refusal));
    }
}

#[test]
fn no_changed_record_is_read_with_its_signature_and_an_auditors_has_no_rules() {
    let signed = first(true);
    let json = String::from_utf8(signed.encode()).unwrap();
    assert_eq!(SignedRecord::decode(json.as_bytes()).unwrap(), signed);
    for (old, new, cause) in [
        (r#"needs_two\":true"#, r#"needs_two\":false"#, "is not on this record"),
        (r#"salt\":\"07"#, r#"salt\":\"08"#, "not the ones that it names"),
    ] {
        let error = SignedRecord::decode(json.replace(old, new).as_bytes()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    let shown = SignedRecord::decode(&signed.clone().for_auditors().encode()).unwrap();
    assert_eq!((shown.digest(), shown.rules()), (signed.digest(), None));
}
