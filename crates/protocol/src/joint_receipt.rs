//! Several of one account's assets under one root, with one proof. A [`Receipt`] is the case of one.

use serde::{Deserialize, Serialize};

use crate::answer::verify_balances;
use crate::numbers::BatchNumber;
use crate::{Account, Amount, Asset, Attested, Certificate, Cosignature, Credential, Nonce, Proof};
use crate::{AssetList, Hash, Keyring, Path, PathProof, Statement, Tag, Trust, Trusted};
use crate::{ProofAnswer, ProofError, ProofKey, Receipt, ReceiptError, Root, SignedHeader};

/// Claims, as they are saved in JSON. Only [`Self::verify`] turns them into facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JointReceipt {
    pub version: u32,
    pub account: Account,
    pub entries: Vec<Claim>,
    pub batch: BatchNumber,
    pub root: Root,
    /// The proof server's word when it answered. Nothing signs this.
    pub stale: bool,
    /// True if any entry is an absence.
    pub reveals_proof_key: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof_key: Option<ProofKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
    pub proof: Proof,
    pub header: SignedHeader,
    pub handovers: Vec<SignedHeader>,
    pub cosignatures: Vec<Cosignature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    pub asset: Asset,
    #[serde(deserialize_with = "Option::deserialize")]
    pub balance: Option<Amount>,
    pub nonce: Nonce,
}

impl JointReceipt {
    /// Puts together the answer for `assets` and what vouches for its root. It checks nothing.
    pub fn new(
        credential: &Credential,
        assets: &[Asset],
        answer: ProofAnswer,
        root: Attested,
    ) -> Self {
        let claim = |(place, &asset): (usize, &Asset)| Claim {
            asset,
            balance: answer.balances.get(place).copied().filter(|amount| !amount.is_zero()),
            nonce: credential.proof_key.nonce(&asset),
        };
        let entries: Vec<_> = assets.iter().enumerate().map(claim).collect();
        let has_absence = entries.iter().any(|claim| claim.balance.is_none());
        Self {
            version: Receipt::VERSION,
            account: credential.account().clone(),
            entries,
            batch: answer.batch,
            root: answer.root,
            stale: answer.stale,
            reveals_proof_key: has_absence,
            proof_key: has_absence.then_some(credential.proof_key),
            certificate: has_absence.then(|| credential.certificate.clone()),
            proof: answer.proof,
            header: root.header,
            handovers: root.handovers,
            cosignatures: root.cosignatures,
        }
    }

    /// One statement for each entry, in their order. There is at least one.
    pub fn verify(&self, trust: &Trust) -> Result<Vec<Statement>, ReceiptError> {
        self.check_version()?;
        self.verify_under(&trust.check(&self.attested())?)
    }

    pub fn attested(&self) -> Attested {
        Attested {
            header: self.header,
            handovers: self.handovers.clone(),
            cosignatures: self.cosignatures.clone(),
        }
    }

    /// Whether its entries are its header's whole asset list, so that it leaves no balance out.
    pub fn has_all_assets(&self) -> bool {
        let assets = Vec::from_iter(self.entries.iter().map(|claim| claim.asset));
        AssetList::digest_of(&assets) == self.header.header.assets
    }

    fn check_version(&self) -> Result<(), ReceiptError> {
        (self.version == Receipt::VERSION).then_some(()).ok_or(ReceiptError::Version(self.version))
    }

    pub(crate) fn verify_under(&self, trusted: &Trusted) -> Result<Vec<Statement>, ReceiptError> {
        self.check_version()?;
        let Trusted { header, cosigners, .. } = *trusted;
        if (self.batch, self.root, self.header.header) != (header.batch, header.post_root, header) {
            return Err(ReceiptError::OtherHeader);
        }
        self.check_absences(&trusted.keyring)?;
        let read =
            |claim: &Claim| ((self.tag(claim), claim.asset), claim.balance.unwrap_or_default());
        let (entries, claimed): (Vec<_>, Vec<_>) = self.entries.iter().map(read).unzip();
        let holdings =
            verify_balances(&self.proof, &header.post_root, &entries, &claimed, Hash::inner)?;
        let statement = |(claim, holding): (&Claim, _)| Statement {
            account: self.account.clone(),
            asset: claim.asset,
            holding,
            header,
            cosigners,
        };
        Ok(self.entries.iter().zip(holdings).map(statement).collect())
    }

