//! The retired signing keys, which the published trust file leaves out, and which members need to
//! read their own history.
//!
//! They travel as comments in the roster. Each list is signed by the key that took over, so it is
//! believed on the trust file's word, and the thief of the authority's key cannot add to it.

use anyhow::Result;
use rootbook_protocol::{LedgerKey, Trust};
use rootbook_signer::Signer;

/// Then a signature, a space, and the list's JSON in hex.
const OPENING: &str = "# retired signing keys: ";
/// All else that a signing key signs begins with `RB`.
const PURPOSE: &str = "rootbook retired keys\0";

pub(super) fn with_retired_keys(mut trust: Trust, roster: &str) -> Trust {
    let mut retired = lines(roster).rev().find_map(|line| verify(line, &trust)).unwrap_or_default();
    retired.retain(|old| trust.ledger_keys.iter().all(|known| known.key != old.key));
    trust.ledger_keys.splice(..0, retired);
    trust
}

/// Oldest first. All stay, since a member's trust file may be older than its roster.
pub(super) fn lines(roster: &str) -> impl DoubleEndedIterator<Item = &str> {
    roster.lines().filter(|line| line.starts_with(OPENING))
}

pub(super) fn line(trust: &Trust, key_in_force: &Signer) -> Result<String> {
    let retired = Vec::from_iter(trust.ledger_keys.iter().filter(|it| it.is_retired_signer()));
    let list = hex::encode(serde_json::to_vec(&retired)?);
    let signature = key_in_force.sign_blocking(format!("{PURPOSE}{list}").as_bytes())?;
    Ok(format!("{OPENING}{signature} {list}"))
}

pub(super) fn verify(line: &str, trust: &Trust) -> Option<Vec<LedgerKey>> {
    let (signature, list) = line.strip_prefix(OPENING)?.split_once(' ')?;
    let signature = signature.parse().ok()?;
    let message = format!("{PURPOSE}{list}");
    let mut in_force = trust.ledger_keys.iter().filter(|known| known.last_batch.is_none());
    in_force.find(|known| known.key.verifies(message.as_bytes(), &signature))?;
    serde_json::from_slice(&hex::decode(list).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{BatchNumber, LedgerId, SigningKey};

    use super::*;

    #[test]
    fn only_the_key_in_force_adds_retired_keys() {
        let [old, new, certifying, stranger] =
            [1, 2, 3, 4].map(|seed| Signer::from(SigningKey::from_seed([seed; 32])));
        let mut whole = Trust::new(LedgerId::ZERO, old.public(), Vec::new());
        whole.ledger_keys[0].last_batch = Some(BatchNumber(7));
        whole.ledger_keys.push(LedgerKey::certifying(certifying.public()));
        whole.ledger_keys.push(LedgerKey::new(new.public()));
        let published = whole.without_retired_signers();
        let read = |key| with_retired_keys(published.clone(), &line(&whole, key).unwrap());

        assert_eq!(read(&new), whole);
        for other in [&old, &certifying, &stranger] {
            assert_eq!(read(other), published);
        }
    }
}
