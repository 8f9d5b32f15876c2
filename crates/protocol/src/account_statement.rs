//! One account over a period: a receipt at each end, and a signed list of the changes between.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::numbers::BatchNumber;
use crate::{Account, Amount, Asset, AssetList, ChangeList, Claim, Credential, JointReceipt};
use crate::{Keyring, ListError, ListSignature, Period, ReceiptError, Signer, Tag, Trust, Trusted};

/// Claims, as they are read from JSON. Only [`Self::verify`] turns them into facts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountStatement {
    pub version: u32,
    pub account: Account,
    #[serde(deserialize_with = "Option::deserialize")]
    pub from_ms: Option<u64>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub to_ms: Option<u64>,
    /// All that it covers. The receipts may leave out those that the account never had.
    pub assets: Vec<Asset>,
    pub opening: Vec<Balance>,
    pub changes: ChangeList,
    pub closing: Vec<Balance>,
    pub opening_receipt: JointReceipt,
    pub closing_receipt: JointReceipt,
    /// Gives the tags of the assets that the receipts leave out.
    #[serde(deserialize_with = "Option::deserialize")]
    pub credential: Option<Credential>,
    pub signatures: Vec<ListSignature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Balance {
    pub asset: Asset,
    pub balance: Amount,
}

impl Balance {
    /// As a statement lists them: by name, with no zeros.
    pub fn listed(all: impl Iterator<Item = (Asset, Amount)>) -> Vec<Self> {
        let held = all.filter(|(_, balance)| !balance.is_zero());
        let mut listed = Vec::from_iter(held.map(|(asset, balance)| Self { asset, balance }));
        listed.sort_by_key(|held| held.asset);
        listed
    }

    pub fn claimed_by(receipt: &JointReceipt) -> Vec<Self> {
        Self::listed(receipt.entries.iter().map(|claim| (claim.asset, amount(claim))))
    }
}

/// What a statement that holds rests on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vouched {
    pub period: Period,
    /// For each of its assets, the tag and the opening balance.
    pub scope: Vec<(Tag, Amount)>,
    /// Whether those are all that the ledger had.
    pub all_assets: bool,
    /// Of the end that has fewer.
    pub cosigners: usize,
    /// At least one.
    pub signers: BTreeSet<Signer>,
}

#[derive(Serialize)]
struct Summary<'a> {
    account: &'a Account,
    from_batch: BatchNumber,
    to_batch: BatchNumber,
    from_ms: Option<u64>,
    to_ms: Option<u64>,
    assets: &'a [Asset],
    all_assets: bool,
    opening: &'a [Balance],
    change_count: u64,
    closing: &'a [Balance],
    cosigners: usize,
    signers: &'a BTreeSet<Signer>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("the statement has version {0}, which this release does not read")]
    Version(u32),
    #[error("the opening receipt fails: {0}")]
    Opening(ReceiptError),
    #[error("the closing receipt fails: {0}")]
    Closing(ReceiptError),
    #[error("the statement and its two receipts do not have the same account and assets")]
    OtherEntries,
    #[error("the opening or closing balances are not those of the receipts")]
    OtherBalances,
    #[error("the credential is missing, or is not the ledger's for this account and these nonces")]
    Uncertified,
    #[error(transparent)]
    List(#[from] ListError),
    #[error("the lines for {0} do not lead to its balance in the closing receipt")]
    Unbalanced(Asset),
    #[error(
        "a signature is not for this statement: a line, an asset or the period was changed, added or taken out"
    )]
    Altered,
    #[error("nobody whom the trust file believes has signed the list of changes")]
    Unsigned,
}

fn amount(claim: &Claim) -> Amount {
    claim.balance.unwrap_or_default()
}

