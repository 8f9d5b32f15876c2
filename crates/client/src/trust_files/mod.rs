//! The one way to choose a trust file: for each header, by its own time.
//!
//! Whoever makes evidence chooses as whoever verifies it does.

mod earlier;
mod terms;

use rootbook_protocol::{BatchNumber, Header, Keyring, Trust};

pub use self::earlier::{EarlierTrust, asks_otherwise, ends_of_keys, in_light_of};
pub use self::terms::{
    asks_more, end_earlier_terms, ends_of_terms, files_of_terms, note_earlier_terms,
};

/// The newest trust file, and those before it.
#[derive(Clone, Debug)]
pub struct TrustFiles {
    pub newest: Trust,
    /// The newest, with any retired signing keys that its holder knows.
    whole: Trust,
    earlier: Vec<EarlierTrust>,
}

impl From<Trust> for TrustFiles {
    /// That file alone.
    fn from(newest: Trust) -> Self {
        Self::published(newest, Vec::new())
    }
}

impl TrustFiles {
    pub fn published(newest: Trust, earlier: Vec<EarlierTrust>) -> Self {
        Self { whole: newest.clone(), newest, earlier }
    }

    /// Those that the exchange publishes, as a member works them out from its `own` trust file.
    pub fn of_member(own: Trust, mut earlier: Vec<EarlierTrust>) -> Self {
        earlier.extend(terms::files_implied_by(&own));
        Self { newest: own.without_retired_signers(), whole: own, earlier }
    }

    /// The ledger's keys, with all the retired ones that the files show.
    pub fn keyring(&self) -> Keyring {
        let files = self.reaching(BatchNumber::GENESIS);
        files.iter().max_by_key(|file| file.ledger_keys.len()).unwrap_or(&self.newest).keyring()
    }

    /// Those that reach `batch`, oldest first, and then the newest.
    pub fn reaching(&self, batch: BatchNumber) -> Vec<Trust> {
        let earlier = EarlierTrust::covering(&self.earlier, batch, &self.whole);
        earlier.into_iter().map(|file| file.trust).chain([self.newest.clone()]).collect()
    }

    /// Those by which evidence about `header` may be judged, oldest first. There is at least one.
    pub fn for_header(&self, header: &Header) -> Vec<Trust> {
        let mut files = self.reaching(header.batch);
        // An earlier file cannot tell a stolen key's true headers from its thief's, who picks the
        // batch and so the file. Whoever accepts that risk must name the file.
        files.retain(|file| *file == self.newest || !file.keyring().is_stolen(header.key_id));
        // The newest leaves out a retired key, and would call its header unsigned whatever is amiss.
        let knows_key = |file: &Trust| file.keyring().knows(header.key_id);
        if files.iter().any(knows_key) {
            files.retain(knows_key);
        }
        files
    }

    /// The verdict of the oldest file that passes evidence about `header`, or else the last one's.
    pub fn judge<T, E>(
        &self,
        header: &Header,
        verify: impl Fn(&Trust) -> Result<T, E>,
    ) -> Result<T, E> {
        if self.earlier.is_empty() {
            return verify(&self.newest);
        }
        let mut earlier = self.for_header(header);
        let last = earlier.pop().expect("the newest goes only in favour of another");
        earlier.iter().map(&verify).find(Result::is_ok).unwrap_or_else(|| verify(&last))
    }
}
