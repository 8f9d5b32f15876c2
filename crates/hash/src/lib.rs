//! SHA-256 of many messages at once.
//!
//! One SHA-256 is a chain of dependent rounds, so a processor that hashes one message at a time is
//! mostly idle. [`Lanes`] hashes independent messages side by side, in the widest way that the
//! processor allows. Every back end gives the same digests.
//!
//! A call with a multiple of 32 messages fills the widest lanes. Any count is allowed.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx2;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx512;
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
mod constants;
mod entries;
mod growing;
mod kernels;
mod messages;
mod portable;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod sha_ni;
mod tags;
#[cfg(target_arch = "x86_64")]
mod wide;

pub use entries::{Hashable, UnknownAsset};
pub use growing::Growing;
pub use kernels::Digest;
use kernels::{Block, Kernels, START};
use portable::Portable;

/// A way of hashing that this processor is known to support.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lanes(BackEnd);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum BackEnd {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512, Option<sha_ni::ShaNi>),
    #[cfg(target_arch = "x86_64")]
    ShaNi(sha_ni::ShaNi),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    Portable,
}

/// Evaluates `$call` with the back end's kernels.
macro_rules! with_kernels {
    ($lanes:expr, |$kernels:ident| $call:expr) => {
        match $lanes.0 {
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(wide, Some(narrow)) => {
                let $kernels = wide::WithRest { wide, narrow, few: 7 };
                $call
            }
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(wide, None) => {
                let $kernels = wide::WithRest { wide, narrow: Portable, few: 1 };
                $call
            }
            #[cfg(target_arch = "x86_64")]
            BackEnd::ShaNi($kernels) => $call,
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx2(wide) => {
                let $kernels = wide::WithRest { wide, narrow: Portable, few: 1 };
                $call
            }
            BackEnd::Portable => {
                let $kernels = Portable;
                $call
            }
        }
    };
}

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
            [avx512, sha_ni.map(BackEnd::ShaNi), avx2::Avx2::detect().map(BackEnd::Avx2)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let special = [None];
        special.into_iter().flatten().chain([BackEnd::Portable]).map(Self)
    }

    /// `avx512`, `sha-ni`, `avx2` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx512(..) => "avx512",
            #[cfg(target_arch = "x86_64")]
            BackEnd::ShaNi(_) => "sha-ni",
            #[cfg(target_arch = "x86_64")]
            BackEnd::Avx2(_) => "avx2",
            BackEnd::Portable => "portable",
        }
    }

    /// Hashes tree nodes: `digests[i]` becomes SHA-256 of `prefix` and then `pairs[i]`.
    pub fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        assert_eq!(pairs.len(), digests.len());
        count(2 * pairs.len());
        with_kernels!(self, |kernels| kernels.nodes(prefix, pairs, digests));
    }

    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        assert_eq!(states.len(), messages.len());
        count(messages.first().map_or(0, |first| first.len() * messages.len()));
        with_kernels!(self, |kernels| kernels.compress(states, messages));
    }
}

/// Every block that this process has hashed here, for benchmarks. Counting slows the threads down.
#[cfg(feature = "counting")]
pub static BLOCKS_HASHED: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);

fn count(_blocks: usize) {
    #[cfg(feature = "counting")]
    BLOCKS_HASHED.fetch_add(_blocks as u64, std::sync::atomic::Ordering::Relaxed);
}
