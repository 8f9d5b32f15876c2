//! The product's two encodings. Unlike the other options, they hash each chunk and check each row.

use std::hint::black_box;
use std::time::Instant;

use rootbook_submit::{ChunkBuilder, Kind, Row, RowsBuilder, RowsChunk, Sign};

use crate::{PASSES, ROWS, traffic};

fn plain(rows: &[Row], _: usize) -> Vec<RowsChunk> {
    let mut builder = RowsBuilder::new(Kind::Changes);
    rows.iter().for_each(|row| builder.push(*row).unwrap());
    builder.finish().to_chunks().collect()
}

fn packed(rows: &[Row], size: usize) -> Vec<RowsChunk> {
    let mut builder = ChunkBuilder::new(Kind::Changes);
    let chunk = |rows: &[Row]| {
        rows.iter().for_each(|row| builder.push(*row).unwrap());
        builder.take().pack()
    };
    rows.chunks(size).map(chunk).collect()
}

fn measure(
    encode: fn(&[Row], usize) -> Vec<RowsChunk>,
    rows: &[traffic::Row],
    size: usize,
) -> [f64; 3] {
    let rows = Vec::from_iter(rows.iter().map(|row| Row {
        account: row.account,
        asset: str::from_utf8(row.asset).unwrap().parse().unwrap(),
        sign: if row.is_debit { Sign::Minus } else { Sign::Plus },
        amount: row.amount,
    }));
    let began = Instant::now();
    let chunks = encode(&rows, size);
    let (encoding, began, mut scratch) = (began.elapsed(), Instant::now(), Vec::new());
    chunks.iter().for_each(|chunk| _ = black_box(chunk.read(Kind::Changes, &mut scratch).unwrap()));
    let decoding = began.elapsed();
    let bytes: usize = chunks.iter().map(|chunk| chunk.bytes.len()).sum();
    [bytes as u128, encoding.as_nanos(), decoding.as_nanos()].map(|sum| sum as f64 / ROWS as f64)
}

pub fn table(frame_rows: usize, trades: bool) -> [String; 2] {
    let mut lines = ["| product, plain |".to_owned(), "| product, packed |".to_owned()];
    for (_, namer) in traffic::NAMES {
        for (line, encode) in lines.iter_mut().zip([plain, packed]) {
            let pass =
                |seed| measure(encode, &traffic::rows(*namer, trades, ROWS, seed), frame_rows);
            let least = |a: [f64; 3], b: [f64; 3]| [b[0], a[1].min(b[1]), a[2].min(b[2])];
            let [bytes, encoding, decoding] = (0..PASSES).map(pass).reduce(least).unwrap();
            *line += &format!(" {bytes:.1} / {encoding:.0} / {decoding:.0} |");
        }
    }
    lines
}
