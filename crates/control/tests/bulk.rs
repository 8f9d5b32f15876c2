//! The bulk load against the definition of the tree.

use std::io::Cursor;

use rootbook_admin::{Cluster, Commitment, root, summarize};
use rootbook_books::{Dump, Error, Generator, Input, Loading, Sorted};
use rootbook_control::{Plan, init_with};
use rootbook_protocol::{Amount, Asset, BatchNumber, Leaf, Secret, Slicing, Subtree, value_hash};

fn secret() -> Secret {
    Secret(std::array::from_fn(|index| index as u8))
}

fn dump(rows: &str) -> Dump<'static> {
    Dump::File(Input::from_stream(Cursor::new(format!("account,asset,balance\n{rows}"))))
}

fn root_in_runs_of(run_rows: usize, dump: Dump) -> Result<Commitment, Error> {
    root(dump, &secret(), &Loading { run_rows, ..Loading::default() })
}

/// This many rows, of which every seventh is zero.
struct Counting(u64);

impl Counting {
    fn row(index: u64) -> (String, Asset, Amount) {
        let asset = format!("A{}", index % 11).parse().unwrap();
        ((index / 3).to_string(), asset, Amount(u128::from(index % 7) * u128::from(index)))
    }

    fn csv(&self) -> String {
        let rows = (0..self.0).map(Self::row);
        rows.map(|(account, asset, amount)| format!("{account},{asset},{amount}\n")).collect()
    }

    fn by_definition(&self) -> Commitment {
        let rows = (0..self.0).map(Self::row).filter(|(_, _, amount)| !amount.is_zero());
        let leaf = |(account, asset, amount): (String, Asset, Amount)| {
            let tag = secret().tag(&account.parse().unwrap(), &asset);
            Leaf { path: tag.path(), value_hash: value_hash(&tag, amount, &asset) }
        };
        let mut leaves: Vec<_> = rows.map(leaf).collect();
        leaves.sort();
        Commitment { root: Subtree::of(&leaves, 0).root(), entries: leaves.len() as u64 }
    }
}

impl Generator for Counting {
    fn parts(&self) -> u64 {
        self.0.div_ceil(5000)
    }

    fn rows(&self, part: u64, emit: &mut dyn FnMut(&str, Asset, u128)) {
        for (account, asset, amount) in (part * 5000..self.0).take(5000).map(Self::row) {
            emit(&account, asset, amount.0);
        }
    }

    fn rows_hint(&self) -> u64 {
        self.0
    }
}

#[test]
fn the_worked_example_has_its_root() {
    let found =
        root_in_runs_of(100, dump("1001,BTC,0.5\n1001,USDT,1250.75\n1002,BTC,2\n")).unwrap();
    let expected = "fda7e7d10d6f8b6d15083b50ad430be3648ee4074514e6b5751dacd195c33cfd";
    assert_eq!((found.root.to_string().as_str(), found.entries), (expected, 3));
}

#[test]
fn files_and_generators_give_the_defined_root_at_any_run_size() {
    for books in [0, 1, 2, 3, 300, 20_000].map(Counting) {
        let expected = books.by_definition();
        for run_rows in [2, 50, 1 << 18] {
            assert_eq!(root_in_runs_of(run_rows, dump(&books.csv())).unwrap(), expected);
            assert_eq!(root_in_runs_of(run_rows, Dump::Generated(&books)).unwrap(), expected);
        }
    }
}

/// Enough rows that every pile overflows to its file, and reads straddle the file and the buffer.
#[test]
fn piles_that_reach_the_disk_give_the_defined_root_and_leave_nothing() {
    let (books, scratch) = (Counting(1_300_000), tempfile::tempdir().unwrap());
    let loading = Loading { scratch: scratch.path().into(), run_rows: 1000, ..Loading::default() };
    assert_eq!(root(Dump::Generated(&books), &secret(), &loading).unwrap(), books.by_definition());
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);

    let nowhere = Loading { scratch: scratch.path().join("missing"), ..loading };
    assert!(matches!(root(Dump::Generated(&books), &secret(), &nowhere), Err(Error::Write(_))));
}

#[test]
fn a_duplicate_names_both_lines_however_far_apart() {
    let far = format!("kim,btc,0\n{}kim,BTC,2\n", Counting(100_000).csv());
    let message = root_in_runs_of(1 << 18, dump(&far)).unwrap_err().to_string();
    assert!(message.starts_with("line 100003: duplicate of line 2"), "{message}");

    let message = root_in_runs_of(50, dump(&"kim,BTC,1\n".repeat(10_000))).unwrap_err().to_string();
    assert!(message.starts_with("line 3: duplicate of line 2"), "{message}");
}

