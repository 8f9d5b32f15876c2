//! Statements of totals: honest ones, each way to forge one, and the vectors made from them.

use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use serde_json::{Value, json};

use crate::ledger::{ID, Ledger, asset, key};

const VECTORS: &str = "../../conformance/v1/optional/totals.jsonl";

/// Auditor 1 is open, and any two cosigners are enough.
fn attested(ledger: &Ledger, since: BatchNumber) -> Attested {
    let header = ledger.head.header();
    let cosign =
        |number, form| Cosignature::new(header, form, header.slicing.all(), since, &key(number));
    let cosignatures = vec![cosign(1, Form::Open), cosign(2, Form::Blind)];
    Attested { header: ledger.head.signed, handovers: vec![], cosignatures }
}

fn opened(ledger: &Ledger, links: Vec<Header>, attested: Attested) -> TotalsStatement {
    let open = |slice| OpenedSlice {
        blinder: ledger.secret.blinder(&ID, ledger.head.batch(), slice),
        totals: ledger.totals(slice),
    };
    let slices: Vec<_> = ledger.slicing.all().slices().map(open).collect();
    let totals = Owed::sum(slices.iter().map(|slice| &slice.totals), &ledger.assets).unwrap();
    let opening = Opening { published: ledger.head.clone(), assets: ledger.assets.clone(), slices };
    TotalsStatement { opening: Some(opening), ..TotalsStatement::new(totals, links, attested) }
}

fn commit(ledger: &mut Ledger, rows: &[(&str, &str, &str)]) {
    let records = ledger.records(rows);
    ledger.commit(&records);
}