fn demand(holds: bool, otherwise: StatementError) -> Result<(), StatementError> {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl AccountStatement {
    pub const VERSION: u32 = 1;

    /// `opening_trust` judges only the opening receipt, which may be from before a change of keys.
    pub fn verify(&self, trust: &Trust, opening_trust: &Trust) -> Result<Vouched, StatementError> {
        let opening = opening_trust.check(&self.opening_receipt.attested());
        let closing = trust.check(&self.closing_receipt.attested());
        let closing = closing.map_err(|error| StatementError::Closing(error.into()))?;
        let opening = opening.map_err(|error| StatementError::Opening(error.into()))?;
        self.verify_between(&opening, &closing, trust)
    }

    /// The rest of [`Self::verify`], for many statements whose receipts have the same attestations.
    pub fn verify_between(
        &self,
        opening: &Trusted,
        closing: &Trusted,
        trust: &Trust,
    ) -> Result<Vouched, StatementError> {
        demand(self.version == Self::VERSION, StatementError::Version(self.version))?;
        self.opening_receipt.verify_under(opening).map_err(StatementError::Opening)?;
        self.closing_receipt.verify_under(closing).map_err(StatementError::Closing)?;
        let Self { from_ms, to_ms, .. } = *self;
        let period = Period { opening: opening.header, closing: closing.header, from_ms, to_ms };
        period.check(&self.changes)?;
        let scope = self.scope(&self.check_ends()?, &closing.keyring)?;

        let subject = period.subject(scope.iter().copied(), &self.changes);
        demand(self.signatures.iter().all(|one| one.signs(subject)), StatementError::Altered)?;
        let signer =
            |one: &ListSignature| one.signer(period.closing.batch, trust, &closing.keyring);
        let signers = BTreeSet::from_iter(self.signatures.iter().filter_map(signer));
        demand(!signers.is_empty(), StatementError::Unsigned)?;
        Ok(Vouched {
            period,
            scope,
            all_assets: AssetList::digest_of(&self.assets) == period.closing.assets,
            cosigners: opening.cosigners.min(closing.cosigners),
            signers,
        })
    }

    /// What every verifier prints of a statement that holds.
    pub fn summary<'a>(&'a self, vouched: &'a Vouched) -> impl Serialize + 'a {
        Summary {
            account: &self.account,
            from_batch: vouched.period.opening.batch,
            to_batch: vouched.period.closing.batch,
            from_ms: self.from_ms,
            to_ms: self.to_ms,
            assets: &self.assets,
            all_assets: vouched.all_assets,
            opening: &self.opening,
            change_count: self.changes.count(),
            closing: &self.closing,
            cosigners: vouched.cosigners,
            signers: &vouched.signers,
        }
    }

    /// Sees that the lines lead from one receipt to the other, and gives the opening claims.
    fn check_ends(&self) -> Result<BTreeMap<Asset, Claim>, StatementError> {
        let Self { account, opening_receipt: opening, closing_receipt: closing, .. } = self;
        let proven = BTreeMap::from_iter(opening.entries.iter().map(|claim| (claim.asset, *claim)));
        let covered = BTreeSet::from_iter(&self.assets);
        let entry = |claim: &Claim| (claim.asset, claim.nonce);
        let are_same = opening.account == *account
            && closing.account == *account
            && opening.entries.iter().map(entry).eq(closing.entries.iter().map(entry))
            && proven.len() == opening.entries.len()
            && covered.len() == self.assets.len()
            && proven.keys().all(|asset| covered.contains(asset))
            && self.changes.assets().all(|asset| proven.contains_key(asset));
        demand(are_same, StatementError::OtherEntries)?;
        let are_listed = self.opening == Balance::claimed_by(opening)
            && self.closing == Balance::claimed_by(closing);
        demand(are_listed, StatementError::OtherBalances)?;
        for (first, last) in opening.entries.iter().zip(&closing.entries) {
            let reached = self.changes.closing(first.asset, amount(first))?;
            demand(reached == amount(last), StatementError::Unbalanced(first.asset))?;
        }
        Ok(proven)
    }

    fn scope(
        &self,
        proven: &BTreeMap<Asset, Claim>,
        keyring: &Keyring,
    ) -> Result<Vec<(Tag, Amount)>, StatementError> {
        if let Some(Credential { proof_key, certificate }) = &self.credential {
            let is_certified = certificate.is_signed(keyring)
                && certificate.names(&self.account, proof_key)
                && proven.values().all(|claim| proof_key.nonce(&claim.asset) == claim.nonce);
            demand(is_certified, StatementError::Uncertified)?;
        }
        let entry = |asset| match (proven.get(asset), &self.credential) {
            (Some(claim), _) => Ok((claim.nonce.tag(&self.account, asset), amount(claim))),
            (None, Some(credential)) => Ok((credential.tag(asset), Amount::ZERO)),
            (None, None) => Err(StatementError::Uncertified),
        };
        self.assets.iter().map(entry).collect()
    }
}