#[test]
fn made_up_books_summed_a_range_at_a_time_have_the_summary_of_their_file() {
    let books = Counting(20_000);
    for (bits, pass_rows) in [(0, 7_000), (6, 3_000), (8, 900)] {
        let (slicing, loading) = (Slicing::new(bits).unwrap(), Loading::default());
        let whole = summarize(dump(&books.csv()), &secret(), slicing, &loading).unwrap();
        let in_passes = Loading { pass_rows, ..loading };
        let summary = summarize(Dump::Generated(&books), &secret(), slicing, &in_passes).unwrap();
        assert_eq!(summary, whole);
        let subtrees = summary.slices.iter().map(|slice| slice.subtree());
        assert_eq!(Commitment::of(slicing, subtrees), books.by_definition());
    }
}

#[test]
fn the_earliest_fault_is_reported_whichever_thread_finds_one_first() {
    let file = format!("{}{}", Counting(100_000).csv(), "a,A,x\n".repeat(600_000));
    let message = root_in_runs_of(1 << 18, dump(&file)).unwrap_err().to_string();
    assert!(message.starts_with("line 100002: "), "{message}");
}

#[test]
fn assets_are_listed_in_byte_order_and_only_with_a_balance() {
    let sorted =
        Sorted::new(dump("a,Z,1\nb,M,0\nc,B,2\n"), &secret(), &Loading::default()).unwrap();
    assert_eq!(sorted.assets().names(), ["B", "Z"].map(|name| name.parse().unwrap()));
    let records = sorted.slices(Slicing::new(0).unwrap(), |_, runs| {
        Ok(runs.flat_map(|run| run.unwrap()).collect::<Vec<_>>())
    });
    let mut held: Vec<_> =
        records.unwrap()[0].iter().map(|(_, one)| (one.asset, one.amount)).collect();
    held.sort();
    assert_eq!(held, [(0, "2".parse().unwrap()), (1, Amount::ONE)]);
}

#[test]
fn a_slice_comes_with_the_lines_that_lead_back_to_its_accounts() {
    // Several blocks, each row on two lines.
    let account = |index: u64| format!("{index}\n{}", "x".repeat(100));
    let rows: String = (0..25_000).map(|index| format!("\"{}\",BTC,1\n", account(index))).collect();
    let tag = |index| secret().tag(&account(index).parse().unwrap(), &"BTC".parse().unwrap());
    for (bits, slice) in [(0, 0), (3, 7), (8, 5)] {
        let slicing = Slicing::new(bits).unwrap();
        let mut wanted = Vec::from_iter((0..25_000).map(|index| (tag(index), 2 + 2 * index)));
        wanted.retain(|(tag, _)| slicing.slice_of(&tag.path()) == slice);
        wanted.sort_by_cached_key(|(tag, _)| tag.path());
        let found =
            Sorted::slice_with_lines(dump(&rows), &secret(), &Loading::default(), (slicing, slice));
        let found = found.unwrap().1.into_iter().map(|(record, line)| (record.tag, line));
        assert!(found.eq(wanted));
    }
    let on_line = |line| {
        let Dump::File(input) = dump(&rows) else { unreachable!() };
        rootbook_books::account_on_line(input, line).unwrap().map(|it| it.as_str().to_owned())
    };
    for index in [0, 12_345, 24_999] {
        assert_eq!(on_line(2 + 2 * index), Some(account(index)));
    }
    assert_eq!([1, 3, 50_002].map(on_line), [None, None, None]);
}

#[test]
fn a_file_that_is_read_a_range_at_a_time_reaches_the_store_whole() {
    // Enough for the snapshot to have two parts.
    let (books, scratch) = (Counting(1_300_000), tempfile::tempdir().unwrap());
    let (file, cluster) = (scratch.path().join("books.csv"), scratch.path().join("c"));
    std::fs::write(&file, format!("account,asset,balance\n{}", books.csv())).unwrap();
    let plan = Plan { no_data: true, auditors: 0, secret: Some(secret()), ..Plan::default() };
    let loading = Loading { pass_rows: 1_000_000, ..Loading::default() };
    init_with(&cluster, &plan, Dump::File(Input::open(&file).unwrap()), loading).unwrap();

    let stored = async {
        let kept = Cluster::open(&cluster).unwrap().history().unwrap().current().await.unwrap();
        let header = kept.claimed_headers(BatchNumber::GENESIS).await.unwrap()[0].header;
        let mut entries = 0;
        for slice in 0..header.slicing.count() {
            let records = kept.store.slice(kept.policy.newest_run(), &header, slice).await;
            entries += records.unwrap().len() as u64;
        }
        Commitment { root: header.post_root, entries }
    };
    assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(stored), books.by_definition());
}
