//! A batch's bytes, for each way in that the manual gives.

use rootbook_checker::spec::sha256;
use rootbook_workload::{Batch as Rows, Books, Kind, Slot};
use std::collections::{BTreeMap, HashMap};

use super::batch::Batch;

const ROWS_IN_A_REQUESTS_CHUNK: usize = 512;
const MOST_ROWS_IN_A_CHUNK: usize = 4096;
/// The powers of ten that a packed amount can leave out.
const SCALES: [u32; 7] = [0, 9, 10, 12, 14, 16, 18];

/// One submit of an open batch, cut at random, with both encodings mixed.
pub struct Frames {
    pub submit: [u8; 16],
    pub chunks: Vec<Chunk>,
    table: Vec<u8>,
}

pub struct Chunk {
    pub first_row: u32,
    pub head: Vec<u8>,
    pub rows: Vec<u8>,
}

impl Frames {
    pub fn cut(books: &Books, batch: &Batch) -> Self {
        let all = &batch.rows.rows;
        let most = (all.len() / 8).clamp(1, MOST_ROWS_IN_A_CHUNK);
        let (mut chunks, mut table) = (Vec::new(), empty_table(&batch.rows));
        let mut first = 0;
        while first < all.len() {
            let count = fastrand::usize(1..=most >> fastrand::u32(..=most.ilog2().min(6)));
            let count = count.min(all.len() - first);
            let is_packed = fastrand::bool();
            let rows = if is_packed { packed } else { plain }(books, &all[first..first + count]);
            let line = table_line(&rows);
            let [first_row, count_bytes] = [first, count].map(|it| (it as u32).to_be_bytes());
            let head = checked(&[b"R", &first_row, &count_bytes, &[is_packed.into()], &line]);
            table.extend(line);
            chunks.push(Chunk { first_row: first as u32, head, rows });
            first += count;
        }
        Self { submit: fastrand::u128(..).to_be_bytes(), chunks, table }
    }

    pub fn open(&self, batch: &Batch, term: u64) -> Vec<u8> {
        let (id, kind) = (batch.id.to_be_bytes(), &self.table[..1]);
        checked(&[b"O\x01", &id, &term.to_be_bytes(), kind, &self.submit])
    }

    pub fn close(&self, batch: &Batch, ticket: u64, closed_ms: u64) -> Vec<u8> {
        checked(&[
            b"C",
            &ticket.to_be_bytes(),
            &(batch.rows.rows.len() as u32).to_be_bytes(),
            &sha256(&[&self.table]),
            &[1],
            &closed_ms.to_be_bytes(),
            &after(batch, ticket),
            &[0; 33],
        ])
    }

    /// The whole body, as what a CRC covers and what a chunk's hash does, in turn.
    pub fn parts(&self, batch: &Batch, ticket: u64, term: u64, closed_ms: u64) -> Vec<Vec<u8>> {
        let mut parts = vec![self.open(batch, term), Vec::new()];
        parts.extend(self.chunks.iter().flat_map(|chunk| [chunk.head.clone(), chunk.rows.clone()]));
        parts.push(self.close(batch, ticket, closed_ms));
        parts
    }
}

pub fn abort() -> Vec<u8> {
    checked(&[b"A"])
}

pub fn keep_alive() -> Vec<u8> {
    checked(&[b"K"])
}

/// Gives the head and the table, and then the chunks.
pub fn request(books: &Books, batch: &Batch, ticket: u64, term: u64) -> [Vec<u8>; 2] {
    let chunks: Vec<_> =
        batch.rows.rows.chunks(ROWS_IN_A_REQUESTS_CHUNK).map(|rows| plain(books, rows)).collect();
    let mut table = empty_table(&batch.rows);
    table.extend(chunks.iter().flat_map(|chunk| table_line(chunk)));
    let numbers = [batch.id, ticket, term].map(u64::to_be_bytes).concat();
    let head = checked(&[b"RBRQ\x01", &numbers, &after(batch, ticket), &sha256(&[&table])]);
    [[head, table].concat(), chunks.concat()]
}

