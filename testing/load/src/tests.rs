//! The checker is only as good as its model, so the model is held against plain maps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rootbook_books::{Dump, Generator, Loading};
use rootbook_client::submit::{Kind, Sign};
use rootbook_protocol::{Amount, Asset, BatchId, BatchNumber, Leaf, Secret, Subtree, value_hash};
use rootbook_workload::arrivals::{RUSH, before_close};
use rootbook_workload::{Accounts, BalanceModel, Books, Purpose, Random, Spread, Traffic};

use crate::naming::{Entry, NamedBatch, OpeningDump};
use crate::recipe::Recipe;
use crate::recompute::recompute;
use crate::report::Backlog;

type Balances = BTreeMap<(String, Asset), u128>;

fn genesis(books: &Books) -> Balances {
    let mut held = Balances::new();
    for part in 0..OpeningDump(*books).parts() {
        OpeningDump(*books).rows(part, &mut |account, asset, amount| {
            assert!(held.insert((account.into(), asset), amount).is_none(), "an entry is repeated");
        });
    }
    held
}

/// Applies rows as the ledger is documented to, and panics at whatever it would reject.
fn apply(held: &mut Balances, batch: &NamedBatch) {
    let mut nets = BTreeMap::<_, i128>::new();
    for row in &*batch.rows {
        let key = (row.account.to_string(), row.asset);
        assert!(batch.kind == Kind::Changes || !nets.contains_key(&key), "a balance is repeated");
        *nets.entry(key).or_default() +=
            row.amount.0 as i128 * if row.sign == Sign::Minus { -1 } else { 1 };
    }
    for (key, net) in nets {
        let before = held.remove(&key).filter(|_| batch.kind == Kind::Changes).unwrap_or(0);
        let after = before.checked_add_signed(net).expect("no overdraft");
        held.extend((after > 0).then_some((key, after)));
    }
}

fn tree(books: &Books, held: &Balances) -> Subtree {
    let leaf = |((account, asset), &amount): (&(String, Asset), _)| {
        let tag = Secret(books.secret()).tag(&account.parse().unwrap(), asset);
        Leaf { path: tag.path(), value_hash: value_hash(&tag, Amount(amount), asset) }
    };
    let mut leaves: Vec<_> = held.iter().map(leaf).collect();
    leaves.sort();
    Subtree::of(&leaves, 0)
}

#[test]
fn genesis_has_exactly_the_entries_asked_for_and_the_root_of_a_dump() {
    for entries in (0..35).chain([30_720, 40_001]) {
        let books = Books::new(entries, entries);
        assert_eq!(genesis(&books).len() as u64, entries);
        let tree = recompute(&BalanceModel::new(books).at(0).unwrap());
        let dump = rootbook_admin::root(
            Dump::Generated(&OpeningDump(books)),
            &Secret(books.secret()),
            &Loading::default(),
        );
        assert_eq!((tree.root(), tree.count), dump.map(|dump| (dump.root, dump.entries)).unwrap());
    }
}

#[test]
fn the_model_knows_every_balance_at_every_batch() {
    let mixes = [(5, 5, 0), (100, 0, 0), (0, 100, 0), (5, 5, 30)];
    for (spread, (inserts, deletes, hot)) in [Spread::Uniform, Spread::Skewed]
        .into_iter()
        .flat_map(|spread| mixes.map(|mix| (spread, mix)))
    {
        let books = Books { room: 100, ..Books::new(500, 7) };
        let traffic = Traffic { changes: 200, spread, inserts, deletes, balances: 30, hot };
        let model = BalanceModel::new(books);
        let mut history = vec![genesis(&books)];
        for _ in 0..20 {
            let mut held = history.last().unwrap().clone();
            apply(&mut held, &NamedBatch::of(&books, &traffic.next_batch(&model), BatchId(1)));
            history.push(held);
        }
        model.forget_before(3);
        assert!(model.at(2).is_none() && model.at(21).is_none());
        for (batch, held) in history.iter().enumerate().skip(3) {
            let view = model.at(batch as u64).unwrap();
            for slot in 0..books.slots() + 10 {
                let Entry { account, asset } = Entry::of(&books, slot);
                let expected = held.get(&(account.to_string(), asset)).copied().unwrap_or(0);
                assert_eq!(view.balance(slot), expected, "{traffic:?}, batch {batch}, slot {slot}");
            }
            assert_eq!(recompute(&view), tree(&books, held), "{traffic:?}, batch {batch}");
        }
    }
}

#[test]
fn batches_have_the_mix_asked_for() {
    let books = Books::new(1_000_000, 3);
    let model = BalanceModel::new(books);
    let batch = Traffic { changes: 10_000, ..Traffic::KESTREL }.next_batch(&model);
    assert_eq!(batch.rows.len(), 10_000);
    let was_held = |slot| books.is_in_genesis(slot);
    let inserts = batch.rows.iter().filter(|&&(slot, _)| !was_held(slot)).count();
    let deletes = batch.rows.iter().filter(|&&(slot, _)| model.balance(slot) == 0).count();
    assert!((400..600).contains(&inserts) && (400..600).contains(&deletes), "{inserts}, {deletes}");
}

