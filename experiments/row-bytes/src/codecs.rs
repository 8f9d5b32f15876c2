//! Ways to hold a whole frame.

use foldhash::HashMap;

use crate::names::{Compressor, Names, put_index, take, take_index};
use crate::traffic::Row;

pub trait Codec {
    fn encode(&mut self, rows: &[Row]) -> Vec<u8>;
    fn decode(&mut self, count: usize, bytes: &[u8], take: &mut dyn FnMut(&[Row]));
}

fn put_digits(out: &mut Vec<u8>, marker: u8, digits: u128) {
    let length = 16 - digits.leading_zeros() as usize / 8;
    let end = out.len() + 1 + length;
    out.push(marker + length as u8);
    out.extend_from_slice(&digits.to_le_bytes());
    out.truncate(end);
}

fn take_digits(rest: &mut &[u8], length: u8) -> u128 {
    let ahead = rest.first_chunk().copied();
    let digits = take(rest, length.into());
    match ahead {
        Some(ahead) => u128::from_le_bytes(ahead) & !u128::MAX.unbounded_shl(8 * u32::from(length)),
        None => digits.iter().rev().fold(0, |sum, &digit| sum << 8 | u128::from(digit)),
    }
}

fn take_text<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let length = take(rest, 1)[0];
    take(rest, length.into())
}

/// Row after row, and perhaps compressed as a whole.
pub struct Plain(pub Compressor);

impl Codec for Plain {
    fn encode(&mut self, rows: &[Row]) -> Vec<u8> {
        let mut out = Vec::with_capacity(rows.len() * 96);
        for row in rows {
            for text in [row.account.as_bytes(), row.asset] {
                out.push(text.len() as u8);
                out.extend_from_slice(text);
            }
            put_digits(&mut out, u8::from(row.is_debit) << 7, row.amount);
        }
        self.0.compress(out)
    }

    fn decode(&mut self, count: usize, bytes: &[u8], give: &mut dyn FnMut(&[Row])) {
        let bytes = self.0.decompress(bytes);
        let rest = &mut &bytes[..];
        let row = |_| {
            let (account, asset) = (str::from_utf8(take_text(rest)).unwrap(), take_text(rest));
            let marker = take(rest, 1)[0];
            Row { account, asset, is_debit: marker > 127, amount: take_digits(rest, marker & 127) }
        };
        give(&Vec::from_iter((0..count).map(row)));
    }
}

const POWERS: [u32; 7] = [0, 9, 10, 12, 14, 16, 18];

/// Assets and amounts first, and then the names.
pub struct Columns<N> {
    pub names: N,
    pub asset_table: bool,
    pub powers: bool,
}

/// Ten to each power, the inverse of five to it, and the largest quotient.
const SCALES: [(u128, u128, u128); 7] = {
    let (mut scales, mut at) = ([(0, 0, 0); 7], 0);
    while at < 7 {
        let scale = 10u128.pow(POWERS[at]);
        scales[at] = (scale, (u128::MAX / 5 * 4 + 1).wrapping_pow(POWERS[at]), u128::MAX / scale);
        at += 1;
    }
    scales
};

impl<N: Names> Codec for Columns<N> {
    fn encode(&mut self, rows: &[Row]) -> Vec<u8> {
        let mut out = Vec::with_capacity(rows.len() * 96);
        let mut assets = HashMap::with_capacity_and_hasher(200, Default::default());
        for row in rows {
            let next = assets.len();
            let index = if self.asset_table { *assets.entry(row.asset).or_insert(next) } else { 0 };
            if self.asset_table {
                put_index(&mut out, index);
            }
            if index == next {
                out.push(row.asset.len() as u8);
                out.extend_from_slice(row.asset);
            }
            let quotient =
                |at: usize| row.amount.wrapping_mul(SCALES[at].1).rotate_right(POWERS[at]);
            let exact = (1..7).filter(|&at| quotient(at) <= SCALES[at].2);
            let at = if self.powers { exact.count() } else { 0 };
            put_digits(&mut out, (u8::from(row.is_debit) << 7) | (17 * at as u8), quotient(at));
        }
        self.names.encode(&Vec::from_iter(rows.iter().map(|row| row.account.as_bytes())), &mut out);
        out
    }

    fn decode(&mut self, count: usize, mut rest: &[u8], give: &mut dyn FnMut(&[Row])) {
        let (mut assets, mut text) = (Vec::new(), Vec::with_capacity(count * 64));
        let row = |_| {
            let index = if self.asset_table { take_index(&mut rest) } else { assets.len() };
            if index == assets.len() {
                assets.push(take_text(&mut rest));
            }
            let marker = take(&mut rest, 1)[0];
            let scale = SCALES[usize::from(marker & 127) / 17].0;
            let amount = take_digits(&mut rest, (marker & 127) % 17).checked_mul(scale).unwrap();
            Row { account: "", asset: assets[index], is_debit: marker > 127, amount }
        };
        let mut rows = Vec::from_iter((0..count).map(row));
        let places = self.names.decode(count, rest, &mut text);
        let text = str::from_utf8(&text).unwrap();
        rows.iter_mut().zip(places).for_each(|(row, (start, end))| row.account = &text[start..end]);
        give(&rows);
    }
}
