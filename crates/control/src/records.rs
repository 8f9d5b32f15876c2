//! Making the next control record: sign it, have the anchor order it, and write it out.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_client::folder::{Records, SignedRoster};
use rootbook_io::{Retry, reached};
use rootbook_ledger::{AnchorError, Content};
use rootbook_protocol::{Digest, PublicKey, SigningKey, Trust};
use rootbook_rpc::{
    ADMIN, BatchRules, CallError, ControlRecord, Peer, Role, Roster, Route, ShutOut, SignedRecord,
    Signer, StatusCode,
};
use tokio::time::timeout;

use crate::{Control, Refused};

/// An offer is answered after a sync.
pub(crate) const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
/// A proposal is answered after a few requests to the anchor.
const PROPOSAL_PATIENCE: Duration = Duration::from_secs(6);
pub(crate) const ANCHOR_PATIENCE: Duration = Duration::from_secs(20);
const LOGGING_PATIENCE: Duration = Duration::from_secs(15);
const LOGGING_PAUSE: Duration = Duration::from_millis(100);

/// The next record, before it is signed.
pub(crate) struct Draft {
    pub record: ControlRecord,
    pub rules: BatchRules,
}

impl Draft {
    fn repeats(&self, newest: &SignedRecord) -> Result<bool> {
        let old = newest.record();
        let new = &self.record;
        let recorded = SignedRoster::of(newest)?;
        let edition = SignedRoster::read(&new.roster_file)?;
        Ok(edition.says_the_same_as(&recorded)
            && (&old.trust, &old.authorities) == (&new.trust, &new.authorities)
            && (&old.signers, old.needs_two) == (&new.signers, new.needs_two)
            && (old.links_last_ms, old.links_ended_ms) == (new.links_last_ms, new.links_ended_ms)
            && old.unmarked == new.unmarked
            && old.signing_key == new.signing_key
            && new.order.is_none_or(|order| old.order == Some(order))
            && rules_of(Some(newest)) == self.rules)
    }
}

impl Control {
    /// The exchange's copies, by which commands go.
    pub fn records(&self) -> Records {
        self.folder(EXCHANGE).records()
    }

    /// With the retired signing keys. `trust.json` counts only until there is a record.
    pub fn trust(&self) -> Result<Trust> {
        match self.records().newest()? {
            Some(newest) => Ok(self.records().in_force(&newest).trust),
            None => self.top().trust(),
        }
    }

    /// The auditors' keys that an earlier release revoked, with no word yet on whether they leaked.
    pub(crate) fn unmarked(&self) -> Result<Vec<PublicKey>> {
        if let Some(newest) = self.records().newest()? {
            return Ok(newest.record().unmarked.clone());
        }
        Ok(self.trust()?.auditors.iter().filter(|it| it.is_withdrawn()).map(|it| it.key).collect())
    }

    /// By the newest record that any server has.
    pub async fn rules(&self) -> Result<BatchRules> {
        self.catch_up().await?;
        Ok(rules_of(self.records().newest()?.as_ref()))
    }

    /// Returns once the log goes by the edited rules. It is safe to repeat.
    pub async fn set_rules(&self, edit: impl FnOnce(&mut BatchRules) -> Result<()>) -> Result<()> {
        let change = async |it: &Self| {
            let _alone = it.begin_change()?;
            let mut draft = it.draft(&it.roster()?, &it.trust()?)?;
            edit(&mut draft.rules)?;
            it.enact_anew(draft).await
        };
        self.change(change).await?;
        self.until_logged().await
    }

    /// It differs from the newest only in these two.
    pub(crate) fn draft(&self, roster: &Roster, trust: &Trust) -> Result<Draft> {
        self.draft_under(self.authorities()?, roster, trust)
    }