    /// Any made-up nonce finds nothing in the tree, so an absence needs the certified proof key.
    fn check_absences(&self, keyring: &Keyring) -> Result<(), ReceiptError> {
        if self.entries.iter().any(|claim| claim.balance == Some(Amount::ZERO)) {
            return Err(ReceiptError::Shape);
        }
        let has_absence = self.entries.iter().any(|claim| claim.balance.is_none());
        let (proof_key, certificate) =
            match (has_absence, self.reveals_proof_key, &self.proof_key, &self.certificate) {
                (false, false, None, None) => return Ok(()),
                (true, true, Some(proof_key), Some(certificate)) => (proof_key, certificate),
                _ => return Err(ReceiptError::Shape),
            };
        let is_certified = certificate.is_signed(keyring)
            && certificate.names(&self.account, proof_key)
            && self.entries.iter().all(|claim| proof_key.nonce(&claim.asset) == claim.nonce);
        if is_certified {
            Ok(())
        } else if certificate.is_withdrawn(keyring) {
            Err(ReceiptError::Withdrawn)
        } else {
            Err(ReceiptError::Uncertified)
        }
    }

    /// For each entry, the very receipt that asking for it alone would have given. So one balance
    /// can be shown without the others.
    pub fn separate(&self) -> Result<Vec<Receipt>, ProofError> {
        let walks = self.walks()?;
        let single = |(&claim, walk)| self.single(claim, Proof::join(&[walk]));
        Ok(self.entries.iter().zip(walks).map(single).collect())
    }

    /// The very receipt that asking for the picked entries would have given, if there are any.
    /// `parts` are for `credential` and one batch.
    pub fn picked_from(
        parts: &[Self],
        credential: &Credential,
        is_picked: impl Fn(&Claim) -> bool,
    ) -> Result<Option<Self>, ProofError> {
        let mut picked = Vec::new();
        for part in parts {
            let all = part.entries.iter().zip(part.walks()?);
            picked.extend(all.filter(|(claim, _)| is_picked(claim)));
        }
        let Some(first) = parts.first().filter(|_| !picked.is_empty()) else { return Ok(None) };
        let assets = Vec::from_iter(picked.iter().map(|(claim, _)| claim.asset));
        let answer = ProofAnswer {
            batch: first.batch,
            root: first.root,
            stale: first.stale,
            balances: picked.iter().map(|(claim, _)| claim.balance.unwrap_or_default()).collect(),
            proof: Proof::join(&Vec::from_iter(picked.into_iter().map(|(_, walk)| walk))),
        };
        Ok(Some(Self::new(credential, &assets, answer, first.attested())))
    }

    fn walks(&self) -> Result<Vec<(Path, PathProof)>, ProofError> {
        let paths: Vec<_> = self.entries.iter().map(|claim| self.tag(claim).path()).collect();
        self.proof.split(&self.root, &paths)
    }

    pub(crate) fn single(&self, claim: Claim, proof: Proof) -> Receipt {
        let (Claim { asset, balance, nonce }, is_absence) = (claim, claim.balance.is_none());
        Receipt {
            version: self.version,
            account: self.account.clone(),
            asset,
            balance,
            batch: self.batch,
            root: self.root,
            stale: self.stale,
            nonce,
            reveals_proof_key: is_absence,
            proof_key: self.proof_key.filter(|_| is_absence),
            certificate: self.certificate.clone().filter(|_| is_absence),
            proof,
            header: self.header,
            handovers: self.handovers.clone(),
            cosignatures: self.cosignatures.clone(),
        }
    }

    fn tag(&self, claim: &Claim) -> Tag {
        claim.nonce.tag(&self.account, &claim.asset)
    }
}

impl From<Receipt> for JointReceipt {
    fn from(receipt: Receipt) -> Self {
        let Receipt { asset, balance, nonce, .. } = receipt;
        Self {
            version: receipt.version,
            account: receipt.account,
            entries: vec![Claim { asset, balance, nonce }],
            batch: receipt.batch,
            root: receipt.root,
            stale: receipt.stale,
            reveals_proof_key: receipt.reveals_proof_key,
            proof_key: receipt.proof_key,
            certificate: receipt.certificate,
            proof: receipt.proof,
            header: receipt.header,
            handovers: receipt.handovers,
            cosignatures: receipt.cosignatures,
        }
    }
}

/// A single receipt is made and checked as a joint one of one asset.
impl Receipt {
    /// Puts together the answer for one asset and what vouches for its root. It checks nothing.
    pub fn new(credential: &Credential, asset: Asset, answer: ProofAnswer, root: Attested) -> Self {
        let joint = JointReceipt::new(credential, &[asset], answer, root);
        joint.single(joint.entries[0], joint.proof.clone())
    }

    pub fn verify(&self, trust: &Trust) -> Result<Statement, ReceiptError> {
        Ok(JointReceipt::from(self.clone()).verify(trust)?.remove(0))
    }
}
