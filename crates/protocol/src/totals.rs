//! What a slice owes in each asset.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use sha2::{Digest as _, Sha256};

use crate::amount::write_units;
use crate::codec::{preamble, require, serde_as_text, sha256};
use crate::{Amount, AssetIndex, Blinder, DecodeError, Digest, Encoded, OpenRecord, Reader};

const KIND: u8 = b'N';
/// Totals are kept in pages of this many assets, which copies share until they change them. So a
/// batch pays for the pages that it touches, however many assets are listed.
const PAGE_ASSETS: usize = 128;
const ENCODED_BYTES: usize = size_of::<AssetIndex>() + size_of::<Total>();

type Page = [Total; PAGE_ASSETS];

static EMPTY_PAGE: Page = [Total { high: 0, low: 0 }; PAGE_ASSETS];

/// A sum of amounts, modulo 2^256. No tree has enough entries to wrap it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Total {
    pub high: u128,
    pub low: u128,
}

impl Total {
    #[inline]
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        let (low, carry) = self.low.overflowing_add(other.low);
        Self { high: self.high.wrapping_add(other.high).wrapping_add(carry.into()), low }
    }

    #[inline]
    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        let (low, borrow) = self.low.overflowing_sub(other.low);
        Self { high: self.high.wrapping_sub(other.high).wrapping_sub(borrow.into()), low }
    }

    pub fn from_be_bytes(bytes: [u8; 32]) -> Self {
        let halves = bytes.as_chunks().0;
        Self { high: u128::from_be_bytes(halves[0]), low: u128::from_be_bytes(halves[1]) }
    }

    #[inline]
    pub fn to_be_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        bytes[..16].copy_from_slice(&self.high.to_be_bytes());
        bytes[16..].copy_from_slice(&self.low.to_be_bytes());
        bytes
    }

    /// In whole coins, to about 15 digits. It is for metrics, and never for the books.
    pub fn rounded(self) -> f64 {
        self.to_string().parse().expect("it is a decimal")
    }

    /// The change since `before`, up or down, as a share of that. From nothing it is infinite.
    pub fn jump_from(self, before: Self) -> f64 {
        if self == before {
            return 0.0;
        }
        self.max(before).minus(self.min(before)).rounded() / before.rounded()
    }
}

impl From<Amount> for Total {
    #[inline]
    fn from(amount: Amount) -> Self {
        Self { high: 0, low: amount.0 }
    }
}

impl fmt::Display for Total {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Long division, 19 digits at a time, until the rest is a number that can be printed.
        const DIVISOR: u128 = 10_u128.pow(19);
        let mut quotient = *self;
        let mut units = String::new();
        while quotient.high != 0 {
            let upper = (quotient.high % DIVISOR) << 64 | quotient.low >> 64;
            let lower = (upper % DIVISOR) << 64 | u128::from(quotient.low as u64);
            let low = (upper / DIVISOR) << 64 | (lower / DIVISOR);
            quotient = Self { high: quotient.high / DIVISOR, low };
            units.insert_str(0, &format!("{:019}", lower % DIVISOR));
        }
        units.insert_str(0, &quotient.low.to_string());
        write_units(formatter, &units)
    }
}

/// Reads only the shortest text, which is what `Display` gives.
impl FromStr for Total {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        const MALFORMED: &str = "a total is a decimal in its shortest form, below 2^256 units";
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let units = format!("{whole}{fraction:0<18}");
        require(units.bytes().all(|digit| digit.is_ascii_digit()), MALFORMED)?;
        let total = units.bytes().fold(Self::default(), |total, digit| {
            (0..10).fold(Amount((digit - b'0').into()).into(), |sum: Self, _| sum.plus(total))
        });
        // Too many digits, on either side of the point, come back as other text.
        require(total.to_string() == text, MALFORMED).map(|()| total)
    }
}

serde_as_text!(Total);

/// A total for each asset. A copy is cheap.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    pages: Vec<Option<Arc<Page>>>,
}

impl Totals {
    #[inline]
    pub fn add(&mut self, record: &OpenRecord) {
        self.raise(record.asset, record.amount.into());
    }

    #[inline]
    pub fn remove(&mut self, record: &OpenRecord) {
        self.raise(record.asset, Total::default().minus(record.amount.into()));
    }

    /// Modulo 2^256, so it can lower a total too.
    #[inline]
    pub fn raise(&mut self, asset: AssetIndex, by: Total) {
        let total = self.slot(asset);
        *total = total.plus(by);
    }