    /// [`Self::draft`], with another `ca.pem`.
    pub(crate) fn draft_under(
        &self,
        authorities: String,
        roster: &Roster,
        trust: &Trust,
    ) -> Result<Draft> {
        let newest = self.records().newest()?;
        let before = newest.as_ref().map(SignedRecord::record);
        ensure!(
            before.is_none_or(|it| it.version <= ControlRecord::VERSION),
            Refused::LaterRelease
        );
        let own = self.folder(EXCHANGE).signed_roster()?;
        // While a command holds the lock, a later record leaves that file as it is.
        if let Some(recorded) = newest.as_ref().map(SignedRoster::of).transpose()? {
            ensure!(own.follows(&recorded), Refused::Overtaken);
        } else {
            self.require_unrecorded_folder_current(roster, trust)?;
        }
        let authority = self.last_authority_in(&authorities)?;
        let mut unmarked = self.unmarked()?;
        unmarked.retain(|key| trust.auditors.iter().any(|it| it.key == *key && it.is_withdrawn()));
        let record = ControlRecord {
            version: ControlRecord::VERSION,
            number: before.map_or(0, |it| it.number + 1),
            previous: newest.as_ref().map_or(Digest::ZERO, SignedRecord::digest),
            time_ms: self.platform().clock().unix_ms(),
            roster_file: self.next_edition(&authority, &own, roster, trust)?.text,
            signers: self.signers_after(before, &authorities)?,
            authorities,
            trust: trust.clone(),
            other_groups: Vec::new(),
            then_revokes: None,
            unmarked,
            handover: None,
            signing_key: before.and_then(|it| it.signing_key),
            order: None,
            links_last_ms: before.and_then(|it| it.links_last_ms),
            links_ended_ms: before.and_then(|it| it.links_ended_ms),
            needs_two: before.is_some_and(|it| it.needs_two),
            rules: Digest::ZERO,
        };
        Ok(Draft { record, rules: rules_of(newest.as_ref()) })
    }

    /// Until people have keys of their own, each authority signs under the name `admin`.
    fn signers_after(&self, before: Option<&ControlRecord>, pem: &str) -> Result<Vec<Signer>> {
        let mut signers = before.map(|it| it.signers.clone()).unwrap_or_default();
        if before.is_none() || signers.iter().any(|signer| signer.name == ADMIN) {
            signers.retain(|signer| signer.name != ADMIN);
            let keys = crate::x509::public_keys(pem)?;
            signers.splice(..0, keys.into_iter().map(|key| Signer { name: ADMIN.into(), key }));
        }
        Ok(signers)
    }

    pub(crate) fn sign(&self, Draft { record, rules }: Draft) -> Result<SignedRecord> {
        let (newest, salt) = (self.records().newest()?, Digest(self.platform().random()));
        let mut signed = SignedRecord::after(newest.as_ref(), record, rules, salt)?;
        for key in self.authority_keys()? {
            signed = signed.signed_by(&SigningKey::from_seed(key.seed()));
        }
        // Members that have no record yet hold the first against their own trust files.
        if newest.as_ref().is_none_or(|it| signed.new_ledger_key(&it.record().trust).is_some()) {
            for key in self.signing_keys().unwrap_or_default().values().rev().take(3) {
                // An HSM may have destroyed an old one.
                if let Ok(signature) = key.sign_blocking(&signed.message()) {
                    signed = signed.with_signature(key.public(), signature);
                }
            }
        }
        self.signed_by_own_key(signed)
    }

    /// Signs it, and writes it to each folder that is here, once the anchor has it. One that changes
    /// nothing only finishes writing out the newest.
    pub(crate) async fn enact(&self, draft: Draft) -> Result<()> {
        if let Some(newest) = self.records().newest()?
            && draft.repeats(&newest)?
        {
            return self.write_record(&newest);
        }
        self.enact_anew(draft).await
    }

    /// Makes a record even if nothing changes, as a command that sets a value must. The record of an
    /// interrupted one may yet reach the anchor, and only taking its number keeps it out.
    pub(crate) async fn enact_anew(&self, draft: Draft) -> Result<()> {
        if !self.names_an_anchor()? {
            return self.write_unrecorded(&draft.record);
        }
        self.put_in_force(&self.sign(draft)?).await
    }

