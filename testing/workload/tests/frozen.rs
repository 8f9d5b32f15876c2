//! If this fails, speed figures no longer compare with earlier ones, and the `load.json` of an
//! existing cluster no longer describes its batches. Do not update the digests.

use std::fmt::Write;

use rootbook_workload::keys::scramble;
use rootbook_workload::{Accounts, BalanceModel, Books, Spread, Traffic};

#[test]
fn a_seed_gives_the_benchmark_the_same_rows_as_ever() {
    let skewed = Traffic { spread: Spread::Skewed, hot: 20, ..Traffic::KESTREL };
    let churn = Traffic { inserts: 40, deletes: 40, balances: 50, ..Traffic::KESTREL };
    for (accounts, traffic, digest) in [
        (Accounts::Numeric, Traffic::KESTREL, 16426231076205856007),
        (Accounts::Uuid, skewed, 16113407399947267841),
        (Accounts::Long, churn, 7317248798825376031),
    ] {
        let books = Books { accounts, ..Books::new(1_000_000, 7) };
        let (model, mut text) = (BalanceModel::new(books), format!("{:?}", books.secret()));
        for _ in 0..10 {
            let batch = Traffic { changes: 2000, ..traffic }.next_batch(&model);
            write!(text, "{:?}", batch.kind).unwrap();
            for (slot, amount) in batch.rows {
                writeln!(text, "{},{},{amount}", books.account(slot), books.asset(slot)).unwrap();
            }
        }
        let found = text.bytes().fold(0, |digest, byte| scramble(digest ^ u64::from(byte)));
        assert_eq!(found, digest, "{traffic:?}");
    }
}
