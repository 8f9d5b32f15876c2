use rand::prelude::*;

use super::*;
use crate::{ChunkBuilder, Encoding, RowsChunk, Sign};

fn row<'a>(account: &'a str, asset: &str, sign: Sign, amount: u128) -> Row<'a> {
    Row { account, asset: asset.parse().unwrap(), sign, amount }
}

fn chunk(rows: &[Row]) -> RowsChunk {
    let mut builder = ChunkBuilder::new(Kind::Changes);
    rows.iter().for_each(|row| builder.push(*row).unwrap());
    builder.pack()
}

fn text(random: &mut StdRng, alphabet: &str, length: usize) -> String {
    (0..length).map(|_| alphabet.chars().choose(random).unwrap()).collect()
}

#[test]
fn the_documented_chunk() {
    let quarter = 10u128.pow(18) / 4;
    let rows = [
        row("1001", "BTC", Sign::Minus, quarter),
        row("1002", "BTC", Sign::Plus, quarter),
        row("1001", "EUR", Sign::Plus, 9000 * 10u128.pow(18)),
    ];
    let documented = "03 00 03425443 d6 19  03 00 56 19  8000 01 03455552 68 2328  31 30 30 fe12";
    assert_eq!(hex::encode(chunk(&rows).bytes), documented.replace(' ', ""));
}

#[test]
fn any_rows_come_back_exactly() {
    let alphabets = ["07", "0123456789abcdef", "09AF", "aA", "/:@G`g", "-", "é1", "\0\u{10ffff}"];
    let mut packed = 0;
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let count = *[1, 2, 3, 50, 300].choose(random).unwrap();
        let count = if seed == 0 { RowsChunk::MAX_ROWS as usize } else { count };
        let pattern = Vec::from_iter((0..32).map(|_| *alphabets.choose(random).unwrap()));
        let account = |_| match random.random_range(0..10) {
            0 => text(random, "0a", 128),
            _ => {
                let places = &pattern[..*[1, 8, 9, 32].choose(random).unwrap()];
                places.iter().map(|alphabet| text(random, alphabet, 1)).collect()
            }
        };
        let accounts: Vec<String> = (0..count).map(account).collect();
        let rows = accounts.iter().map(|account| {
            let power = 10u128.pow(random.random_range(0..39));
            let size = *[u128::MAX, random.random()].choose(random).unwrap();
            let amount = size.unbounded_shr(random.random_range(0..129)) / power * power;
            let sign = if amount > 0 && random.random() { Sign::Minus } else { Sign::Plus };
            row(account, &format!("T{}", random.random_range(0..=count)), sign, amount)
        });
        let rows: Vec<_> = rows.collect();
        let chunk = chunk(&rows);
        packed += usize::from(chunk.encoding == Encoding::Packed);
        assert_eq!(chunk.read(Kind::Changes, &mut vec![7; 99]).unwrap(), rows, "seed {seed}");
    }
    assert!((150..300).contains(&packed), "both encodings were chosen: {packed}");
}

#[test]
fn uuids_take_sixteen_bytes_in_either_case_and_beside_other_names() {
    let random = &mut StdRng::seed_from_u64(1);
    for digits in ["0123456789abcdef", "0123456789ABCDEF"] {
        let uuid = |_| [8, 4, 4, 4, 12].map(|length| text(random, digits, length)).join("-");
        let accounts: Vec<_> = (0..500).map(uuid).chain(["fees".to_owned()]).collect();
        let rows = Vec::from_iter(accounts.iter().map(|name| row(name, "BTC", Sign::Plus, 0)));
        assert!(chunk(&rows).bytes.len() <= 500 * (3 + 16) + 50);
    }
}

#[test]
fn faults_are_refused_and_named() {
    let read = |kind, count: u32, bytes: &str| {
        let bytes = hex::decode(bytes.replace(' ', "")).unwrap();
        read(kind, 10..10 + count, &bytes, &mut Vec::new()).map(|rows| rows.len())
    };
    assert_eq!(read(Kind::Changes, 1, "00 00 0141 8105 37"), Ok(1));
    let negative = Err(Malformed::NegativeBalance { row: 10 });
    assert_eq!(read(Kind::Balances, 1, "00 00 0141 8105 37"), negative);
    let too_large = format!("00 00 0141 21{} 37", "ff".repeat(16));
    for (why, count, bytes, fault) in [
        ("a byte too many", 1, "00 00 0141 00 37 00", Malformed::Format),
        ("no columns", 1, "00 00 0141 00", Malformed::Format),
        ("an account not yet given", 1, "8000 00 0141 00", Malformed::Format),
        ("an asset not yet given", 1, "00 01 00 37", Malformed::Format),
        ("an eighth power", 1, "00 00 0141 77 37", Malformed::Format),
        ("past 2^128", 1, &too_large, Malformed::Format),
        ("a lower-case asset", 1, "00 00 0161 00 37", Malformed::Asset { row: 10 }),
        ("not UTF-8", 2, "00 00 0141 00 00 00 00 fd37c3", Malformed::Account { row: 11 }),
    ] {
        assert_eq!(read(Kind::Changes, count, bytes), Err(fault), "{why}");
    }
}