    pub(crate) async fn put_in_force(&self, signed: &SignedRecord) -> Result<()> {
        let Some(ordered) = self.order(signed).await? else {
            reached!("control: a key is shut out while the anchor is away");
            tracing::warn!(
                "the anchor is away, so the ledger nodes will put this change there later"
            );
            self.folder(EXCHANGE).take_shut_out(signed, Role::Exchange)?;
            return self.write_record(&self.records().newest()?.context("its records have gone")?);
        };
        if ordered.digest() != signed.digest() {
            self.folder(EXCHANGE).take_records(&[ordered], Role::Exchange)?;
            bail!(Refused::Overtaken);
        }
        reached!("control: the anchor has the record, and no folder");
        self.write_record(&ordered)
    }

    /// Gives the record that has that number from now on, or `None` for a [`ShutOut`] that must not wait.
    async fn order(&self, signed: &SignedRecord) -> Result<Option<SignedRecord>> {
        let nodes = self.transport()?.peers(Role::Ledger);
        let propose = async |node: &Peer| {
            let call = node.post_json(Route::ProposeRecord.path(), signed).repeatable();
            (node.name().to_owned(), call.timeout(PROPOSAL_PATIENCE).json().await)
        };
        let mut answers = FuturesUnordered::from_iter(nodes.iter().map(propose));
        let mut causes = Vec::new();
        let mut is_anchor_away = false;
        while let Some((name, answer)) = answers.next().await {
            match answer {
                Ok(ordered) => return Ok(Some(ordered)),
                Err(error) => {
                    is_anchor_away |= error.status() == Some(StatusCode::SERVICE_UNAVAILABLE);
                    causes.push(format!("{name}: {error}"));
                }
            }
        }
        let newest = self.records().newest()?;
        if is_anchor_away && newest.is_some_and(|it| ShutOut::of(signed, &it).is_some()) {
            return Ok(None);
        }
        let forced = timeout(ANCHOR_PATIENCE, self.force(signed)).await;
        let forced = forced.unwrap_or_else(|_| Err(anyhow!("the anchor does not answer")));
        causes.sort();
        forced.map(Some).context(Refused::Unanchored { causes: causes.join("; ") })
    }

    async fn force(&self, signed: &SignedRecord) -> Result<SignedRecord> {
        // An old copy of the folder may name an anchor that the ledger has left.
        ensure!(
            self.anchor()?.patient().last(0).await?.content != Content::Closing,
            AnchorError::Closed
        );
        reached!("control: a record goes straight to the anchor");
        self.anchored_records()?.claim(&self.records(), signed).await
    }

    pub(crate) async fn until_logged(&self) -> Result<()> {
        let wanted = self.records().due()?.checked_sub(1);
        let transport = self.transport()?;
        let ask = async |node: Peer| {
            push_records(&node, &self.records()).await?;
            let call = node.post_json(Route::LogRules.path(), &()).repeatable();
            let logged: Option<u64> = call.timeout(ANSWER_PATIENCE).json().await?;
            ensure!(logged >= wanted, "{} lacks the record", node.name());
            Ok(())
        };
        let mut retry = Retry::every(LOGGING_PAUSE).within(LOGGING_PATIENCE);
        loop {
            let nodes = transport.peers(Role::Ledger).into_iter();
            let Err(cause) = select_ok(nodes.map(|node| Box::pin(ask(node)))).await else {
                return Ok(());
            };
            ensure!(
                retry.again().await,
                "the change is made, but no leader has confirmed that batches go by it ({cause:#}). \
                 They will once there is one: run this again to be sure"
            );
        }
    }
}

fn rules_of(record: Option<&SignedRecord>) -> BatchRules {
    record.and_then(SignedRecord::rules).map(|rules| (**rules).clone()).unwrap_or_default()
}

/// Gives a server the records that it lacks, and then the shut-outs.
pub(crate) async fn push_records(server: &Peer, held: &Records) -> Result<(), CallError> {
    let mut page = Vec::new();
    loop {
        let call = server.post_json(Route::OfferRecords.path(), &page).repeatable();
        let due: u64 = call.timeout(ANSWER_PATIENCE).json().await?;
        if page.last().is_some_and(|last: &SignedRecord| last.number() >= due) {
            return Err(CallError::Malformed("it has not kept the records".into()));
        }
        page = held.page(due);
        if page.is_empty() {
            break;
        }
    }
    for shut_out in held.shut_outs() {
        server.offer_shut_out(&shut_out.record, ANSWER_PATIENCE).await?;
    }
    Ok(())
}
