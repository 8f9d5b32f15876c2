//! A roster as a file: numbered, signed by the cluster's authority, and naming its ancestors.
//!
//! Its number is called its edition. All that is in comments, so that programs of 0.3.0 read the file as ever.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rootbook_protocol::{PublicKey, Signature, SigningKey, Trust};
use rootbook_rpc::{NodeKey, Role, Roster, SignedRecord};
use rootbook_signer::Signer;

use super::{fields, retired_keys, x509};

const OPENING: &str = "# edition ";
const MIDDLE: &str = ", signed ";
const ANCESTORS: &str = "# follows: ";
/// They take 170 KB. A member that has missed more needs the file copied to it.
const MAX_ANCESTORS: usize = 10_000;
const ID_DIGITS: usize = 16;
const FORMER: &str = "# former ledger node: ";
const FORMER_DELEGATE: &str = "# former key of a proof server or the desk: ";
const NEXT: &str = "# second key is the next: ";
/// Then its JSON in hex, since a comment cannot hold every character.
const TRUST: &str = "# trust file: ";
/// The authority also signs certificates, which begin with the byte 0x30.
const PURPOSE: &[u8] = b"rootbook roster\0";

#[derive(Clone)]
pub struct SignedRoster {
    /// Later editions have higher ones. A file without the first line has 0.
    pub number: u64,
    pub roster: Roster,
    pub text: String,
}

impl SignedRoster {
    /// It goes with the same trust file as the one before.
    pub fn sign(
        roster: &Roster,
        number: u64,
        before: Option<&Self>,
        authority: &NodeKey,
    ) -> Result<Self> {
        Self::sign_with(roster, before.and_then(Self::trust).as_ref(), number, before, authority)
    }

    pub fn sign_with(
        roster: &Roster,
        trust: Option<&Trust>,
        number: u64,
        before: Option<&Self>,
        authority: &NodeKey,
    ) -> Result<Self> {
        let names = before.into_iter().flat_map(Self::ledger_nodes_ever);
        let former = names.filter(|name| roster.named(name).is_none());
        let lineage =
            Vec::from_iter(before.into_iter().flat_map(Self::lineage).take(MAX_ANCESTORS));
        let ancestors =
            (!lineage.is_empty()).then(|| format!("{ANCESTORS}{}\n", lineage.join(" ")));
        let comments = ancestors.into_iter().chain(former.map(|name| format!("{FORMER}{name}\n")));
        let delegates = before.into_iter().flat_map(Self::delegates_ever);
        let gone = delegates.filter(|key| roster.admit(&key.0).is_none());
        let comments = comments.chain(gone.map(|key| format!("{FORMER_DELEGATE}{key}\n")));
        let is_next = |name: &&str| {
            before.zip(roster.second_key(name)).is_some_and(|(before, second)| {
                before.roster.admit(&second).is_none() || before.next_key(name) == Some(second)
            })
        };
        let next = roster.members().iter().map(|member| member.name.as_str()).filter(is_next);
        let comments = comments.chain(next.map(|name| format!("{NEXT}{name}\n")));
        let retired = before.into_iter().flat_map(|before| retired_keys::lines(&before.text));
        let comments = comments.chain(retired.map(|line| format!("{line}\n")));
        let trust = trust.map(serde_json::to_string).transpose()?;
        let comments = comments.chain(trust.map(|json| format!("{TRUST}{}\n", hex::encode(json))));
        let body = String::from_iter(comments) + &toml::to_string(roster)?;
        let signature = SigningKey::from_seed(authority.seed()).sign(&message(number, &body));
        let text = format!("{OPENING}{number}{MIDDLE}{signature}\n{body}");
        Ok(Self { number, roster: roster.clone(), text })
    }

    /// This one with a line that lists the retired signing keys of `trust`, to sign the next after.
    pub fn listing_retired_keys(&self, trust: &Trust, key_in_force: &Signer) -> Result<Self> {
        let line = retired_keys::line(trust, key_in_force)?;
        if retired_keys::lines(&self.text).next_back() == Some(&line) {
            return Ok(self.clone());
        }
        Ok(Self { text: format!("{}\n{line}\n", self.text), ..self.clone() })
    }

