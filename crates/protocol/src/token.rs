//! The tokens that proof servers demand where links expire. No verifier needs them.
//!
//! A proof server cannot tell whose a tag is, and must not learn. So a token has a *mark* for each tag
//! that it covers, under a key that the server has. It also has the account, sealed under the ledger's
//! secret, from which a ledger node makes marks for the same account's other assets.
//!
//! ```text
//! day key = HMAC(secret, 0xFF 0x03 ‖ ledger ‖ day of issue)
//! mark(x) = first 10 bytes of HMAC(day key, time of issue ‖ x)
//! seal    = first 16 bytes of HMAC(secret, 0xFF 0x04 ‖ ledger ‖ time of issue ‖ account)
//! hidden  = account, padded with 0xFF, XOR HMAC(secret, 0xFF 0x05 ‖ seal ‖ i) for i in 0..4
//! ```

use std::collections::HashSet;
use std::fmt;

use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::codec::{bytes_type, preamble, require, text_as_hex};
use crate::{Account, Asset, BatchNumber, DecodeError, Encoded, LedgerId, ProofRequest, Reader};
use crate::{Secret, Tag};

const TOKEN_KIND: u8 = b'W';
/// UTF-8 never holds it.
const PADDING: u8 = 0xFF;

/// A guess costs a request, so 80 bits are plenty.
type Mark = [u8; 10];
type Padded = [u8; Account::MAX_BYTES];

bytes_type!(
    /// Checks the tokens that were issued on one day, and opens none.
    private DayKey, 32
);

#[derive(Clone, PartialEq, Eq)]
pub struct Token {
    issued_ms: u64,
    seal: [u8; 16],
    hidden: Padded,
    /// Lets a proof server turn a made-up token away, without asking a ledger node.
    seal_mark: Mark,
    marks: Vec<Mark>,
}

impl Token {
    pub const DAY_MS: u64 = 86_400_000;
    /// The longest that a link can be set to last, short of for ever.
    pub const LONGEST_DAYS: u64 = 366;

    /// For the account's entries in `assets`, of which there are at most [`ProofRequest::MAX_TAGS`].
    pub fn issue(
        secret: &Secret,
        ledger: &LedgerId,
        issued_ms: u64,
        account: &Account,
        assets: &[Asset],
    ) -> Self {
        let proof_key = secret.proof_key(account);
        let tags = assets.iter().map(|asset| proof_key.nonce(asset).tag(account, asset));
        Self::issue_for_tags(secret, ledger, issued_ms, account, tags)
    }

    /// For a load test, whose requests mix accounts. A user must get only [`Self::issue`]'s.
    pub fn issue_for_tags(
        secret: &Secret,
        ledger: &LedgerId,
        issued_ms: u64,
        account: &Account,
        tags: impl Iterator<Item = Tag>,
    ) -> Self {
        let seal = seal_of(secret, ledger, issued_ms, account);
        let mut padded = [PADDING; Account::MAX_BYTES];
        padded[..account.as_bytes().len()].copy_from_slice(account.as_bytes());
        let mark = DayKey::of(secret, ledger, issued_ms / Self::DAY_MS).marker(issued_ms);
        Self {
            issued_ms,
            seal,
            hidden: masked(secret, &seal, padded),
            seal_mark: mark(&seal),
            marks: tags.take(ProofRequest::MAX_TAGS).map(|tag| mark(&tag.0)).collect(),
        }
    }

    /// By its issuer's clock. It means nothing until a mark has been checked.
    pub fn issued_ms(&self) -> u64 {
        self.issued_ms
    }

    pub fn day(&self) -> u64 {
        self.issued_ms / Self::DAY_MS
    }

    /// Whether it was issued, for any assets or none. `key` is [its day's](Self::day).
    #[must_use]
    pub fn is_genuine(&self, key: &DayKey) -> bool {
        are_among(&[self.seal_mark], [key.marker(self.issued_ms)(&self.seal)].into_iter())
    }

