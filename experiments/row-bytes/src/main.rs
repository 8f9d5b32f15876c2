//! Bytes, encoding time and decoding time for a row: `row-bytes ROWS_A_FRAME [trades]`.

mod codecs;
mod names;
mod product;
mod traffic;

use std::hint::black_box;
use std::time::Instant;

use codecs::{Codec, Columns, Plain};
use names::{Compressed, Compressor, Names, Once, Raw, Shapes, Templates};

const ROWS: usize = 50_000;
const PASSES: u64 = 9;

fn columns(names: impl Names + 'static) -> Box<dyn Codec> {
    Box::new(Columns { names, asset_table: true, powers: true })
}

fn options() -> Vec<(&'static str, Box<dyn Codec>)> {
    let zstd = Compressor::zstd;
    vec![
        ("plain", Box::new(Plain(Compressor::None))),
        ("plain, lz4", Box::new(Plain(Compressor::Lz4))),
        ("plain, zstd -3", Box::new(Plain(zstd(-3, 0)))),
        ("plain, zstd 1", Box::new(Plain(zstd(1, 0)))),
        ("plain, zstd 3", Box::new(Plain(zstd(3, 0)))),
        ("asset table", Box::new(Columns { names: Raw, asset_table: true, powers: false })),
        ("powers of ten", Box::new(Columns { names: Raw, asset_table: false, powers: true })),
        ("both", columns(Raw)),
        ("+ lz4", columns(Compressed(Raw, Compressor::Lz4))),
        ("+ zstd 1", columns(Compressed(Raw, zstd(1, 0)))),
        ("+ zstd 1, long matches", columns(Compressed(Raw, zstd(1, 7)))),
        ("+ zstd 1, read by ruzstd", columns(Compressed(Raw, Compressor::rust_zstd()))),
        ("+ deflate 1", columns(Compressed(Raw, Compressor::Deflate))),
        ("+ shapes", columns(Shapes)),
        ("+ templates", columns(Templates)),
        ("+ once", columns(Once(Raw))),
        ("+ once, templates", columns(Once(Templates))),
        ("+ once, zstd long", columns(Once(Compressed(Raw, zstd(1, 7))))),
    ]
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let frame_rows = arguments.get(1).map_or(1000, |rows| rows.parse().expect("a count of rows"));
    let trades = arguments.get(2).is_some_and(|word| word == "trades");
    let mut options = options();
    let mut table: Vec<_> = options.iter().map(|(name, _)| format!("| {name} |")).collect();
    for (_, namer) in traffic::NAMES {
        let mut best = vec![(0, u128::MAX, u128::MAX); options.len()];
        // Each pass has new rows, so that no branch is learnt.
        for seed in 0..PASSES {
            let rows = traffic::rows(*namer, trades, ROWS, seed);
            for ((_, codec), best) in options.iter_mut().zip(&mut best) {
                let (mut bytes, mut encoding, mut decoding) = (0, 0, 0);
                for rows in rows.chunks(frame_rows) {
                    let began = Instant::now();
                    let frame = codec.encode(rows);
                    encoding += began.elapsed().as_nanos();
                    let began = Instant::now();
                    codec.decode(rows.len(), &frame, &mut |read| _ = black_box(read));
                    decoding += began.elapsed().as_nanos();
                    codec.decode(rows.len(), &frame, &mut |read| assert_eq!(read, rows));
                    bytes += frame.len();
                }
                *best = (bytes, encoding.min(best.1), decoding.min(best.2));
            }
        }
        for (line, (bytes, encoding, decoding)) in table.iter_mut().zip(best) {
            let (bytes, rows) = (bytes as f64 / ROWS as f64, ROWS as u128);
            *line += &format!(" {bytes:.1} / {} / {} |", encoding / rows, decoding / rows);
        }
    }
    table.extend(product::table(frame_rows, trades));
    let names: Vec<_> = traffic::NAMES.iter().map(|(name, _)| *name).collect();
    println!("| Bytes / ns to encode / ns to decode | {} |", names.join(" | "));
    println!("|{}\n{}", "---|".repeat(names.len() + 1), table.join("\n"));
}
