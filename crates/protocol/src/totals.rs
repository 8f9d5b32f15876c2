//! What a slice owes in each asset.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crate::amount::write_units;
use crate::codec::{preamble, require, serde_as_text, sha256};
use crate::{Amount, AssetIndex, Blinder, DecodeError, Digest, Encoded, OpenRecord, Reader};

const KIND: u8 = b'N';
/// Totals of the assets below this index are found by their place, which is quickest. A place for
/// every asset would take 2 MiB in each version of each slice, however few entries it has.
const PLACED_ASSETS: usize = 2048;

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
        // Long division by ten, a byte at a time.
        let mut quotient = [self.high.to_be_bytes(), self.low.to_be_bytes()].concat();
        let mut units = String::new();
        while quotient.iter().any(|&byte| byte != 0) {
            let mut remainder = 0;
            for byte in &mut quotient {
                let dividend = remainder * 256 + u16::from(*byte);
                (*byte, remainder) = ((dividend / 10) as u8, dividend % 10);
            }
            units.insert(0, char::from(b'0' + remainder as u8));
        }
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

/// A total for each asset.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    placed: Vec<Total>,
    later: BTreeMap<AssetIndex, Total>,
}

impl Totals {
    #[inline]
    pub fn add(&mut self, record: &OpenRecord) {
        let total = self.slot(record.asset);
        *total = total.plus(record.amount.into());
    }

    #[inline]
    pub fn remove(&mut self, record: &OpenRecord) {
        let total = self.slot(record.asset);
        *total = total.minus(record.amount.into());
    }

    /// Adds the totals of other entries.
    pub fn merge(&mut self, other: &Self) {
        for (asset, theirs) in other.iter() {
            let total = self.slot(asset);
            *total = total.plus(theirs);
        }
    }

    /// The totals other than zero, by rising asset index.
    pub fn iter(&self) -> impl Iterator<Item = (AssetIndex, Total)> {
        let placed = (0..=AssetIndex::MAX).zip(self.placed.iter().copied());
        let all = placed.chain(self.later.iter().map(|(asset, total)| (*asset, *total)));
        all.filter(|(_, total)| *total != Total::default())
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        (self.placed.len() + 2 * self.later.len()) * size_of::<Total>()
    }

    /// Stays the same while the slice is untouched, so it can be kept from batch to batch.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.encode())
    }

    /// What the slice table holds, given [`Self::digest`].
    pub fn commitment(digest: &Digest, blinder: &Blinder) -> Digest {
        Digest(sha256(&[&[0x04], &blinder.0, &digest.0]))
    }

    #[inline]
    fn slot(&mut self, asset: AssetIndex) -> &mut Total {
        let index = usize::from(asset);
        if index >= PLACED_ASSETS {
            return self.later.entry(asset).or_default();
        }
        if index >= self.placed.len() {
            self.placed.resize(index + 1, Total::default());
        }
        &mut self.placed[index]
    }
}

impl PartialEq for Totals {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Totals {}

impl Encoded for Totals {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(KIND));
        out.extend((self.iter().count() as u32).to_be_bytes());
        for (asset, total) in self.iter() {
            out.extend(asset.to_be_bytes());
            out.extend(total.high.to_be_bytes());
            out.extend(total.low.to_be_bytes());
        }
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
        assert!(totals.placed.capacity() + totals.later.len() < 5000);

        let mut expected = b"RBN\x01\0\0\0\x04".to_vec();
        for (asset, units) in [(0_u16, 3), (2047, 3), (2048, 3), (65_535, 6)] {
            expected.extend([&asset.to_be_bytes()[..], &[0; 31], &[units]].concat());
        }
        assert_eq!(totals.encode(), expected);
        assert_eq!(Totals::decode(&expected), Ok(totals));
        let (head, last_two) = expected.split_at(expected.len() - 68);
        let (third, fourth) = last_two.split_at(34);
        for disordered in [[head, fourth, third], [head, third, third]] {
            assert!(Totals::decode(&disordered.concat()).is_err());
        }
    }
}