    /// Whether it was issued for each of `tags`.
    #[must_use]
    pub fn covers(&self, key: &DayKey, tags: &[Tag]) -> bool {
        let mark = key.marker(self.issued_ms);
        !tags.is_empty() && are_among(&self.marks, tags.iter().map(|tag| mark(&tag.0)))
    }

    /// One for the same account that ends at the same time. `None` if this one was never issued.
    pub fn for_assets(&self, secret: &Secret, ledger: &LedgerId, assets: &[Asset]) -> Option<Self> {
        let padded = masked(secret, &self.seal, self.hidden);
        let account = Account::new(padded.split(|&byte| byte == PADDING).next()?).ok()?;
        let again = Self::issue(secret, ledger, self.issued_ms, &account, assets);
        (are_among(&[self.seal], [again.seal].into_iter()) && self.hidden == again.hidden)
            .then_some(again)
    }
}

/// The set hashes with a random key, so its time tells nothing of how near a guess was.
fn are_among<const N: usize>(shown: &[[u8; N]], mut due: impl Iterator<Item = [u8; N]>) -> bool {
    let shown = HashSet::<_>::from_iter(shown);
    due.all(|mark| shown.contains(&mark))
}

fn seal_of(secret: &Secret, ledger: &LedgerId, issued_ms: u64, account: &Account) -> [u8; 16] {
    first(&secret.hmac(&[&[0xFF, 0x04], &ledger.0, &issued_ms.to_be_bytes(), account.as_bytes()]))
}

/// It undoes itself. The seal stands in for a nonce, as in SIV, so issuing needs no randomness.
fn masked(secret: &Secret, seal: &[u8; 16], mut bytes: Padded) -> Padded {
    let mask = (0..).flat_map(|block| secret.hmac(&[&[0xFF, 0x05], seal, &[block]]));
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    bytes
}

fn first<const N: usize>(hash: &[u8]) -> [u8; N] {
    *hash.first_chunk().expect("a hash is longer")
}

impl DayKey {
    /// Days count from 1970, in UTC.
    pub fn of(secret: &Secret, ledger: &LedgerId, day: u64) -> Self {
        Self(secret.hmac(&[&[0xFF, 0x03], &ledger.0, &day.to_be_bytes()]))
    }

    fn marker(&self, issued_ms: u64) -> impl Fn(&[u8]) -> Mark + use<> {
        let keyed = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes any key length");
        let keyed = keyed.chain_update(issued_ms.to_be_bytes());
        move |bytes| first(&keyed.clone().chain_update(bytes).finalize().into_bytes())
    }
}

impl Encoded for Token {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(TOKEN_KIND));
        out.extend(self.issued_ms.to_be_bytes());
        out.extend(self.seal);
        out.extend(self.hidden);
        out.extend(self.seal_mark);
        out.extend((self.marks.len() as u16).to_be_bytes());
        out.extend(self.marks.as_flattened());
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(TOKEN_KIND)?;
        let issued_ms = reader.u64()?;
        let seal = reader.array()?;
        let hidden = reader.array()?;
        let seal_mark = reader.array()?;
        let count = usize::from(reader.u16()?);
        require(count <= ProofRequest::MAX_TAGS, "a token covers at most 1000 tags")?;
        let marks = reader.take(count * size_of::<Mark>())?.as_chunks().0.to_vec();
        Ok(Self { issued_ms, seal, hidden, seal_mark, marks })
    }
}

text_as_hex!(Token);

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token(issued at {})", self.issued_ms)
    }
}

/// A [`ProofRequest`] as a user sends it. In binary, the token follows the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UserRequest {
    #[serde(default)]
    batch: Option<BatchNumber>,
    tags: Vec<Tag>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token: Option<Token>,
}

impl UserRequest {
    pub fn new(ProofRequest { batch, tags }: ProofRequest, token: Option<Token>) -> Self {
        Self { batch, tags, token }
    }

    pub fn into_parts(self) -> (ProofRequest, Option<Token>) {
        (ProofRequest { batch: self.batch, tags: self.tags }, self.token)
    }
}