    /// This one with the ancestry of `rival` too, to sign the next after. Whoever has either then takes that.
    #[must_use]
    pub fn merging(self, rival: &Self) -> Self {
        let own = BTreeSet::from_iter(self.lineage());
        let lacked = Vec::from_iter(rival.lineage().filter(|id| !own.contains(id)));
        if lacked.is_empty() {
            return self;
        }
        Self { text: format!("{}\n{ANCESTORS}{}\n", self.text, lacked.join(" ")), ..self }
    }

    /// Whether a member can learn the retired signing keys of `trust` from this.
    pub fn lists_retired_keys(&self, trust: &Trust) -> bool {
        retired_keys::lines(&self.text).any(|line| retired_keys::verify(line, trust).is_some())
    }

    /// For a file in the member's own folder, which is believed as its keys are.
    pub fn read(text: &str) -> Result<Self> {
        let number = split(text).map_or(0, |(number, ..)| number);
        Ok(Self { number, roster: fields::roster(text)?, text: text.to_owned() })
    }

    pub fn of(record: &SignedRecord) -> Result<Self> {
        Self::read(&record.record().roster_file)
    }

    /// For one from another machine. `authorities` is the text of `ca.pem`.
    pub fn verify(text: &[u8], authorities: &str) -> Result<Self> {
        let text = str::from_utf8(text).context("the roster is not text")?;
        let (number, signature, body) = split(text).context("the roster is not signed")?;
        let message = message(number, body);
        let has_signed = |key: PublicKey| key.verifies(&message, &signature);
        ensure!(
            x509::public_keys(authorities)?.into_iter().any(has_signed),
            "the roster is not signed by an authority in ca.pem"
        );
        Self::read(text)
    }

    /// The log knows a voter by its name alone, so no second machine may ever get one of these.
    pub fn ledger_nodes_ever(&self) -> BTreeSet<&str> {
        let listed = self.roster.with_role(Role::Ledger).map(|member| member.name.as_str());
        self.text.lines().filter_map(|line| line.strip_prefix(FORMER)).chain(listed).collect()
    }

    /// Each key that a proof server or the desk has had, as far as this edition knows. Any of them
    /// may hold a mandate to sign statements.
    pub fn delegates_ever(&self) -> BTreeSet<PublicKey> {
        let members = self.roster.members().iter();
        let delegates = members.filter(|it| it.role == Role::Prover || it.is_desk());
        let listed = delegates.flat_map(|it| [Some(it.key), self.roster.second_key(&it.name)]);
        let former = self.text.lines().filter_map(|line| line.strip_prefix(FORMER_DELEGATE));
        former.filter_map(|key| key.parse().ok()).chain(listed.flatten().map(PublicKey)).collect()
    }

    /// The member's second key, if that is known to be one that it has yet to use, and not its last.
    pub fn next_key(&self, name: &str) -> Option<[u8; 32]> {
        let mut names = self.text.lines().filter_map(|line| line.strip_prefix(NEXT));
        self.roster.second_key(name).filter(|_| names.any(|next| next == name))
    }

    /// The trust file that was published with it. Nobody verifies by this: it only shows that a
    /// member or a copy of the cluster folder has an older one.
    pub fn trust(&self) -> Option<Trust> {
        let line = self.text.lines().find_map(|line| line.strip_prefix(TRUST))?;
        serde_json::from_slice(&hex::decode(line).ok()?).ok()
    }

    /// Whether this is `other`, or was derived from it. Numbers do not show that, since an old copy
    /// of the cluster folder also signs by the clock. An unsigned roster comes before all others,
    /// and a file that was cut short comes before the whole one.
    pub fn follows(&self, other: &Self) -> bool {
        let is_cut = self.text.len() < other.text.len() && other.text.starts_with(&self.text);
        other.lineage().next().is_none_or(|id| !is_cut && self.lineage().any(|own| own == id))
    }

    /// Whether it differs only in its number, its signature and its ancestors.
    pub fn says_the_same_as(&self, other: &Self) -> bool {
        let is_said = |line: &&str| !line.starts_with(OPENING) && !line.starts_with(ANCESTORS);
        self.text.lines().filter(is_said).eq(other.text.lines().filter(is_said))
    }

