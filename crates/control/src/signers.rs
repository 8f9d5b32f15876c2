//! The people who may change a cluster, each with a key of their own, and the second signature.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rootbook_protocol::{Digest, PublicKey, SigningKey, Trust};
use rootbook_rpc::{ADMIN, ControlRefusal, HistoryOrder, NodeKey, Roster, SignedRecord, Signer};
use rootbook_store::Command;
use serde::{Deserialize, Serialize};

use crate::files::{self, Readers};
use crate::{Change, Control, Refused};

/// Names the file with the key of whoever runs a command.
const OWN_KEY: &str = "ROOTBOOK_SIGNER";
const MOST_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct SignersEdit {
    pub add: Vec<Signer>,
    pub remove: Vec<String>,
    pub needs_two: Option<bool>,
}

/// Writes a person's new key, and gives its public half.
pub fn make_signer(file: &Path, key: &NodeKey) -> Result<PublicKey> {
    ensure!(!files::is_there(file)?, "{} exists already", file.display());
    files::replace(file, key.to_pem(), Readers::Owner).map(|()| PublicKey(key.public()))
}

/// It is no bare record, which 0.4.0 would sign without taking the steps that must follow, such as a revocation.
#[derive(Serialize, Deserialize)]
struct ProposalFile {
    proposal: SignedRecord,
}

/// The command that the second person is given so names the very change that it makes.
fn file_name_of(proposal: &SignedRecord) -> String {
    format!("proposal-{}-{}.json", proposal.number(), proposal.digest())
}

/// Fails unless the file has the proposal that it is named for.
pub fn read_proposal(file: &Path) -> Result<SignedRecord> {
    let ProposalFile { proposal } = files::parse(file, |text| serde_json::from_str(text))?;
    ensure!(
        file.file_name().is_some_and(|name| *name == *file_name_of(&proposal)),
        "{} does not have the proposal that its name says. If you renamed it, give it back the name \
         that its author's command printed. Otherwise have them run that command again",
        file.display()
    );
    Ok(proposal)
}

fn own_key() -> Result<Option<SigningKey>> {
    let Some(file) = std::env::var_os(OWN_KEY).filter(|it| !it.is_empty()) else { return Ok(None) };
    let key = files::parse(file.as_ref(), NodeKey::from_pem).context(OWN_KEY)?;
    Ok(Some(SigningKey::from_seed(key.seed())))
}

fn no_signer(signers: &[Signer]) -> Refused {
    let mut signers = Vec::from_iter(signers.iter().map(|it| it.name.clone()));
    signers.dedup();
    Refused::NoSigner { signers }
}

impl Control {
    /// By this folder's newest record, with whether a weakening needs two of them.
    pub fn signers(&self) -> Result<(Vec<Signer>, bool)> {
        let newest = self.records().newest()?;
        Ok(newest
            .map(|it| (it.record().signers.clone(), it.record().needs_two))
            .unwrap_or_default())
    }

    pub async fn edit_signers(&self, edit: &SignersEdit) -> Result<()> {
        let _alone = self.begin_change()?;
        self.store_section()?;
        let (roster, trust) = (self.roster()?, self.trust()?);
        // The first record is believed on the authority's word, so that is its signer.
        if self.records().newest()?.is_none() {
            self.publish(&roster, &trust).await?;
        }
        let mut draft = self.draft(&roster, &trust)?;
        let signers = &mut draft.record.signers;
        signers.retain(|signer| !edit.remove.contains(&signer.name));
        for new @ Signer { name, key } in &edit.add {
            let is_plain = name.len() <= MOST_NAME_BYTES
                && name.chars().all(|it| it.is_alphanumeric() || "-_.@".contains(it));
            ensure!(
                is_plain && !name.is_empty(),
                "a signer's name is 1 to {MOST_NAME_BYTES} bytes of letters, digits and -_.@"
            );
            ensure!(name != ADMIN, "{ADMIN} is the name under which the authority signs");
            ensure!(key.is_sound(), "{key} is not an Ed25519 public key");
            match signers.iter().find(|known| known.key == *key) {
                Some(known) => ensure!(known == new, "that key is {}'s", known.name),
                None => signers.push(new.clone()),
            }
        }
        draft.record.needs_two = edit.needs_two.unwrap_or(draft.record.needs_two);
        if draft.record.needs_two {
            // Everybody who can make a change has that key too, and would count as two people.
            signers.retain(|signer| signer.name != ADMIN);
        }
        self.enact_anew(draft).await
    }