impl Encoded for UserRequest {
    fn write(&self, out: &mut Vec<u8>) {
        ProofRequest { batch: self.batch, tags: self.tags.clone() }.write(out);
        self.token.iter().for_each(|token| token.write(out));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let request = ProofRequest::read(reader)?;
        let has_token = reader.rest().starts_with(&preamble(TOKEN_KIND)[..3]);
        Ok(Self::new(request, has_token.then(|| Token::read(reader)).transpose()?))
    }
}

/// Asks for [`Token::for_assets`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub token: Token,
    pub assets: Vec<Asset>,
}

impl TokenRequest {
    /// Room for the longest token and the most assets, as indented JSON.
    pub const MAX_BYTES: usize = 64 * 1024;

    pub fn validate(&self) -> Result<(), DecodeError> {
        require((1..=ProofRequest::MAX_TAGS).contains(&self.assets.len()), "name 1 to 1000 assets")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenAnswer {
    pub token: Token,
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: Secret = Secret([2; 32]);
    const LEDGER: LedgerId = LedgerId([1; 32]);
    const NOW_MS: u64 = 1_800_000_000_000;

    fn assets(names: &str) -> Vec<Asset> {
        names.split_whitespace().map(|name| name.parse().unwrap()).collect()
    }

    fn issue(account: &str, names: &str) -> Token {
        Token::issue(&SECRET, &LEDGER, NOW_MS, &account.parse().unwrap(), &assets(names))
    }

    fn covers(token: &Token, account: &str, names: &str) -> bool {
        let tag = |asset| SECRET.tag(&account.parse().unwrap(), &asset);
        let tags = Vec::from_iter(assets(names).into_iter().map(tag));
        token.covers(&DayKey::of(&SECRET, &LEDGER, token.day()), &tags)
    }

    #[test]
    fn a_token_covers_only_its_own_accounts_entries() {
        let token = issue("alice", "BTC ETH");
        assert!(covers(&token, "alice", "ETH BTC ETH"));
        assert!(!covers(&token, "alice", "BTC SOL") && !covers(&token, "bob", "BTC"));
        let other = token.for_assets(&SECRET, &LEDGER, &assets("SOL")).unwrap();
        assert_eq!(other, issue("alice", "SOL"));
        assert!(!covers(&other, "bob", "SOL"));
        assert_eq!(token.for_assets(&SECRET, &LedgerId([3; 32]), &assets("SOL")), None);
    }

    #[test]
    fn no_changed_bit_gives_a_later_token_or_another_accounts() {
        let token = issue(&"é".repeat(64), "BTC");
        let bytes = token.encode();
        assert_eq!(token.for_assets(&SECRET, &LEDGER, &assets("BTC")).as_ref(), Some(&token));
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            let Ok(changed) = Token::decode(&changed) else { continue };
            let key = DayKey::of(&SECRET, &LEDGER, changed.day());
            if changed.issued_ms != NOW_MS {
                assert!(!covers(&changed, &"é".repeat(64), "BTC") && !changed.is_genuine(&key));
            }
            let is_same = changed.encode()[..156] == bytes[..156];
            let again = changed.for_assets(&SECRET, &LEDGER, &assets("BTC"));
            assert_eq!(again, is_same.then(|| token.clone()));
        }
    }

    #[test]
    fn two_tokens_of_one_account_share_nothing_and_none_shows_the_length_of_its_name() {
        let account: Account = "alice-the-first".parse().unwrap();
        let [one, next] = [NOW_MS, NOW_MS + 1]
            .map(|ms| Token::issue(&SECRET, &LEDGER, ms, &account, &assets("BTC")).encode());
        let proof_key = SECRET.proof_key(&account);
        for other in [&next[12..], account.as_bytes(), &proof_key.0] {
            assert!(one[12..].windows(4).all(|run| other.windows(4).all(|it| it != run)));
        }
        assert_eq!(one.len(), issue("7", "ETH").encode().len());
    }
}
