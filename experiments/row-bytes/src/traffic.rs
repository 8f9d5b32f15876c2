//! Made-up rows, with accounts named as exchanges name them.

use rand::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row<'a> {
    pub account: &'a str,
    pub asset: &'a [u8],
    pub is_debit: bool,
    pub amount: u128,
}

pub type Namer = fn(&mut StdRng) -> String;

const HEX: &str = "0123456789abcdef";
const BASE_62: &str = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

pub const NAMES: &[(&str, Namer)] = &[
    ("numeric", |random| random.random_range(1..40_000_000).to_string()),
    ("uuid", uuid),
    ("UUID", |random| uuid(random).to_uppercase()),
    ("0x-hex", |random| format!("0x{}", text(random, HEX, 40))),
    ("e-mail", e_mail),
    ("long-path", |random| {
        let region = ["eu-west", "us-east", "ap-east"].choose(random).unwrap();
        let book = ["retail", "margin", "option"].choose(random).unwrap();
        format!("kestrel/{region}/{book}/{}/s{:03}", uuid(random), random.random_range(0..4))
    }),
    ("long-hex", |random| text(random, HEX, 64)),
    ("long-base62", |random| text(random, BASE_62, 64)),
    ("any-text", |random| {
        let ranges = [' '..='~', 'а'..='я', '一'..='龥'];
        let range = ranges.choose(random).unwrap();
        (0..random.random_range(4..20)).map(|_| random.random_range(range.clone())).collect()
    }),
];

fn text(random: &mut StdRng, alphabet: &str, length: usize) -> String {
    (0..length).map(|_| char::from(*alphabet.as_bytes().choose(random).unwrap())).collect()
}

fn uuid(random: &mut StdRng) -> String {
    let [a, b, c, d, e] = [8, 4, 3, 3, 12].map(|length| text(random, HEX, length));
    format!("{a}-{b}-4{c}-{}{d}-{e}", text(random, "89ab", 1))
}

fn e_mail(random: &mut StdRng) -> String {
    let word = |random: &mut StdRng| -> String {
        let syllable = |random: &mut StdRng| {
            text(random, "bcddfghjkllmmnnprrssttvwz", 1) + &text(random, "aaeeiioouy", 1)
        };
        (0..random.random_range(2..5)).map(|_| syllable(random)).collect()
    };
    let digits = random.random_range(0..4);
    let person = format!("{}.{}{}", word(random), word(random), text(random, &HEX[..10], digits));
    match random.random_range(0..10) {
        0..5 => format!("{person}@mail.example"),
        5..7 => format!("{person}@postbox.example"),
        7 => format!("{person}@web.test"),
        _ => format!("{person}@{}.test", word(random)),
    }
}

/// An amount with as many decimals as its asset has. One in three is a round number.
fn amount(random: &mut StdRng, asset: usize) -> u128 {
    let decimals = [8, 18, 6, 6, 9, 6, 2, 2, 8, 8][asset % 10];
    let size = 10f64.powf(random.random_range(-2.0..5.0) + 18.0) as u128;
    let size = size + random.random_range(0..1_000_000_000);
    let step = 10u128.pow(18 - if random.random_ratio(1, 3) { 2 } else { decimals });
    (size / step).max(1) * step
}

/// With `trades`, rows come in fives: both sides of a trade in two assets, and a fee. One of 20
/// market makers is on one side of most. Otherwise every row is of another account.
pub fn rows(namer: Namer, trades: bool, count: usize, seed: u64) -> Vec<Row<'static>> {
    let random = &mut StdRng::seed_from_u64(seed);
    let name = |random: &mut StdRng| &*namer(random).leak();
    let makers: Vec<_> = (0..20).map(|_| name(random)).collect();
    let assets: Vec<&[u8]> = (0..200)
        .map(|index| text(random, &BASE_62[36..], 3 + index % 2).leak().as_bytes())
        .collect();
    let popular = |random: &mut StdRng| 200f64.powf(random.random()) as usize - 1;
    let mut rows = Vec::new();
    while rows.len() < count {
        let mut push = |account, asset: usize, is_debit, amount| {
            rows.push(Row { account, asset: assets[asset], is_debit, amount })
        };
        let (taker, base, buys) = (name(random), popular(random), random.random_bool(0.5));
        let size = amount(random, base);
        push(taker, base, !buys, size);
        if trades {
            let is_maker = random.random_ratio(3, 5);
            let other = if is_maker { *makers.choose(random).unwrap() } else { name(random) };
            let quote = random.random_range(2..4);
            let (price, fee) = (amount(random, quote), amount(random, quote) / 1000);
            push(taker, quote, buys, price + fee);
            push(other, base, buys, size);
            push(other, quote, !buys, price);
            push("fees", quote, false, fee);
        }
    }
    rows.truncate(count);
    rows
}