    /// For a change that does something before it signs, and must be refused first.
    pub fn require_signer(&self) -> Result<()> {
        self.require_signer_after(self.records().newest()?.as_ref())
    }

    /// The same, for a folder that has yet to take the record `newest`.
    pub fn require_signer_after(&self, newest: Option<&SignedRecord>) -> Result<()> {
        self.require_authority()?;
        let signers = newest.map_or(&[][..], |it| &it.record().signers);
        let own = own_key()?.map(|key| key.public());
        let signs = |signer: &Signer| signer.name == ADMIN || Some(signer.key) == own;
        ensure!(signers.is_empty() || signers.iter().any(signs), no_signer(signers));
        Ok(())
    }

    /// Such a change can name no batch as the last under the present terms, since those hold until it is signed.
    pub(crate) fn needs_second_signer(&self, roster: &Roster, trust: &Trust) -> Result<bool> {
        let Some(newest) = self.records().newest()?.filter(|it| it.record().needs_two) else {
            return Ok(false);
        };
        let draft = self.draft(roster, trust)?;
        let unsigned = SignedRecord::after(Some(&newest), draft.record, draft.rules, Digest::ZERO)?;
        Ok(unsigned.weakening_of(&newest).is_some())
    }

    /// Fails unless it may then come next. One that lacks only a second signature is left in a file.
    pub(crate) fn signed_by_own_key(&self, mut signed: SignedRecord) -> Result<SignedRecord> {
        if let Some(key) = own_key()? {
            signed = signed.signed_by(&key);
        }
        match signed.check_follows(self.records().newest()?.as_ref()) {
            Ok(()) => Ok(signed),
            Err(ControlRefusal::Unsigned) => bail!(no_signer(&self.signers()?.0)),
            Err(ControlRefusal::NeedsSecondSigner { weakening }) => {
                let proposal = self.top().file(&file_name_of(&signed));
                let text = serde_json::to_vec(&ProposalFile { proposal: signed })?;
                files::replace(&proposal, text, Readers::Owner)?;
                bail!(Refused::NeedsSecondSigner { weakening, proposal })
            }
            Err(refusal) => Err(refusal).context("the change is refused"),
        }
    }

    /// What a proposal would do, and who has signed it so far. The folder has caught up.
    pub fn describe(&self, proposal: &SignedRecord) -> Result<Change> {
        let before = proposal.number().checked_sub(1).and_then(|it| self.records().get(it));
        let before = before.filter(|it| it.digest() == proposal.record().previous);
        let before = before.context("that proposal is for another cluster")?;
        let rival =
            self.records().get(proposal.number()).filter(|it| it.digest() != proposal.digest());
        ensure!(
            rival.is_none(),
            "another change has come since that proposal, so its author must run the command again"
        );
        Ok(Change::of(proposal, Some(&before)))
    }

    /// Adds the second signature, and makes the change. It is safe to repeat.
    pub async fn countersign(&self, proposal: SignedRecord) -> Result<Change> {
        let number = proposal.number();
        let order = proposal.record().order;
        let change = async |it: &Self| {
            let _alone = it.begin_change()?;
            it.describe(&proposal)?;
            if let Some(made) = it.records().get(number) {
                return Ok(made);
            }
            let signed = it.signed_by_own_key(proposal)?;
            it.require_receipts_to_outlast(&signed).await?;
            it.put_in_force(&signed).await.map(|()| signed)
        };
        let (made, _) = self.change(change).await?;
        let closed = self.close_proposal(&made).await;
        closed
            .context("the signed record is in force, and what follows it is not: run this again")?;
        let command = match order {
            Some(HistoryOrder::Unpin(batch)) => Some(Command::Release(batch)),
            Some(HistoryOrder::KeepLess { ms }) => Some(Command::Keep { ms }),
            _ => None,
        };
        if let Some(command) =
            command.filter(|_| self.records().due().is_ok_and(|due| due == number + 1))
        {
            self.change_policy(&command).await?;
        }
        let before = self.records().get(number - 1);
        if before.as_ref().and_then(SignedRecord::rules) != made.rules() {
            self.until_logged().await?;
        }
        self.describe(&made)
    }
}
