//! What all encodings share: big-endian integers, and a preamble that names the kind and version.

use sha2::{Digest as _, Sha256};

/// The version of every format in this crate.
const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the bytes end too soon")]
    Short,
    #[error("there are bytes after the end")]
    Long,
    #[error("the bytes are of another kind than expected")]
    Kind,
    #[error("format version {0} is not one that this release reads")]
    Version(u8),
    #[error("{0}")]
    Invalid(&'static str),
}

/// A value with exactly one encoding.
pub trait Encoded: Sized {
    fn write(&self, out: &mut Vec<u8>);
    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError>;

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&mut out);
        out
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let value = Self::read(&mut reader)?;
        reader.finish().map(|()| value)
    }

    /// Decodes any number of values laid end to end.
    fn decode_joined(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let (mut reader, mut values) = (Reader::new(bytes), Vec::new());
        while !reader.rest().is_empty() {
            values.push(Self::read(&mut reader)?);
        }
        Ok(values)
    }
}

#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..length).ok_or(DecodeError::Short)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        Ok(self.take(N)?.try_into().expect("`take` gives N bytes"))
    }

    pub fn u8(&mut self) -> Result<u8, DecodeError> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, DecodeError> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32, DecodeError> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64, DecodeError> {
        self.array().map(u64::from_be_bytes)
    }

    pub fn u128(&mut self) -> Result<u128, DecodeError> {
        self.array().map(u128::from_be_bytes)
    }

    pub fn flag(&mut self) -> Result<bool, DecodeError> {
        match self.u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::Invalid("a flag is neither 0 nor 1")),
        }
    }

    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.is_empty() { Ok(()) } else { Err(DecodeError::Long) }
    }

    pub(crate) fn preamble(&mut self, kind: u8) -> Result<(), DecodeError> {
        match self.array()? {
            found if found == preamble(kind) => Ok(()),
            [b'R', b'B', found, version] if found == kind => Err(DecodeError::Version(version)),
            _ => Err(DecodeError::Kind),
        }
    }

    /// Reads what [`write_sized`] wrote.
    pub(crate) fn sized(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.u32()?;
        self.take(length as usize)
    }
}

/// Starts every encoding, and so keeps a signature on one kind from passing for another.
pub(crate) const fn preamble(kind: u8) -> [u8; 4] {
    [b'R', b'B', kind, VERSION]
}

pub(crate) fn write_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    out.extend(u32::try_from(bytes.len()).expect("no part reaches 4 GiB").to_be_bytes());
    out.extend(bytes);
}

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), DecodeError> {
    if holds { Ok(()) } else { Err(DecodeError::Invalid(otherwise)) }
}

/// SHA-256 of the parts joined.
pub fn sha256(parts: &[&[u8]]) -> [u8; 32] {
    parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

/// Several times as fast as `hex::encode`, which pushes one character at a time.
pub(crate) fn to_hex(bytes: &[u8]) -> String {
    let digit = |half: u8| half + if half < 10 { b'0' } else { b'a' - 10 };
    let pairs = Vec::from_iter(bytes.iter().map(|byte| [digit(byte >> 4), digit(byte & 15)]));
    String::from_utf8(pairs.into_flattened()).expect("digits are ASCII")
}

pub(crate) fn serialize_hex<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&to_hex(bytes))
}

/// Declares a run of bytes with a meaning of its own, written as hex in text. A `private` one
/// has no `Display` and hides from `Debug`, so that it cannot slip into a log.
macro_rules! bytes_type {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $crate::codec::bytes_type!(@shared $(#[$doc])* $name, $length);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&self.to_hex())
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
    ($(#[$doc:meta])* private $name:ident, $length:literal) => {
        $crate::codec::bytes_type!(@shared $(#[$doc])* $name, $length);

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}(hidden)", stringify!($name))
            }
        }
    };
    (@shared $(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[repr(transparent)]
        pub struct $name(
            #[serde(serialize_with = "crate::codec::serialize_hex")]
            #[serde(deserialize_with = "hex::deserialize")]
            pub [u8; $length],
        );

        impl $name {
            pub const ZERO: Self = Self([0; $length]);

            pub fn to_hex(&self) -> String {
                $crate::codec::to_hex(&self.0)
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::ZERO
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let expected = concat!("expected ", $length, " bytes in hex, two digits each");
                hex::FromHex::from_hex(text).map(Self).map_err(|_| Self::Err::Invalid(expected))
            }
        }
    };
}

/// Gives a type its `Display` and `FromStr` as its form in JSON.
macro_rules! serde_as_text {
    ($name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Gives an [`Encoded`] type the hex of its encoding as its form in text and JSON.
macro_rules! text_as_hex {
    ($name:ty) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&$crate::codec::to_hex(&$crate::Encoded::encode(self)))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = hex::decode(text).map_err(|_| Self::Err::Invalid("expected hex"))?;
                $crate::Encoded::decode(&bytes)
            }
        }

        $crate::codec::serde_as_text!($name);
    };
}

pub(crate) use {bytes_type, serde_as_text, text_as_hex};

bytes_type!(
    /// The SHA-256 of an encoding.
    Digest, 32
);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(sha256(&[bytes]))
    }
}
