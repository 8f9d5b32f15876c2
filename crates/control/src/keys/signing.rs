//! Changing the ledger's signing key, in three steps that are each safe to repeat.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_admin::Way;
use rootbook_admin::cluster::{EXCHANGE, ISSUER, OFFLINE};
use rootbook_admin::own_keys::NextSigningKey;
use rootbook_client::folder::SignedRoster;
use rootbook_io::Retry;
use rootbook_ledger::Status;
use rootbook_protocol::{BatchNumber, Encoded, LedgerKey, PublicKey, SignedHeader, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{OrderedKey, Peer, Role, Route};
use rootbook_signer::Signer;
use rootbook_store::Document;
use tokio::time::timeout;

use crate::folder::{Folder, Purpose, TRUST, read_trust};
use crate::{Control, KeyPlace, Refused};

const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const STORE_PATIENCE: Duration = Duration::from_secs(30);
const HANDOVERS_LIMIT_BYTES: usize = 16 << 20;

/// What [`Control::add_signing_key`] wrote.
pub struct NextKey {
    pub key: PublicKey,
    pub file: String,
    /// Whether this call made it.
    pub is_new: bool,
    /// The ledger nodes elsewhere that have not taken it, each with the cause.
    pub lacking: Vec<String>,
}

/// What [`Control::retire_signing_keys`] did.
pub struct Retired {
    /// The batch of the handover.
    pub last_batch: BatchNumber,
    /// Why keys that proof servers and the desk once had may still sign statements.
    pub unfinished: Option<anyhow::Error>,
}

/// How far the change to the newest key has come.
pub enum Handover {
    /// The trust file has no other in force.
    None,
    Due,
    /// It signs, and the trust file does not say so yet.
    Made,
}

impl Control {
    /// Gives `offline/` and the ledger nodes the next key, unless there is one that the
    /// ledger has yet to hand over to.
    pub async fn add_signing_key(&self, place: KeyPlace) -> Result<NextKey> {
        self.add_key(place, false).await
    }

    /// The same, but it gives up a key that `use` has not put in line, as one that an HSM has lost.
    /// That keeps its number and its files, so no two folders can differ about a name.
    pub async fn replace_next_signing_key(&self, place: KeyPlace) -> Result<NextKey> {
        self.add_key(place, true).await
    }

    async fn add_key(&self, place: KeyPlace, replaces: bool) -> Result<NextKey> {
        let _alone = self.begin_checked_change()?;
        self.require_signer()?;
        let trust = self.trust()?;
        let (number, newest) = self.newest_signing_key()?;
        self.require_all_keys_known().await?;
        let is_listed = trust.ledger_keys.iter().any(|known| known.key == newest.public());
        if replaces && !is_listed {
            self.require_key_in_force_to_stay().await?;
        }
        let (number, key) = if is_listed || replaces {
            ensure!(
                !place.is_hsm(Some(&newest)) || !self.exchange_signs()?,
                "the signing key still certifies users' keys: run `rootbook split-keys` first"
            );
            let key = place.make(self.platform(), Some(&newest))?;
            let is_new = trust.ledger_keys.iter().all(|known| known.key != key.public());
            ensure!(is_new, "the ledger has had the key {} already", key.public());
            (self.ordered_key()?.map_or(number, |it| it.number.max(number)) + 1, key)
        } else {
            let handovers = self.handovers(newest.public()).await;
            let handovers =
                handovers.context("a change of key is under way, and may be past `use`")?;
            ensure!(
                handover_to(newest.public(), &handovers).is_none(),
                "the last change of key is unfinished, and its key signs already: run `signing-key \
                 retire` first"
            );
            place.require_fit(&newest)?;
            (number, newest)
        };
        let spare = self.folder(if self.exchange_signs()? { EXCHANGE } else { OFFLINE }).made()?;
        let file = spare.write_signing_key(number, &key)?;
        self.order_key(number, &key).await?;
        for node in self.roster()?.with_role(Role::Ledger).map(|node| self.folder(&node.name)) {
            if node.is_there()? {
                node.write_signing_key(number, &key)?;
            }
        }
        let lacking = self.deliver_signing_key().await?;
        Ok(NextKey { key: key.public(), file, is_new: is_listed || replaces, lacking })
    }

    fn ordered_key(&self) -> Result<Option<OrderedKey>> {
        Ok(self.records().newest()?.and_then(|it| it.record().signing_key))
    }

    /// Has a record name it, unless one does. Until then its file counts for nothing.
    async fn order_key(&self, number: usize, key: &Signer) -> Result<()> {
        let wanted = OrderedKey { number, key: key.public(), is_in_hsm: key.is_in_hsm() };
        match self.ordered_key()? {
            Some(ordered) if ordered == wanted => return Ok(()),
            Some(ordered) => ensure!(
                ordered.number < number,
                "this copy of the cluster folder is out of date: the control record names the \
                 signing key {}. Use the newest copy, or copy a ledger node's signing keys to {OFFLINE}/",
                ordered.key
            ),
            None => {}
        }
        self.require_all_keys_known().await?;
        let mut draft = self.draft(&self.roster()?, &self.trust()?)?;
        draft.record.signing_key = Some(wanted);
        self.enact(draft).await
    }

    /// Only the leader knows whether a handover is due. It then refuses a change to the key in force,
    /// which otherwise does nothing.
    async fn require_key_in_force_to_stay(&self) -> Result<()> {
        let in_force = self.endorsing_keys()?.pop().expect("there is at least one").public();
        self.admin_submitter()?.change_signing_key(in_force).await.context(
            "nothing is changed, since the ledger has not confirmed that the key in force stays. \
             A change that is past `use` must be finished",
        )
    }

    /// Sends the newest key to each ledger node, and gives those that have not taken it, with the cause.
    async fn deliver_signing_key(&self) -> Result<Vec<String>> {
        let (number, key) = self.newest_signing_key()?;
        let next = NextSigningKey::new(number, &key, &self.endorsing_keys().unwrap_or_default())?;
        let deliver = async |node: Peer| {
            let call = node.post_json(Route::NextSigningKey.path(), &next).repeatable();
            let error = call.timeout(super::certificates::WRITING_PATIENCE).send().await.err()?;
            (!self.runs_from_here(node.name())).then(|| format!("{} ({error})", node.name()))
        };
        let nodes = self.admin_transport()?.peers(Role::Ledger);
        Ok(join_all(nodes.into_iter().map(deliver)).await.into_iter().flatten().collect())
    }

    /// Those in force, on whose word a ledger node takes or hands on a signing key.
    pub(crate) fn endorsing_keys(&self) -> Result<Vec<Signer>> {
        let listed = self.trust()?.ledger_keys;
        let mut keys = Vec::from_iter(self.signing_keys()?.into_values());
        keys.retain(|key| listed.contains(&LedgerKey::new(key.public())));
        ensure!(
            !keys.is_empty(),
            "the signing key in force is not here: copy it to {OFFLINE}/ from a ledger node"
        );
        Ok(keys)
    }

    /// All three steps, or those that are left. It waits for the two batches that they take.
    pub async fn change_signing_key(
        &self,
        place: KeyPlace,
        patience: Duration,
    ) -> Result<(PublicKey, Retired)> {
        let newest = self.newest_signing_key()?.1;
        if self.trust()?.ledger_keys.iter().any(|known| known.key == newest.public()) {
            self.add_signing_key(place).await?;
        } else {
            place.require_fit(&newest)?;
            let _alone = self.begin_change()?;
            self.order_newest_key().await?;
        }
        let mut retry = Retry::every(RETRY_PAUSE).within(patience);
        let key = loop {
            match self.use_signing_key().await {
                Ok((key, _)) => break key,
                Err(_) if retry.again().await => {}
                Err(error) => return Err(error.context("the change is begun, so run this again")),
            }
        };
        loop {
            match self.retire_signing_keys(false, &[]).await {
                Ok(retired) => return Ok((key, retired)),
                Err(_) if retry.again().await => {}
                Err(error) => return Err(error.context("the change is begun, so run this again")),
            }
        }
    }

    /// An old copy of the folder would give its next key the file name of one that the nodes have.
    async fn require_all_keys_known(&self) -> Result<()> {
        let mut known = Vec::from_iter(self.signing_keys()?.values().map(Signer::public));
        known.extend(self.trust()?.ledger_keys.iter().map(|listed| listed.key));
        let nodes = self.transport()?.peers(Role::Ledger);
        let ask =
            |node: &Peer| node.get(Route::Status.path()).timeout(ANSWER_PATIENCE).json::<Status>();
        for (node, status) in nodes.iter().zip(join_all(nodes.iter().map(ask)).await) {
            let mut held = status.into_iter().flat_map(|status| status.signing_keys);
            ensure!(
                held.all(|key| known.contains(&key)),
                "{} has a signing key that this folder lacks, so this may be an old copy. Use the \
                 newest, or copy that node's signing keys to {OFFLINE}/",
                node.name()
            );
        }
        Ok(())
    }

    /// For the folder of a ledger node that is to be copied to a machine.
    pub(crate) fn hand_signing_keys_to(&self, folder: &Folder) -> Result<()> {
        self.newest_signing_key()?;
        for (number, key) in self.signing_keys()? {
            folder.write_signing_key(number, &key)?;
        }
        Ok(())
    }

    /// For a key whose `add` was cut short, or was made by an earlier release.
    async fn order_newest_key(&self) -> Result<()> {
        let (number, key) = self.newest_signing_key()?;
        let is_made = self.handovers(key.public()).await;
        match is_made.is_ok_and(|all| handover_to(key.public(), &all).is_some()) {
            true => Ok(()),
            false => self.order_key(number, &key).await,
        }
    }

    /// Has the next header hand over to the newest key. The ledger refuses if any node lacks it.
    pub async fn use_signing_key(&self) -> Result<(PublicKey, Handover)> {
        self.catch_up().await?;
        let key = self.newest_signing_key()?.1.public();
        let trust = self.trust()?;
        let is_new =
            trust.ledger_keys.iter().any(|known| known.key != key && known.last_batch.is_none());
        let is_made = self.handovers(key).await.is_ok_and(|all| handover_to(key, &all).is_some());
        if is_new && !is_made {
            if self.ordered_key()?.is_none_or(|it| it.key != key) {
                let order = async |it: &Self| {
                    let _alone = it.begin_change()?;
                    it.order_newest_key().await
                };
                self.change(order).await?;
            }
            self.spread().await?;
            self.deliver_signing_key().await?;
        }
        self.admin_submitter()?.change_signing_key(key).await?;
        let handover = match (is_new, is_made) {
            (false, _) => Handover::None,
            (true, false) => Handover::Due,
            (true, true) => Handover::Made,
        };
        Ok((key, handover))
    }

    /// Once the ledger has handed over to the newest key, lists that in the trust file and ends the
    /// keys before it. If any key `was_stolen`, all certificates so far go too, as do the former keys
    /// of proof servers and the desk, and `issuer/` gets a new key. Only the certifying keys and
    /// earlier signing keys in `not_stolen` are spared.
    pub async fn retire_signing_keys(
        &self,
        was_stolen: bool,
        not_stolen: &[PublicKey],
    ) -> Result<Retired> {
        let (number, in_force) = self.newest_signing_key()?;
        let key = in_force.public();
        let handovers = self.handovers(key).await?;
        let handover = handover_to(key, &handovers).context(Refused::NoHandover)?;

        let _alone = self.begin_change()?;
        let before = self.trust()?;
        require_sparable(not_stolen, &before)?;
        let last = before.keyring().after(&handovers)?.check(handover)?.batch;
        let (former, unfinished) = match was_stolen {
            true => self.former_delegates().await?,
            false => (Vec::new(), None),
        };
        let mut trust = self.trust_without_delegates(&former)?;
        trust.ledger_keys.retain(|known| known.key != key);
        let renews = was_stolen && !self.exchange_signs()?;
        let certifier = renews.then(|| self.renew_issuer(number, &mut trust)).transpose()?;
        for old in trust.ledger_keys.iter_mut().filter(|known| Some(known.key) != certifier) {
            old.last_batch.get_or_insert(last);
            old.certifies &= !was_stolen || not_stolen.contains(&old.key);
        }
        trust.ledger_keys.push(LedgerKey::new(key));
        // As they are read back from the published file and the roster.
        trust.ledger_keys.sort_by_key(|known| !known.is_retired_signer());
        self.require_unrecorded_folder_current(&self.roster()?, &trust)?;
        let is_first_run = before.ledger_keys.iter().all(|known| known.key != key);
        if is_first_run && !was_stolen {
            ensure!(
                newest(&self.transport()?, PATIENCE).await? > last,
                Refused::NoBatchUnderNewKey
            );
        }
        // Only a change of the published keys shows verifiers that their earlier files are outdated.
        ensure!(
            !was_stolen
                || trust == before
                || trust.without_retired_signers() != before.without_retired_signers(),
            "trust.json would not show the theft: run `rootbook split-keys`, and then this again"
        );
        if self.drops_a_certifier(&trust)? {
            self.keep_earlier_trust(&trust, newest(&self.transport()?, PATIENCE).await?)?;
        }
        self.publish_retired_keys(&trust, &in_force, *handover).await?;
        Ok(Retired { last_batch: last, unfinished })
    }

    /// Whether publishing `trust` takes out a key that evidence past its handover may rest on. Under
    /// 0.3.0 the signing key also certified users' keys, and until `split-keys` it signs statements.
    fn drops_a_certifier(&self, trust: &Trust) -> Result<bool> {
        let published = read_trust(&self.top().file(TRUST))?.ledger_keys;
        let mut retired =
            trust.ledger_keys.iter().filter(|it| it.is_retired_signer() && it.certifies);
        Ok(retired.any(|old| published.iter().any(|it| it.key == old.key))
            && self.newest_section()?.is_none_or(|section| section.is_upgraded()))
    }

    /// The keys that proof servers and the desk had before their present ones, and why some may be
    /// missing. The signing key in force may have given them mandates.
    async fn former_delegates(&self) -> Result<(Vec<[u8; 32]>, Option<anyhow::Error>)> {
        let edition = self.folder(EXCHANGE).signed_roster()?;
        let mut keys = edition.delegates_ever();
        let stored = self.stored_rosters().await;
        keys.extend(stored.iter().flatten().flat_map(SignedRoster::delegates_ever));
        // Whoever can write to the store must not end a key that is in use, or is about to be.
        for member in edition.roster.members() {
            let second = match member.role == Role::Prover || member.is_desk() {
                true => self.unused_key(&edition, &member.name)?,
                false => edition.roster.second_key(&member.name),
            };
            keys.retain(|key| key.0 != member.key && Some(key.0) != second);
        }
        for signing in self.signing_keys()?.values() {
            keys.remove(&signing.public());
        }
        Ok((keys.into_iter().map(|key| key.0).collect(), stored.err()))
    }

    /// Only these name the keys that an earlier release took out of the roster.
    async fn stored_rosters(&self) -> Result<Vec<SignedRoster>> {
        let stored = async {
            let kept = self.history_by(Way::ThroughNodes)?.current().await?;
            anyhow::Ok(kept.store.documents(Document::Roster, None).await?)
        };
        let texts =
            timeout(STORE_PATIENCE, stored).await.context("the store does not answer")??;
        texts.iter().map(|text| SignedRoster::read(str::from_utf8(text)?)).collect()
    }

    /// From a ledger node that has the handover to `key`, if any that answers does.
    async fn handovers(&self, key: PublicKey) -> Result<Vec<SignedHeader>> {
        let mut handovers = None;
        for node in self.transport()?.peers(Role::Ledger) {
            let Ok(joined) = node.get(Route::Handovers.path()).bytes(HANDOVERS_LIMIT_BYTES).await
            else {
                continue;
            };
            if handover_to(key, handovers.insert(SignedHeader::decode_joined(&joined)?)).is_some() {
                break;
            }
        }
        handovers.context("no ledger node answers")
    }

    /// The keys that sign headers, by their numbers, from wherever in the folder they are.
    pub fn signing_keys(&self) -> Result<BTreeMap<usize, Signer>> {
        let (roster, mut keys) = (self.roster()?, BTreeMap::<_, Signer>::new());
        let ledgers = roster.with_role(Role::Ledger).map(|node| node.name.as_str());
        for folder in [OFFLINE, EXCHANGE].into_iter().chain(ledgers).map(|name| self.folder(name)) {
            for (number, key) in folder.signers()? {
                let public = key.public();
                ensure!(
                    keys.entry(number).or_insert(key).public() == public,
                    "{} is not the key that has its name in the other folders",
                    folder.file(&Purpose::Signing.file(number)).display()
                );
            }
        }
        Ok(keys)
    }

    /// Whether the signing keys are in `exchange/` and certify too, as 0.3.0 had it.
    fn exchange_signs(&self) -> Result<bool> {
        Ok(!self.folder(EXCHANGE).key_numbers(Purpose::Signing)?.is_empty())
    }

    /// From an outdated folder, `add` would write over the key in force, and `retire` would end it
    /// in favour of a retired one.
    pub(crate) fn newest_signing_key(&self) -> Result<(usize, Signer)> {
        let trust = self.trust()?;
        let is_retired = |key: &Signer| {
            let mut known = trust.ledger_keys.iter();
            known.any(|known| known.key == key.public() && known.last_batch.is_some())
        };
        self.signing_keys()?.pop_last().filter(|(_, key)| !is_retired(key)).with_context(|| {
            format!("the signing key in force is not here: copy the newest to {OFFLINE}/ from a ledger node")
        })
    }
}

fn require_sparable(keys: &[PublicKey], trust: &Trust) -> Result<()> {
    let sparable = trust.ledger_keys.iter().filter(|it| it.last_batch.is_some() && it.certifies);
    let Some(other) = keys.iter().find(|&&key| sparable.clone().all(|it| it.key != key)) else {
        return Ok(());
    };
    let line = |it: &LedgerKey| match it.last_batch.filter(|_| it.is_retired_signer()) {
        Some(last) => format!("\n  {}, up to batch {last}", it.key),
        None => format!("\n  {}, a certifying key of {ISSUER}/", it.key),
    };
    let listed = String::from_iter(sparable.map(line));
    bail!(
        "only a certifying key, or a signing key that was retired earlier, can be spared, unless it is \
         withdrawn already, and {other} is not one. There are:{}",
        if listed.is_empty() { " none" } else { &listed }
    )
}

fn handover_to(key: PublicKey, handovers: &[SignedHeader]) -> Option<&SignedHeader> {
    handovers.iter().rfind(|signed| signed.header.next_key == key)
}
