//! The names of a made-up exchange's accounts.

use serde::{Deserialize, Serialize};

use crate::random::{Purpose, Random};

const FIRST_NUMBER: u32 = 10_000_000;
const UUID: &[u8] = b"xxxxxxxx-xxxx-4xxx-axxx-xxxxxxxxxxxx";
const LONG: &[u8] = &[b'x'; 64];

/// The form of account names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Accounts {
    /// 8 or 9 digits
    #[default]
    Numeric,
    /// A random UUID, 36 bytes
    Uuid,
    /// 64 random hex digits, as a hash or a key is written
    Long,
    /// Mostly digits, but some would merge with a neighbour if parsed, case-folded or normalised
    #[value(skip)]
    Lookalike,
}

/// Room for one name.
pub struct NameBuffer {
    digits: itoa::Buffer,
    text: [u8; LONG.len()],
}

impl Default for NameBuffer {
    fn default() -> Self {
        Self { digits: itoa::Buffer::new(), text: [0; _] }
    }
}

fn lookalike(number: u32, NameBuffer { digits, text }: &mut NameBuffer) -> &str {
    let (prefix, number) = match number % 100 {
        1 => ("0", number - 1),
        2 => ("zo\u{eb}", number),
        3 => ("Zo\u{eb}", number - 1),
        4 => ("zoe\u{308}", number - 2),
        _ => ("", number),
    };
    let digits = digits.format(number);
    let name = &mut text[..prefix.len() + digits.len()];
    name[..prefix.len()].copy_from_slice(prefix.as_bytes());
    name[prefix.len()..].copy_from_slice(digits.as_bytes());
    str::from_utf8(name).expect("it is two whole strings")
}

impl Accounts {
    /// No two numbers have one name: each holds a whole output of a generator that is one to one.
    pub(crate) fn name(self, seed: u64, number: u32, buffer: &mut NameBuffer) -> &str {
        let pattern = match self {
            Self::Numeric => return buffer.digits.format(FIRST_NUMBER + number),
            Self::Lookalike => return lookalike(number, buffer),
            Self::Uuid => UUID,
            Self::Long => LONG,
        };
        let mut random = Random::new(seed, Purpose::Accounts, number.into());
        let name = &mut buffer.text[..pattern.len()];
        name.copy_from_slice(pattern);
        let mut bits = 0;
        for (index, digit) in name.iter_mut().filter(|byte| **byte == b'x').enumerate() {
            bits = if index % 16 == 0 { random.word() } else { bits >> 4 };
            *digit = b"0123456789abcdef"[bits as usize % 16];
        }
        str::from_utf8(name).expect("it is ASCII")
    }
}
