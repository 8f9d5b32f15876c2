//! Chains for auditors: honest ones, snapshots, and one for each forgery.

use rootbook_model::{Draft, Model, Write};
use rootbook_protocol::{BatchId, BatchNumber, Form, Path};

use super::proofs::path;
use crate::delivery::{Delivery, accepted};
use crate::forgery::FORGERIES;
use crate::script::Script;
use crate::{Case, Expected, Request, Step};

const FORMS: [Form; 2] = [Form::Open, Form::Blind];

fn rows(accounts: std::ops::Range<u32>, asset: &str, units: u128) -> Vec<Write> {
    accounts.map(|account| Write::row(account, asset, units)).collect()
}

pub fn golden() -> Vec<Case> {
    let life = vec![
        vec![],
        rows(0..1, "BTC", 1),
        rows(1..2, "BTC", 1),
        vec![],
        [rows(0..40, "USDT", u128::MAX), rows(0..9, "A_VERY-LONG.NAME_020", 1 << 64)].concat(),
        [rows(10..30, "USDT", 7), rows(0..1, "NEVER-HELD", 0)].concat(),
        rows(10..30, "USDT", u128::MAX),
        [rows(0..39, "USDT", 0), rows(0..2, "BTC", 0), rows(0..9, "A_VERY-LONG.NAME_020", 0)]
            .concat(),
        rows(39..40, "USDT", 0),
        rows(0..3, "BTC", 5),
    ];
    let mut cases = Vec::new();
    for (form, bits) in FORMS.into_iter().flat_map(|form| [0, 2, 5].map(|bits| (form, bits))) {
        let script = Script { handover: Some(4), ..Script::new(form, bits, life.clone()) };
        cases.push(
            script.for_auditor(&format!("{form}, {bits} slice bits: from empty to empty and on")),
        );
    }

    // Deleting 0… must leave 100… and 101… below their inner nodes. Deleting one of those lifts the other.
    let lifts = |shared: usize| {
        let write = |bits, value| Write::crafted(path(shared, bits), value);
        let all = vec![write("000", 1), write("100", 1), write("101", 1)];
        [all, vec![write("000", 0)], vec![write("100", 0)], vec![write("101", 0)]]
    };
    for (bits, depths) in [(0, (0..=253).step_by(11).collect()), (3, vec![0, 1, 2, 3, 4])] {
        let batches = depths.into_iter().flat_map(lifts).collect();
        let name = format!("blind, {bits} slice bits: only a leaf is lifted");
        cases.push(Script::new(Form::Blind, bits, batches).for_auditor(&name));
    }
    let comb =
        |value| (0..Path::BITS).map(move |bit| Write::crafted(Path::ZERO.turned(bit), value));
    let spine = |value| vec![Write::crafted(Path::ZERO, value)];
    let batches =
        vec![spine(1), comb(2).collect(), spine(3), comb(0).take(255).collect(), spine(0)];
    cases.push(
        Script::new(Form::Blind, 8, batches)
            .for_auditor("blind, 8 slice bits: a leaf at every depth"),
    );

    let twins = [8, 31, 32, 53, 63, 64, 127, 128, 255].into_iter().flat_map(|shared| {
        [1, 0].map(|value| vec![Write::crafted(Path::ZERO.turned(shared), value)])
    });
    let script = Script::new(Form::Blind, 0, [spine(1)].into_iter().chain(twins).collect());
    cases.push(script.for_auditor("blind: a lone leaf meets its near twin"));

    let many = (0..300).map(|asset| Write::row(7, &format!("A{asset}"), 1));
    let batches = vec![many.collect(), rows(7..9, "A299", 2), rows(7..8, "A256", 0)];
    cases.push(Script::new(Form::Open, 0, batches).for_auditor("open: more than 256 assets"));
    cases.extend([large_ids(), retired_key()]);
    cases
}

/// Starts at genesis and takes empty batches, each as `edit` leaves it.
fn edited_chain(batches: u64, edit: fn(&mut Draft)) -> Vec<Step> {
    let (form, mut model) = (Form::Blind, Model::new(0));
    let step = |batch| {
        let mut draft = model.commit(&[]);
        edit(&mut draft);
        model.head = Some(draft.sign().signed.header);
        let (delivery, expect) =
            (Delivery::of(&draft, form), accepted(&draft, form, BatchNumber::GENESIS));
        if batch == 0 { delivery.into_start(form, expect) } else { delivery.into_batch(expect) }
    };
    (0..=batches).map(step).collect()
}