    /// Its own id and then its ancestors', newest first. An id is the start of the signature, so a
    /// file that is edited by hand keeps its place.
    fn lineage(&self) -> impl Iterator<Item = String> {
        let own = split(&self.text)
            .map(|(_, signature, _)| signature.to_string()[..ID_DIGITS].to_owned());
        let ancestors = self.text.lines().filter_map(|line| line.strip_prefix(ANCESTORS));
        own.into_iter().chain(ancestors.flat_map(str::split_whitespace).map(str::to_owned))
    }

    pub fn is_signed_by(&self, authorities: &str) -> bool {
        Self::verify(self.text.as_bytes(), authorities).is_ok()
    }
}

fn split(text: &str) -> Option<(u64, Signature, &str)> {
    let (first_line, body) = text.split_once('\n')?;
    let (number, signature) = first_line.strip_prefix(OPENING)?.split_once(MIDDLE)?;
    Some((number.parse().ok()?, signature.trim_end().parse().ok()?, body))
}

/// Whether a signed roster's text is of any edition but the first.
pub(super) fn has_ancestors(text: &[u8]) -> bool {
    text.split(|byte| *byte == b'\n').nth(1).is_some_and(|it| it.starts_with(ANCESTORS.as_bytes()))
}

fn message(number: u64, body: &str) -> Vec<u8> {
    [PURPOSE, &number.to_be_bytes(), body.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use rootbook_rpc::{Authority, Member};

    use super::*;

    fn exchange(seed: u8) -> Member {
        let (name, role, key) = ("exchange".into(), Role::Exchange, [seed; 32]);
        Member { name, role, key, address: None, public_url: None, part: None }
    }

    #[test]
    fn only_a_roster_that_the_authority_signed_as_one_is_verified() {
        let [own, other] = [1, 2].map(|seed| Authority::new(NodeKey::from_seed([seed; 32])));
        let roster = Roster::new(vec![exchange(7)]);
        let (roster, pem) = (roster.unwrap(), own.certificate_pem());
        let verify =
            |text: &str| SignedRoster::verify(text.as_bytes(), &pem).map(|it| it.number).ok();
        let text = SignedRoster::sign(&roster, 7, None, own.key()).unwrap().text;
        assert_eq!(verify(&text), Some(7));
        assert_eq!(fields::roster(&text).unwrap(), roster);

        let body = text.split_once('\n').unwrap().1;
        let for_no_purpose = SigningKey::from_seed(own.key().seed()).sign(body.as_bytes());
        for false_one in [
            body,
            &text[..text.len() - 1],
            &text.replace("edition 7", "edition 8"),
            &text.replace("name = \"exchange", "name = \"exchanger"),
            &format!("{OPENING}7{MIDDLE}{for_no_purpose}\n{body}"),
            &SignedRoster::sign(&roster, 7, None, other.key()).unwrap().text,
        ] {
            assert_eq!(verify(false_one), None, "{false_one}");
        }
        let both = other.certificate_pem() + &pem;
        assert!(SignedRoster::verify(text.as_bytes(), &both).is_ok());
    }

    #[test]
    fn an_edition_follows_its_ancestors_and_no_rival_whatever_the_numbers() {
        let key = NodeKey::from_seed([1; 32]);
        let roster = |seed| Roster::new(vec![exchange(seed)]);
        let next = |before: &SignedRoster, number, seed| {
            SignedRoster::sign(&roster(seed).unwrap(), number, Some(before), &key).unwrap()
        };
        let unsigned = SignedRoster::read(&toml::to_string(&roster(1).unwrap()).unwrap()).unwrap();
        let first = next(&unsigned, 1, 1);
        let second = next(&first, 2, 2);
        let last = (3..100).fold(second.clone(), |before, number| next(&before, number, 2));
        for earlier in [&unsigned, &first, &second] {
            assert!(last.follows(earlier) && earlier.follows(earlier) && !earlier.follows(&last));
        }
        for rival in [next(&first, 2, 3), next(&first, 500, 3), next(&unsigned, 500, 3)] {
            assert!(!rival.follows(&second) && !rival.follows(&last) && !last.follows(&rival));
        }
    }
}
