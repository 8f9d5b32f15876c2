//! How many batches a store's blocks span, and how large their parts are.
//!
//! It is part of the stored format, so it is one for a whole process, and a store says if its own is not
//! the usual one.

use std::fmt;
use std::str::FromStr;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

static CHOSEN: OnceLock<Spacing> = OnceLock::new();

/// Each is a power of two, and at most the usual one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spacing {
    pub small: u64,
    pub medium: u64,
    /// A snapshot is made at each multiple. Only those that end a large block last.
    pub snapshot: u64,
    pub large: u64,
    /// On average a part holds from half of this to all of it.
    pub part_versions: u64,
}

impl Spacing {
    /// With `SMALL,MEDIUM,SNAPSHOT,LARGE` in this variable, a test or an endurance run reaches every size of
    /// block in minutes, not a day. It is off by default because short blocks take up to four times the room,
    /// and statements read more of them. Turn it on only for a new ledger that is thrown away, in every
    /// process that reads its store. `journal/packing-a-million.md` has the reasons.
    pub const VARIABLE: &str = "ROOTBOOK_SPANS";

    /// At two batches a second: 32 seconds, 17 minutes, 4.6 hours and 18 hours.
    pub const USUAL: Self =
        Self { small: 64, medium: 2048, snapshot: 32_768, large: 131_072, part_versions: 1 << 20 };

    pub fn current() -> Self {
        *CHOSEN.get_or_init(|| Self::USUAL)
    }

    /// Before anything has used a store.
    pub fn choose(self) {
        assert_eq!(*CHOSEN.get_or_init(|| self), self, "a process has one spacing");
    }

    pub(crate) fn is_usual(&self) -> bool {
        *self == Self::USUAL
    }

    fn numbers(self) -> [u64; 5] {
        [self.small, self.medium, self.snapshot, self.large, self.part_versions]
    }
}

impl Default for Spacing {
    fn default() -> Self {
        Self::USUAL
    }
}

impl fmt::Display for Spacing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = if self.part_versions == Self::USUAL.part_versions { 4 } else { 5 };
        formatter.write_str(&self.numbers().map(|number| number.to_string())[..shown].join(","))
    }
}

/// A part's versions may follow the four spans.
impl FromStr for Spacing {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = || format!("give four rising powers of two, of at most {}", Self::USUAL);
        let numbers: Result<Vec<u64>, _> = text.split(',').map(str::parse).collect();
        let mut numbers = numbers.map_err(|_| wrong())?;
        if numbers.len() == 4 {
            numbers.push(Self::USUAL.part_versions);
        }
        let [small, medium, snapshot, large, part_versions] = numbers[..] else {
            return Err(wrong());
        };
        let fits = |(number, usual): (&u64, u64)| number.is_power_of_two() && *number <= usual;
        let is_sound = numbers.iter().zip(Self::USUAL.numbers()).all(fits)
            && numbers[..4].is_sorted_by(|one, next| one < next);
        is_sound.then_some(Self { small, medium, snapshot, large, part_versions }).ok_or_else(wrong)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spans_that_nest_are_taken() {
        for text in ["64,2048,32768,131072", "8,16,32,64", "4,16,32,64,8"] {
            assert_eq!(text.parse::<Spacing>().unwrap().to_string(), text);
        }
        for text in
            ["", "8,16,32", "8,16,32,48", "8,8,32,64", "128,256,512,1024", "0,2,4,8", "1,2,4,8,0"]
        {
            text.parse::<Spacing>().unwrap_err();
        }
    }
}
