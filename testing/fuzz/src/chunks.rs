//! One chunk of a batch's rows, in each encoding.

use rootbook_client::submit::{ChunkBuilder, Encoding, Kind, Row, RowsChunk, Sign};

use crate::target::Target;

fn pack(kind: Kind, rows: &[Row]) -> RowsChunk {
    let mut builder = ChunkBuilder::new(kind);
    rows.iter().for_each(|row| builder.push(*row).unwrap());
    builder.pack()
}

fn seed(count: u32, account: fn(u32) -> String) -> Vec<u8> {
    let accounts: Vec<_> = (0..count).map(account).collect();
    let row = |(n, account): (u32, _)| Row {
        account,
        asset: format!("T{}", n % 150).parse().unwrap(),
        sign: if n % 2 == 0 { Sign::Plus } else { Sign::Minus },
        amount: u128::from(n) * 10u128.pow(n % 30),
    };
    let rows: Vec<_> = (0..).zip(accounts.iter().map(String::as_str)).map(row).collect();
    let chunk = pack(Kind::Changes, &rows);
    [&[chunk.encoding as u8][..], &(count as u16 - 1).to_be_bytes(), &chunk.bytes].concat()
}

/// The rows that a node reads are ones that a client could have built, and packing keeps them.
pub const CHUNKS: Target = Target {
    name: "chunks",
    seeds: || {
        vec![
            seed(1, |_| "é".to_owned()),
            seed(9, |n| format!("user-{:x}-{:X}", n % 7 * 977, n % 7 * 41)),
            seed(30, |n| format!("{}é{}", char::from(b'g' + n as u8 / 2), n * n)),
            seed(200, |n| (n % 170).to_string()),
        ]
    },
    check: |input| {
        let Some((&[choice, high, low], bytes)) = input.split_first_chunk() else { return false };
        let encoding = if choice & 1 == 0 { Encoding::Plain } else { Encoding::Packed };
        let kind = if choice & 2 == 0 { Kind::Changes } else { Kind::Balances };
        let count = 1 + u32::from(u16::from_be_bytes([high, low])) % RowsChunk::MAX_ROWS;
        let chunk = RowsChunk::new(0, count, encoding, bytes.to_vec().into());
        let mut scratch = Vec::new();
        let Ok(rows) = chunk.read(kind, &mut scratch) else { return false };
        assert_eq!(rows.len(), count as usize);
        assert_eq!(chunk.read(kind, &mut vec![0xff; 300]).unwrap(), rows);
        assert_eq!(pack(kind, &rows).read(kind, &mut Vec::new()).unwrap(), rows);
        true
    },
};