/// A name, the trust file, the statement, and its totals or why it is refused.
type Case = (&'static str, Trust, TotalsStatement, Result<Value, TotalsError>);

fn cases() -> Vec<Case> {
    use TotalsError::*;
    let genesis = Ledger::example(1);
    let (trust, header) = (genesis.trust(), *genesis.head.header());
    let plain = opened(&genesis, vec![], attested(&genesis, BatchNumber(0)));
    let owed = json!([{ "asset": "BTC", "total": "2.5" }, { "asset": "USDT", "total": "1250.75" }]);

    let mut later = genesis.clone();
    let most = "340282366920938463463.374607431768211455";
    commit(&mut later, &[("1", "ADA", most), ("2", "ADA", most), ("1001", "USDT", "0")]);
    let (wide, middle) =
        (opened(&later, vec![], attested(&later, BatchNumber(0))), *later.head.header());
    let wide_owed = json!([
        { "asset": "ADA", "total": "680564733841876926926.74921486353642291" },
        { "asset": "BTC", "total": "2.5" },
    ]);
    commit(&mut later, &[("1002", "BTC", "3")]);
    let linked = opened(&genesis, vec![header, middle], attested(&later, BatchNumber(0)));
    let newcomers = opened(&genesis, vec![header, middle], attested(&later, BatchNumber(1)));

    let endorse = |number| Endorsement::new(&header, &plain.totals, &key(number));
    let endorsed =
        TotalsStatement { opening: None, endorsements: vec![endorse(1)], ..plain.clone() };
    let changed = |statement: &TotalsStatement, change: &dyn Fn(&mut TotalsStatement)| {
        let mut statement = statement.clone();
        change(&mut statement);
        statement
    };
    let reopened = |change: &dyn Fn(&mut Opening)| {
        changed(&plain, &|it| {
            let opening = it.opening.as_mut().unwrap();
            change(opening);
            it.totals =
                Owed::sum(opening.slices.iter().map(|it| &it.totals), &opening.assets).unwrap();
        })
    };
    let understate = |it: &mut TotalsStatement| it.totals[0].total = "2".parse().unwrap();
    let mut swapped = AssetList::default();
    ["USDT", "BTC"].into_iter().for_each(|name| _ = swapped.insert(asset(name)));
    let short = |at_least, open, found| {
        let needed = Requirement { at_least, open, group: None };
        Err(Trust(TrustError::TooFewCosigners { needed, found }))
    };
    let under_default = [
        ("opened", plain.clone(), Ok(owed.clone())),
        ("wider than 128 bits, and an asset with no entries", wide.clone(), Ok(wide_owed)),
        ("linked to a later header", linked.clone(), Ok(owed.clone())),
        ("endorsed", endorsed.clone(), Ok(owed.clone())),
        ("another version", changed(&plain, &|it| it.version = 2), Err(Version(2))),
        ("another batch", changed(&plain, &|it| it.batch = BatchNumber(1)), Err(OtherHeader)),
        ("an understated sum", changed(&plain, &understate), Err(BadSum)),
        ("an asset left out", changed(&plain, &|it| it.totals.truncate(1)), Err(BadSum)),
        ("assets out of order", changed(&plain, &|it| it.totals.reverse()), Err(Disordered)),
        ("a slice left out", reopened(&|it| it.slices.truncate(1)), Err(BadOpening)),
        (
            "a slice emptied",
            reopened(&|it| it.slices[0].totals = Totals::default()),
            Err(BadOpening),
        ),
        ("a slice too many", reopened(&|it| it.slices.push(it.slices[0].clone())), Err(BadOpening)),
        ("assets renamed", reopened(&|it| it.assets = swapped.clone()), Err(BadOpening)),
        (
            "another batch's opening",
            reopened(&|it| *it = wide.opening.clone().unwrap()),
            Err(BadOpening),
        ),
        ("a link left out", changed(&linked, &|it| it.links.truncate(1)), Err(BrokenLink)),
        (
            "a link altered",
            changed(&linked, &|it| it.links[0].table = Digest::ZERO),
            Err(BrokenLink),
        ),
        ("auditors who began after the batch", newcomers, short(2, false, 0)),
        ("nothing behind the totals", changed(&plain, &|it| it.opening = None), Err(Shape)),
        (
            "opened and endorsed",
            changed(&plain, &|it| it.endorsements.push(endorse(1))),
            Err(Shape),
        ),
        ("endorsed for other totals", changed(&endorsed, &understate), Err(BadEndorsement)),
        (
            "a forged endorsement",
            changed(&endorsed, &|it| it.endorsements[0].signature = endorse(2).signature),
            Err(BadEndorsement),
        ),
        (
            "endorsed by a blind auditor",
            changed(&endorsed, &|it| it.endorsements = vec![endorse(2)]),
            Err(TooFewEndorsers { needed: 1, found: 0 }),
        ),
    ];
    let mut cases = Vec::from(under_default.map(|(name, it, end)| (name, trust.clone(), it, end)));

    let mut lax = trust.clone();
    lax.require = vec![Requirement { at_least: 1, open: false, group: None }];
    let blind_only = changed(&plain, &|it| _ = it.cosignatures.remove(0));
    cases.push(("blind cosigners alone", lax, blind_only, short(1, true, 0)));

    let mut strict = trust.clone();
    strict.auditors[1].form = Form::Open;
    strict.require = vec![Requirement { at_least: 2, open: true, group: None }];
    let endorsed_by = |numbers: [u8; 2]| {
        changed(&endorsed, &|it| {
            it.cosignatures[1] = genesis.cosign(2, Form::Open, "0-1");
            it.endorsements = numbers.map(endorse).into();
        })
    };
    let repeated = Err(TooFewEndorsers { needed: 2, found: 1 });
    cases.push(("two endorsers demanded", strict.clone(), endorsed_by([1, 2]), Ok(owed)));
    cases.push(("one endorser twice", strict, endorsed_by([1, 1]), repeated));

    // The header and its cosignatures are public, so the thief of one key once needed nothing more.
    let mut revoked = trust.clone();
    revoked.auditors[0].last_batch = Some(BatchNumber(9));
    let by_thief = changed(&endorsed, &|it| {
        understate(it);
        it.endorsements = vec![Endorsement::new(&header, &it.totals, &key(1))];
    });
    let unendorsed = Err(TooFewEndorsers { needed: 1, found: 0 });
    cases.push(("endorsed under a revoked key", revoked, by_thief, unendorsed));
    cases
}

#[test]
fn only_honest_statements_verify() {
    for (name, trust, statement, expected) in cases() {
        let read: TotalsStatement = serde_json::from_value(json!(statement)).unwrap();
        assert_eq!(read.verify(&trust).map(|shown| json!(shown.totals)), expected, "{name}");
    }
}

/// A released case never changes. To add cases, run this with `WRITE_VECTORS=1` and check that
/// the diff only adds lines.
#[test]
fn the_vectors_are_what_the_code_makes() {
    let line = |(name, trust, statement, expected): Case| {
        let expect = expected.map_or(json!("refused"), |totals| {
            json!({ "ok": { "batch": statement.batch, "root": statement.root, "totals": totals } })
        });
        let request = json!({ "op": "totals", "trust": trust, "statement": statement });
        let steps = [json!({ "request": request, "expect": expect })];
        json!({ "name": format!("totals: {name}"), "steps": steps }).to_string() + "\n"
    };
    let built: String = cases().into_iter().map(line).collect();
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(VECTORS, &built).unwrap();
    }
    let parse =
        |text: &str| Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    assert!(parse(&built) == parse(&std::fs::read_to_string(VECTORS).unwrap()));
}

#[test]
fn a_total_has_one_text() {
    let most = "115792089237316195423570985008687907853269984665640564039457.584007913129639935";
    assert_eq!(most.parse(), Ok(Total { high: u128::MAX, low: u128::MAX }));
    let too_many = most.replace("935", "936");
    for text in ["", ".", "01", "1.0", "1.", ".5", "-1", "1e3", "0.0000000000000000001", &too_many]
    {
        assert!(text.parse::<Total>().is_err(), "{text}");
    }
}
