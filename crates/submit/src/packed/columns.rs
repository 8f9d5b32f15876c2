//! Accounts of one length, written one above another and sent a column at a time.
//!
//! Names that a program makes up have their fixed parts and their digits in fixed places. So a column
//! is often one byte all the way down, or hex digits, which take four bits. Nothing here knows what a
//! UUID or a number is, so every name comes back exactly.

use rootbook_protocol::Account;

use crate::Malformed;
use crate::plain::{take, take_byte};

// UTF-8 has none of these, so any other first byte can stand for a column of itself.
const ANY_BYTES: u8 = 0xfd;
const LOWER_HEX: u8 = 0xfe;
const UPPER_HEX: u8 = 0xff;

/// Where accounts lie once those of each length are together, shortest first.
struct Groups {
    /// By length. A group ends where the next begins.
    starts: [usize; Account::MAX_BYTES + 2],
}

impl Groups {
    fn of(lengths: impl Iterator<Item = usize>) -> Self {
        let mut starts = [0; Account::MAX_BYTES + 2];
        lengths.for_each(|length| starts[length + 1] += length);
        (1..starts.len()).for_each(|length| starts[length] += starts[length - 1]);
        Self { starts }
    }

    fn bytes(&self) -> usize {
        self.starts[Account::MAX_BYTES + 1]
    }

    /// Each length that some account has, and where its group lies.
    fn iter(&self) -> impl Iterator<Item = (usize, std::ops::Range<usize>)> {
        let all = self.starts.windows(2).map(|pair| pair[0]..pair[1]).enumerate();
        all.filter(|(_, group)| !group.is_empty())
    }

    /// Given each account's length in turn, tells where it lies.
    fn places(&self) -> impl FnMut(usize) -> std::ops::Range<usize> + use<> {
        let mut next = self.starts;
        move |length| {
            next[length] += length;
            next[length] - length..next[length]
        }
    }
}

pub fn put(out: &mut Vec<u8>, accounts: &[&[u8]]) {
    let groups = Groups::of(accounts.iter().map(|account| account.len()));
    let (mut text, mut place_of) = (vec![0; groups.bytes()], groups.places());
    accounts.iter().for_each(|account| text[place_of(account.len())].copy_from_slice(account));
    let mut column = Vec::with_capacity(accounts.len() + 1);
    for (length, group) in groups.iter() {
        for place in 0..length {
            column.clear();
            column.extend(text[group.clone()].chunks_exact(length).map(|account| account[place]));
            put_column(out, &mut column);
        }
    }
}

fn put_column(out: &mut Vec<u8>, column: &mut Vec<u8>) {
    let first = column[0];
    let is_hex = |&marker: &u8| {
        let ten = letter_for_ten(marker);
        all(column, |byte| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6))
    };
    if all(column, |byte| byte == first) {
        out.push(first);
    } else if let Some(marker) = [LOWER_HEX, UPPER_HEX].into_iter().find(is_hex) {
        let value = |digit: u8| (digit & 15) + 9 * (digit >> 6);
        out.push(marker);
        column.push(b'0');
        out.extend(column.as_chunks().0.iter().map(|&[high, low]| value(high) << 4 | value(low)));
    } else {
        out.push(ANY_BYTES);
        out.extend_from_slice(column);
    }
}

/// With no early exit, so that it compiles to vector instructions.
fn all(bytes: &[u8], holds: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(true, |so_far, &byte| so_far & holds(byte))
}

fn letter_for_ten(marker: u8) -> u8 {
    if marker == LOWER_HEX { b'a' } else { b'A' }
}

/// The accounts with those `lengths`, each 1 to 128, which must take up all of `rest`.
pub fn read<'a>(
    mut rest: &[u8],
    lengths: &[u8],
    text: &'a mut Vec<u8>,
) -> Result<Vec<&'a [u8]>, Malformed> {
    let lengths = lengths.iter().map(|&length| usize::from(length));
    let groups = Groups::of(lengths.clone());
    text.resize(groups.bytes(), 0);
    let mut column = Vec::new();
    for (length, group) in groups.iter() {
        for place in 0..length {
            take_column(&mut rest, group.len() / length, &mut column)?;
            let accounts = text[group.clone()].chunks_exact_mut(length);
            accounts.zip(&column).for_each(|(account, &byte)| account[place] = byte);
        }
    }
    let accounts = lengths.map(groups.places()).map(|place| &text[place]);
    if rest.is_empty() { Ok(accounts.collect()) } else { Err(Malformed::Format) }
}

/// An odd count of hex digits leaves one to spare at the end of `column`.
fn take_column(rest: &mut &[u8], count: usize, column: &mut Vec<u8>) -> Result<(), Malformed> {
    column.clear();
    match take_byte(rest)? {
        ANY_BYTES => column.extend_from_slice(take(rest, count)?),
        marker @ (LOWER_HEX | UPPER_HEX) => {
            let pairs = take(rest, count.div_ceil(2))?;
            column.extend(pairs.iter().flat_map(|pair| [pair >> 4, pair & 15]));
            let gap = letter_for_ten(marker) - b'9' - 1;
            column.iter_mut().for_each(|value| *value += b'0' + gap * u8::from(*value > 9));
        }
        same => column.resize(count, same),
    }
    Ok(())
}