    /// Adds the totals of other entries.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(asset, theirs)| self.raise(asset, theirs));
    }

    /// The totals other than zero, by rising asset index.
    pub fn iter(&self) -> impl Iterator<Item = (AssetIndex, Total)> {
        self.pages().flatten()
    }

    /// Each asset whose total differs, with the `earlier` one and then its own. Pages that the two
    /// share cost nothing.
    pub fn changes_since(&self, earlier: &Self) -> impl Iterator<Item = (AssetIndex, [Total; 2])> {
        let numbers = 0..self.pages.len().max(earlier.pages.len());
        let pages = numbers.map(|number| (number, earlier.page(number), self.page(number)));
        pages.filter(|(_, old, new)| !std::ptr::eq(*old, *new)).flat_map(|(number, old, new)| {
            let totals = old.iter().zip(new).map(|(old, new)| [*old, *new]);
            assets_of(number).zip(totals).filter(|(_, [old, new])| old != new)
        })
    }

    /// Roughly the memory that it shares with no copy.
    pub fn unshared_bytes(&self) -> usize {
        let own = self.pages.iter().flatten().filter(|page| Arc::strong_count(page) == 1);
        size_of_val(&self.pages[..]) + own.count() * size_of::<Page>()
    }

    /// Stays the same while the slice is untouched, so it can be kept from batch to batch.
    pub fn digest(&self) -> Digest {
        let mut hasher = Sha256::new();
        self.encode_in_parts(|part| hasher.update(part));
        Digest(hasher.finalize().into())
    }

    /// What the slice table holds, given [`Self::digest`].
    pub fn commitment(digest: &Digest, blinder: &Blinder) -> Digest {
        Digest(sha256(&[&[0x04], &blinder.0, &digest.0]))
    }

    fn page(&self, number: usize) -> &Page {
        self.pages.get(number).and_then(Option::as_deref).unwrap_or(&EMPTY_PAGE)
    }

    /// The totals other than zero of each page.
    fn pages(&self) -> impl Iterator<Item = impl Iterator<Item = (AssetIndex, Total)>> {
        self.pages.iter().enumerate().filter_map(|(number, page)| {
            let totals = assets_of(number).zip(page.as_ref()?.iter().copied());
            Some(totals.filter(|(_, total)| *total != Total::default()))
        })
    }

    fn encode_in_parts(&self, mut take: impl FnMut(&[u8])) {
        take(&preamble(KIND));
        take(&(self.pages().map(Iterator::count).sum::<usize>() as u32).to_be_bytes());
        let mut encoded = [[0; ENCODED_BYTES]; PAGE_ASSETS];
        for page in self.pages() {
            let mut count = 0;
            for (asset, total) in page {
                encoded[count][..size_of::<AssetIndex>()].copy_from_slice(&asset.to_be_bytes());
                encoded[count][size_of::<AssetIndex>()..].copy_from_slice(&total.to_be_bytes());
                count += 1;
            }
            take(encoded[..count].as_flattened());
        }
    }

    #[inline]
    fn slot(&mut self, asset: AssetIndex) -> &mut Total {
        let number = usize::from(asset) / PAGE_ASSETS;
        if number >= self.pages.len() {
            self.pages.resize(number + 1, None);
        }
        let page = self.pages[number].get_or_insert_with(|| Arc::new(EMPTY_PAGE));
        &mut Arc::make_mut(page)[usize::from(asset) % PAGE_ASSETS]
    }
}

fn assets_of(page: usize) -> impl Iterator<Item = AssetIndex> {
    (page * PAGE_ASSETS..(page + 1) * PAGE_ASSETS).map(|index| index as AssetIndex)
}

impl PartialEq for Totals {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Totals {}

impl Encoded for Totals {
    fn write(&self, out: &mut Vec<u8>) {
        self.encode_in_parts(|part| out.extend_from_slice(part));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(KIND)?;
        let (mut totals, mut last) = (Self::default(), None);
        for _ in 0..reader.u32()? {
            let (asset, total) =
                (reader.u16()?, Total { high: reader.u128()?, low: reader.u128()? });
            require(last.replace(asset) < Some(asset), "totals are out of order")?;
            require(total != Total::default(), "a total of zero is listed")?;
            *totals.slot(asset) = total;
        }
        Ok(totals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tag;

    #[test]
    fn a_late_asset_takes_no_room_for_those_before_it_and_is_encoded_in_its_turn() {
        let record = |asset, units| OpenRecord { tag: Tag::ZERO, asset, amount: Amount(units) };
        let mut totals = Totals::default();
        for asset in [65_535, 2048, 0, 40_000, 2047, 65_535] {
            totals.add(&record(asset, 3));
        }
        totals.remove(&record(40_000, 3));
        assert!(totals.unshared_bytes() < 32 << 10);

        let mut expected = b"RBN\x01\0\0\0\x04".to_vec();
        for (asset, units) in [(0_u16, 3), (2047, 3), (2048, 3), (65_535, 6)] {
            expected.extend([&asset.to_be_bytes()[..], &[0; 31], &[units]].concat());
        }
        assert_eq!(totals.encode(), expected);
        assert_eq!(totals.digest(), Digest::of(&expected));
        assert_eq!(Totals::decode(&expected), Ok(totals));
        let (head, last_two) = expected.split_at(expected.len() - 68);
        let (third, fourth) = last_two.split_at(34);
        for disordered in [[head, fourth, third], [head, third, third]] {
            assert!(Totals::decode(&disordered.concat()).is_err());
        }
    }

    #[test]
    fn a_copy_takes_only_the_pages_that_it_changes_and_names_those_changes() {
        let one = Total::from(Amount(1));
        let mut all = Totals::default();
        (0..60_000).for_each(|asset| all.raise(asset, one));
        let mut later = all.clone();
        for asset in [300, 301, 65_535] {
            later.raise(asset, one);
        }
        assert!(later.unshared_bytes() < 16 << 10);
        let two = one.plus(one);
        let changes = [(300, [one, two]), (301, [one, two]), (65_535, [Total::default(), one])];
        assert!(later.changes_since(&all).eq(changes));
        assert!(all.changes_since(&later).eq(changes.map(|(asset, [a, b])| (asset, [b, a]))));
    }

    #[test]
    fn totals_of_every_length_are_printed_digit_for_digit() {
        for digits in 1..=59 {
            for pattern in ["9", "10", "1000000000000000000000", "123456789"] {
                let text = String::from_iter(pattern.chars().cycle().take(digits));
                assert_eq!(text.parse::<Total>().unwrap().to_string(), text);
            }
        }
    }
}
