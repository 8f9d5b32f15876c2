//! SHA-256 of many short messages at once.
//!
//! One SHA-256 is a chain of dependent rounds, so a processor that hashes one message at a time is
//! mostly idle. [`Lanes`] hashes independent messages side by side, in the widest way that the
//! processor allows. Every back end gives the same digests.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx512;
mod entries;
mod messages;
mod portable;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod sha_ni;
mod state;
mod tags;

pub use entries::{Hashable, UnknownAsset};
pub use messages::{HmacKey, Message};
use state::State;

pub type Digest = [u8; 32];
type Block = [u8; 64];

/// A way of hashing that this processor is known to support.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lanes(BackEnd);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum BackEnd {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512, Option<sha_ni::ShaNi>),
    #[cfg(target_arch = "x86_64")]
    ShaNi(sha_ni::ShaNi),
    Portable,
}

/// With this few messages left, the SHA extensions finish before one pass over 16 lanes would.
#[cfg(target_arch = "x86_64")]
const FEW: usize = 8;

impl Default for Lanes {
    fn default() -> Self {
        Self::fastest()
    }
}

impl Lanes {
    pub fn fastest() -> Self {
        Self::available().next().expect("the portable back end runs anywhere")
    }

    /// Every back end that this processor can run, fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let special = {
            let sha_ni = sha_ni::ShaNi::detect();
            let avx512 = avx512::Avx512::detect().map(|wide| BackEnd::Avx512(wide, sha_ni));
            [avx512, sha_ni.map(BackEnd::ShaNi)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let special = [None];
        special.into_iter().flatten().chain([BackEnd::Portable]).map(Self)
    }

    /// `avx512`, `sha-ni` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(..) => "avx512",
            #[cfg(target_arch = "x86_64")]
            BackEnd::ShaNi(_) => "sha-ni",
            BackEnd::Portable => "portable",
        }
    }

    /// Hashes tree nodes: `digests[i]` becomes SHA-256 of `prefix` and the two halves of `pairs[i]`.
    pub fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        assert_eq!(pairs.len(), digests.len());
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(wide, narrow) => {
                let split = wide_share(digests.len(), narrow);
                wide.nodes(prefix, &pairs[..split], &mut digests[..split]);
                if let Some(narrow) = narrow {
                    narrow.nodes(prefix, &pairs[split..], &mut digests[split..]);
                }
            }
            #[cfg(target_arch = "x86_64")]
            BackEnd::ShaNi(narrow) => narrow.nodes(prefix, pairs, digests),
            BackEnd::Portable => portable::nodes(prefix, pairs, digests),
        }
    }

    /// Continues from `start` through padded messages of `width` blocks each.
    fn padded(self, start: &State, width: usize, blocks: &[Block], digests: &mut [Digest]) {
        assert_eq!(blocks.len(), digests.len() * width);
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(wide, narrow) => {
                let split = wide_share(digests.len(), narrow);
                wide.padded(start, width, &blocks[..split * width], &mut digests[..split]);
                if let Some(narrow) = narrow {
                    narrow.padded(start, width, &blocks[split * width..], &mut digests[split..]);
                }
            }
            #[cfg(target_arch = "x86_64")]
            BackEnd::ShaNi(narrow) => narrow.padded(start, width, blocks, digests),
            BackEnd::Portable => portable::padded(start, width, blocks, digests),
        }
    }
}

/// How many of `count` messages go through the 16 lanes.
#[cfg(target_arch = "x86_64")]
fn wide_share(count: usize, narrow: Option<sha_ni::ShaNi>) -> usize {
    let rest = count % avx512::LANES;
    if narrow.is_some() && rest <= FEW { count - rest } else { count }
}