fn checked(parts: &[&[u8]]) -> Vec<u8> {
    let mut bytes = parts.concat();
    bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
    bytes
}

fn after(batch: &Batch, ticket: u64) -> Vec<u8> {
    [&[1][..], &batch.after.to_be_bytes(), &batch.behind.unwrap_or(ticket).to_be_bytes()].concat()
}

fn empty_table(rows: &Rows) -> Vec<u8> {
    [&[1 + u8::from(rows.kind == Kind::Balances)][..], &(rows.rows.len() as u32).to_be_bytes()]
        .concat()
}

fn table_line(chunk: &[u8]) -> Vec<u8> {
    [&(chunk.len() as u32).to_be_bytes()[..], &sha256(&[chunk])].concat()
}

fn plain(books: &Books, rows: &[(Slot, i128)]) -> Vec<u8> {
    let mut chunk = Vec::new();
    for &(slot, amount) in rows {
        put_text(&mut chunk, &books.account(slot));
        put_text(&mut chunk, books.asset(slot));
        put_amount(&mut chunk, amount, 0);
    }
    chunk
}

fn packed(books: &Books, rows: &[(Slot, i128)]) -> Vec<u8> {
    let mut chunk = Vec::new();
    let (mut accounts, mut assets) = (HashMap::new(), HashMap::new());
    let mut by_length: BTreeMap<usize, Vec<String>> = BTreeMap::new();
    for &(slot, amount) in rows {
        let account = books.account(slot);
        if let Some(number) = accounts.get(&account) {
            put_index(&mut chunk, 128 + number);
        } else {
            put_index(&mut chunk, account.len() - 1);
            accounts.insert(account.clone(), accounts.len());
            by_length.entry(account.len()).or_default().push(account);
        }
        let known = assets.len();
        let number = *assets.entry(books.asset_number(slot)).or_insert(known);
        put_index(&mut chunk, number);
        if number == known {
            put_text(&mut chunk, books.asset(slot));
        }
        let scale = SCALES.iter().rposition(|&power| amount % 10i128.pow(power) == 0);
        put_amount(&mut chunk, amount, scale.filter(|_| amount != 0).unwrap_or(0));
    }
    for (length, accounts) in by_length {
        for place in 0..length {
            let column: Vec<_> = accounts.iter().map(|account| account.as_bytes()[place]).collect();
            put_column(&mut chunk, &column);
        }
    }
    chunk
}

fn put_column(chunk: &mut Vec<u8>, column: &[u8]) {
    if column.iter().all(|byte| *byte == column[0]) {
        chunk.push(column[0]);
    } else if column.iter().all(u8::is_ascii_digit) {
        // Decimal digits are hex digits in either case.
        chunk.push(fastrand::u8(0xfe..));
        chunk.extend(column.chunks(2).map(|pair| pair[0] << 4 | pair.get(1).unwrap_or(&0) & 15));
    } else {
        chunk.push(0xfd);
        chunk.extend(column);
    }
}

fn put_index(chunk: &mut Vec<u8>, index: usize) {
    match index {
        ..128 => chunk.push(index as u8),
        _ => chunk.extend((0x8000 + (index - 128) as u16).to_be_bytes()),
    }
}

fn put_text(chunk: &mut Vec<u8>, text: &str) {
    chunk.push(text.len() as u8);
    chunk.extend(text.as_bytes());
}

fn put_amount(chunk: &mut Vec<u8>, amount: i128, scale: usize) {
    let size = amount.unsigned_abs() / 10u128.pow(SCALES[scale]);
    let digits = &size.to_be_bytes()[size.leading_zeros() as usize / 8..];
    chunk.push((17 * scale + digits.len()) as u8 | if amount < 0 { 0x80 } else { 0 });
    chunk.extend(digits);
}