fn large_ids() -> Case {
    let steps =
        edited_chain(2, |Draft { header, .. }| header.id = BatchId(u64::MAX - 2 + header.batch.0));
    Case { name: "blind: ids that a float cannot tell apart".into(), steps }
}

fn retired_key() -> Case {
    let mut steps = edited_chain(2, |_| {});
    if let Request::Start { trust, .. } = &mut steps[0].request {
        trust.ledger_keys[0].last_batch = Some(BatchNumber(1));
    }
    steps[2].expect = Expected::Refused;
    Case { name: "blind: a key past its last batch, though the last header names it".into(), steps }
}

/// Starting from pieces at batch 1, and every way in which they can be wrong.
pub fn pieces() -> Vec<Case> {
    let mut model = Model::new(1);
    model.commit(&rows(0..6, "BTC", 1));
    let mut snapshot = model.commit(&rows(0..4, "ETH", 2));
    snapshot.slices = (0..2).map(|slice| model.in_slice(slice).copied().collect()).collect();
    let absent = model.entry(&Write::row("nobody", "BTC", 0));
    let next = model.commit(&rows(2..8, "ETH", 0));

    let mut cases = Vec::new();
    for form in FORMS {
        let steps = vec![
            Delivery::of(&snapshot, form)
                .into_start(form, accepted(&snapshot, form, BatchNumber(1))),
            Delivery::of(&next, form).into_batch(accepted(&next, form, BatchNumber(1))),
        ];
        cases.push(Case { name: format!("{form} pieces: valid"), steps });
        let mut refused = |name: &str, forge: &dyn Fn(&mut Draft), damage: fn(&mut Delivery)| {
            let mut draft = snapshot.clone();
            forge(&mut draft);
            let mut delivery = Delivery::of(&draft, form);
            damage(&mut delivery);
            let steps = vec![
                delivery.into_start(form, Expected::Refused),
                Delivery::of(&next, form).into_batch(Expected::Refused),
            ];
            cases.push(Case { name: format!("{form} pieces: {name}"), steps });
        };
        refused("an entry missing", &|it| it.slices[1].truncate(1), |_| {});
        refused("out of order", &|it| it.slices[0].reverse(), |_| {});
        refused("an entry twice", &|it| it.slices[0].extend_from_within(..1), |_| {});
        refused("in each other's slices", &|it| it.slices.swap(0, 1), |_| {});
        let with_delete = |it: &mut Draft| {
            let piece = &mut it.slices[model.slicing.slice_of(&absent.blind.path)];
            piece.push(absent);
            piece.sort_by_key(|entry| entry.blind.path);
        };
        refused("with a delete", &with_delete, |_| {});
        refused("miscounted in the table", &|it| it.table[0].subtree.count += 1, |_| {});
        refused("under an incoherent table", &|it| it.header.post_root.0[0] ^= 1, |_| {});
        refused("under an unknown key", &|it| it.signer = 0x99, |_| {});
        refused("of another batch", &|_| {}, |it| it.slices[1][11] ^= 2);
        refused("with another value", &|_| {}, |it| {
            *it.slices[1].last_mut().expect("it has bytes") ^= 4
        });
        refused("with a byte too many", &|_| {}, |it| it.slices[1].push(0));
        if form == Form::Open {
            refused("with another blinder", &|_| {}, |it| it.slices[0][30] ^= 1);
            refused("with wrong totals in the table", &|it| it.table[1].totals.0[0] ^= 1, |_| {});
            refused("with another asset list", &|it| it.header.assets.0[0] ^= 1, |_| {});
        }
    }
    cases
}

pub fn forged() -> Vec<Case> {
    let genesis = [rows(0..8, "BTC", 5), rows(0..2, "ETH", 1)].concat();
    let batch =
        [rows(0..2, "BTC", 0), rows(2..3, "BTC", 6), rows(0..1, "SOL", 9), rows(2..3, "ETH", 2)]
            .concat();
    let mut cases = Vec::new();
    for (form, forgery) in
        FORMS.into_iter().flat_map(|form| FORGERIES.iter().map(move |it| (form, it)))
    {
        let name = format!("{form}: {}", forgery.name);
        // Takes the fewest slices that give the forgery something to work on.
        let forged = (1..=3).find_map(|bits| {
            let honest = Script::new(form, bits, vec![genesis.clone(), batch.clone()]);
            let case = Script { forgery: Some(*forgery), ..honest.clone() }.for_auditor(&name);
            (case != honest.for_auditor(&name)).then_some(case)
        });
        assert!(forged.is_some() || form == Form::Blind, "{name} has nothing to work on");
        cases.extend(forged);
    }
    cases
}