/// An insert that found no empty slot fell back on its last try, and was dropped if the batch
/// already gave that slot a balance.
#[test]
fn a_batch_of_balances_has_every_row_asked_for() {
    for spread in [Spread::Uniform, Spread::Skewed] {
        let traffic =
            Traffic { changes: 2000, spread, inserts: 50, deletes: 0, balances: 100, hot: 0 };
        assert_eq!(traffic.next_batch(&BalanceModel::new(Books::new(20_000, 1))).rows.len(), 2000);
    }
}

#[test]
fn skewed_traffic_favours_a_few_entries_and_reaches_them_all() {
    let mut random = Random::new(1, Purpose::Batch, 1);
    let busy = (0..10_000).filter(|_| Spread::Skewed.pick(21_000_000, &mut random) < 4095).count();
    assert!((4500..5100).contains(&busy), "{busy}");
    for slots in [1, 2, 3, 4, 7, 8, 21] {
        let picked: BTreeSet<_> =
            (0..2000).map(|_| Spread::Skewed.pick(slots, &mut random)).collect();
        assert!(picked.into_iter().eq(0..slots));
    }
}

#[test]
fn a_recipe_makes_the_same_books_again_after_a_run_was_cut_short() {
    let books = Books::new(1000, 5);
    let [first, lost, second] = [50, 60, 70].map(|changes| Traffic { changes, ..Traffic::KESTREL });
    let model = BalanceModel::new(books);
    for traffic in [first, first, first, second, second] {
        traffic.next_batch(&model);
    }
    let mut recipe = Recipe::new(books);
    assert!(recipe.replay(BatchNumber(1), 0).is_err());
    for (head, traffic) in [(0, first), (3, lost), (3, second)] {
        recipe.continue_with(BatchNumber(head), traffic);
    }
    let folder = tempfile::tempdir().unwrap();
    recipe.write(folder.path()).unwrap();
    let again = Recipe::read(folder.path()).unwrap().replay(BatchNumber(5), 0).unwrap();
    assert_eq!(recompute(&again.at(5).unwrap()), recompute(&model.at(5).unwrap()));
}

#[test]
fn a_stall_that_passes_is_not_a_growing_backlog() {
    assert!(!Backlog::of(&[]).backlog_grew);
    assert!(!Backlog::of(&[0, 1, 0, 9, 12, 3, 0, 1]).backlog_grew);
    assert!(Backlog::of(&[0, 1, 1, 2, 3, 3, 4, 5]).backlog_grew);
}

#[test]
fn each_account_has_a_name_of_its_own_in_every_form() {
    for (accounts, bytes) in [(Accounts::Numeric, 8), (Accounts::Uuid, 36), (Accounts::Long, 64)] {
        let held = genesis(&Books { accounts, ..Books::new(15_000, 1) });
        let names: BTreeSet<_> = held.keys().map(|(account, _)| account).collect();
        assert_eq!(names.len(), 2000);
        assert!(names.iter().all(|name| name.len() == bytes));
    }
}

#[test]
fn hot_entries_are_in_every_part_of_a_batch() {
    let traffic = Traffic { changes: 10_000, balances: 0, hot: 10, ..Traffic::KESTREL };
    let batch = traffic.next_batch(&BalanceModel::new(Books::new(1_000_000, 3)));
    for part in batch.rows.chunks(500) {
        assert!((25..80).contains(&part.iter().filter(|&&(slot, _)| slot < 16).count()));
    }
}

#[test]
fn rows_happen_in_order_at_uneven_times_up_to_the_close() {
    let (interval, mut random) = (Duration::from_millis(500), Random::new(1, Purpose::Arrivals, 1));
    for (rows, rush) in [(1, 0), (3, 20), (7, 100), (50_000, 0), (50_000, 20)] {
        let times = before_close(rows, interval, rush, &mut random);
        assert_eq!((times.len(), times[rows - 1]), (rows, Duration::ZERO));
        assert!(times[0] < interval && times.is_sorted_by(|early, late| early >= late));
    }

    let mut in_each_10_ms = [0; 50];
    for time in before_close(50_000, interval, 0, &mut random) {
        in_each_10_ms[time.as_millis() as usize / 10] += 1;
    }
    in_each_10_ms.sort_unstable();
    assert!(in_each_10_ms[0] > 0 && in_each_10_ms[49] > 4 * in_each_10_ms[0], "{in_each_10_ms:?}");

    let rushed = before_close(50_000, interval, 20, &mut random);
    assert_eq!(rushed.iter().filter(|&&time| time < RUSH).count(), 10_000);
}
