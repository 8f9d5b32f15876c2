//! Enrolling and revoking auditors, which changes both the roster and the trust file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join;
use rootbook_admin::cluster::RESERVED;
use rootbook_admin::config::Config;
use rootbook_admin::identity::{add_member, dialling_member, role_of};
use rootbook_admin::requirements::set_requirement;
use rootbook_admin::store::DEFAULT_FOLDER;
use rootbook_client::folder::polling;
use rootbook_client::trust_files::{EarlierTrust, note_earlier_terms};
use rootbook_io::Retry;
use rootbook_protocol::{Auditor, BatchNumber, Form, PublicKey, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{Member, NodeKey, Part, Roster};
use tokio::time::timeout;

use super::seats;
use super::taking_over::{COSIGNING_PATIENCE, NEWEST_PATIENCE};
use crate::Control;
use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};
use crate::records::Draft;

const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// Whom [`Control::revoke`] shuts out.
#[derive(Clone, Debug, Default)]
pub struct Revoking {
    /// An auditor, or one of its nodes.
    pub name: String,
    /// Only this key of it.
    pub key: Option<PublicKey>,
    /// The name under which the same auditor was enrolled again. Its old keys move there.
    pub same_as: Option<String>,
    pub last_batch: Option<BatchNumber>,
    /// Then not even an earlier trust file believes its statements, which nothing dates. `None` if
    /// the operator has not said.
    pub was_stolen: Option<bool>,
    pub require: Option<usize>,
    /// Is admitted in the same step, and counts only for later batches.
    pub successor: Option<Newcomer>,
}

impl Revoking {
    /// `names` gives the node of each key.
    fn keys_in(&self, trust: &Trust, names: &Roster) -> Vec<PublicKey> {
        let is_named = |auditor: &&Auditor| {
            auditor.name == self.name
                || names.admit(&auditor.key.0).is_some_and(|node| node.name == self.name)
        };
        let successor = self.successor.as_ref().map(|it| it.auditor.key);
        let named = trust.auditors.iter().filter(is_named).map(|auditor| auditor.key);
        named.filter(|&key| Some(key) != successor && self.key.is_none_or(|it| it == key)).collect()
    }
}

/// An auditor's node that is to be admitted.
#[derive(Clone, Debug)]
pub struct Newcomer {
    /// Its `name` is the node's, whose cosignatures count under `part.of` if that is given.
    pub auditor: Auditor,
    pub part: Option<Part>,
}

/// Makes an outside auditor's node folder, with its own new key. Only the public key ever leaves
/// it.
pub fn make_auditor(path: &Path, name: &str, form: Form, key: &NodeKey) -> Result<PublicKey> {
    Roster::new(vec![dialling_member(name, role_of(form), key.public())])?;
    let draft = DraftFolder::of(path)?.private()?;
    let folder = Folder::at(draft.path().to_owned());
    folder.write(folder::KEY, key.to_pem(), Readers::Owner)?;
    folder.write(folder::CERTIFICATE, key.self_signed(name)?, Readers::Anyone)?;
    Config::new(name, role_of(form), "localhost").write(&folder)?;
    draft.finish()?;
    Ok(PublicKey(key.public()))
}

impl Control {
    /// Admits an auditor's node, and writes a folder of its name with the three public files that it needs.
    /// A node that is a member already gets a second key, and goes on counting once.
    ///
    /// The trust file goes on asking for as many cosigners as before, unless `require` says
    /// otherwise: asking for more would fail the receipts that users already hold. Once that would
    /// be half of the auditors or fewer, `require` must be given.
    pub async fn enrol(&self, newcomer: &Newcomer, require: Option<usize>) -> Result<()> {
        let _alone = self.begin_change()?;
        let mut roster = self.roster()?;
        let mut trust = self.trust()?;
        let is_new = trust.auditors.iter().all(|it| it.key != newcomer.auditor.key);
        let is_new_node = roster.named(&newcomer.auditor.name).is_none();
        let listed = self.list_newcomer(newcomer, &mut roster, &mut trust)?;
        let earliest = match listed.first_batch().filter(|_| is_new_node) {
            Some(first) => {
                Some(first.min(seats::earliest_batch_of_newcomer(&self.trust()?, &listed.name)))
            }
            None => None,
        };
        if is_new && let Some(batch) = self.first_due_of(&listed.name, earliest).await? {
            listed.need_from(batch);
            if let Some((first, earliest)) = listed.first_batch().zip(earliest) {
                listed.begin_at(batch.clamp(earliest, first));
            }
        }
        if require.is_none() {
            require_majority(&trust)?;
        }
        set_requirement(&mut trust, require, &roster, self.slicing()?)?;
        self.enact(self.draft_auditors(&roster, &trust, Some(newcomer)).await?).await
    }

    /// Puts in force the demands, groups and names of a trust file that was edited by hand.
    pub async fn apply_trust(&self, edited: &Trust) -> Result<()> {
        let _alone = self.begin_change()?;
        let roster = self.roster()?;
        let mut trust = Trust { ledger_keys: self.trust()?.ledger_keys, ..edited.clone() };
        ensure!(
            trust.without_retired_signers() == edited.without_retired_signers(),
            "its ledger keys are not those in force: edit a copy of the newest trust.json"
        );
        set_requirement(&mut trust, None, &roster, self.slicing()?)?;
        self.enact(self.draft_auditors(&roster, &trust, None).await?).await
    }

    /// Gives its entry in `trust`.
    fn list_newcomer<'a>(
        &self,
        newcomer: &Newcomer,
        roster: &mut Roster,
        trust: &'a mut Trust,
    ) -> Result<&'a mut Auditor> {
        let Newcomer { mut auditor, part } = newcomer.clone();
        let key = auditor.key;
        ensure!(key.is_sound(), "{key} is not an Ed25519 public key");
        ensure!(auditor.first_batch().is_none(), "a group may not be named from-batch-N");
        ensure!(auditor.needed_from().is_none(), "a group may not be named needed-from-batch-N");
        ensure!(
            auditor.earlier_terms().next().is_none(),
            "a group may not be named counted-N-to-N-toward-N"
        );
        for name in [Auditor::ENDS_WITH_FILE, Auditor::RETIRED] {
            ensure!(auditor.groups.iter().all(|it| it != name), "a group may not be named {name}");
        }
        let member =
            Member { part, ..dialling_member(&auditor.name, role_of(auditor.form), key.0) };
        self.check_range(member.slices())?;
        auditor.name = member.auditor_name().to_owned();
        let key_so_far = roster.named(&member.name).map(|own| PublicKey(own.key));
        *roster = Self::roster_with(roster.clone(), member)?;
        let entry_so_far = trust.auditors.iter().find(|it| Some(it.key) == key_so_far).cloned();
        if auditor.groups.is_empty() {
            auditor.groups.extend(entry_so_far.iter().flat_map(Auditor::plain_groups));
        }

        // Running the same command again finishes one that was cut short.
        if let Some(place) = trust.auditors.iter().position(|known| known.key == key) {
            let known = &mut trust.auditors[place];
            ensure!(
                auditor == Auditor { groups: known.plain_groups(), ..known.clone() },
                "that key has been enrolled before, as {}. Old receipts rest on it, so the auditor \
                 must make a new one with `auditor keygen`",
                known.name
            );
            return Ok(known);
        }
        let mut namesakes = trust.auditors.iter().filter(|it| it.name == auditor.name);
        ensure!(
            namesakes.all(|it| it.last_batch.is_some() || it.form == auditor.form),
            "the parts of {} must all be open or all be blind: see that --open is as for the others",
            auditor.name
        );
        let name = auditor.name.clone();
        trust.auditors.push(auditor);
        let first_batch = match entry_so_far {
            Some(same_node) => same_node.first_batch(),
            None => seats::first_batch_of_newcomer(trust, &name),
        };
        let listed = trust.auditors.last_mut().expect("it was just added");
        if let Some(batch) = first_batch {
            listed.postpone_to(batch);
        }
        Ok(listed)
    }

    fn roster_with(mut roster: Roster, new: Member) -> Result<Roster> {
        let name = &new.name;
        let Some(known) = roster.named(name) else {
            let mut members = roster.members().to_vec();
            ensure!(!RESERVED.contains(&name.as_str()), "{name} is the name of a folder of keys");
            ensure!(name != DEFAULT_FOLDER, "{name} is the name of the store's folder");
            let is_taken = members.iter().any(|known| known.auditor_name() == name);
            ensure!(!is_taken, "{name} is an auditor's name already");
            add_member(&mut members, new);
            return Ok(roster.with_members(members)?);
        };
        ensure!(
            *known == Member { key: known.key, ..new.clone() },
            "{name} is a member already. If this is its next key, give the form and the range that \
             it has. If it is another auditor, choose another name"
        );
        if known.key != new.key {
            ensure!(
                roster.second_key(name).is_none_or(|second| second == new.key),
                "{name} has two keys already: revoke one with `auditor revoke --key`"
            );
            roster.set_second_key(name, new.key)?;
        }
        Ok(roster)
    }

    /// Shuts out an auditor with all its parts, one part, or one key. Its cosignatures still count
    /// up to `last_batch`, or else up to the last that it can have delivered. Returns that batch.
    pub async fn revoke(&self, revoking: &Revoking) -> Result<BatchNumber> {
        let _alone = self.begin_change()?;
        let newest =
            async || newest(&self.transport()?, PATIENCE).await.context("give --last-batch");
        // Only a roster names a part. A run that was cut short has left it in none but its own.
        let (now, own) = (self.roster()?, self.folder(&revoking.name).roster().ok());
        let names = own.filter(|_| now.named(&revoking.name).is_none()).unwrap_or(now);
        // Until there is a record, the members' copies would make the mark look like an old file.
        if self.never_leaked(revoking, &names)?.is_some() && self.records().newest()?.is_none() {
            self.publish(&self.roster()?, &self.trust()?).await?;
        }
        let last_batch = match revoking.last_batch {
            Some(batch) => batch,
            None => {
                // Until the feed servers have shut it out, receipts may come to rest on its
                // cosignatures.
                let so_far = newest().await?;
                let (roster, trust) = self.without_auditor(revoking, &names, so_far)?;
                self.require_unrecorded_folder_current(&roster, &trust)?;
                ensure!(
                    !self.needs_second_signer(&roster, &trust)?,
                    "nothing is changed: this takes a second person, so give --last-batch {so_far}. Or \
                     lower the demand first with `control apply`, and then revoke by yourself"
                );
                self.until_other_key_cosigns(revoking.key, so_far).await?;
                let mut retry = Retry::every(polling::PERIOD).within(COSIGNING_PATIENCE);
                while revoking.was_stolen != Some(true)
                    && self.last_delivered(&trust, &names, so_far, so_far).await?.is_none()
                    && retry.again().await
                {}
                let stopped_at = match self.stopped_short(&trust, &names, so_far).await {
                    // A leak is urgent, and no cosignature by that key need be spared.
                    found if revoking.was_stolen == Some(true) => found.unwrap_or_default(),
                    Ok(Some(last)) => bail!(
                        "nothing is changed: {} has cosigned no batch after {last}, so those up to \
                         {so_far} would never get a receipt. Let it catch up, or if it has stopped \
                         for good, add --last-batch {last} --not-stolen",
                        revoking.name
                    ),
                    found => found?,
                };
                self.publish(&roster, &self.trust()?).await?;
                self.spread().await?;
                // One that has missed the push may look at its files, and cosignatures are on their way.
                tokio::time::sleep(2 * polling::PERIOD).await;
                let newest = newest().await?;
                let (_, trust) = self.without_auditor(revoking, &names, newest)?;
                let delivered = self.last_delivered(&trust, &names, so_far, newest).await?;
                delivered.or(stopped_at).unwrap_or(newest)
            }
        };
        let (roster, trust) = self.without_auditor(revoking, &names, last_batch)?;
        let successor = revoking.successor.as_ref();
        let mut draft = self.draft_auditors(&roster, &trust, successor).await?;
        if revoking.was_stolen == Some(true) {
            let named = revoking.keys_in(&self.trust()?, &names);
            draft.record.unmarked.retain(|key| !named.contains(key));
        }
        self.enact(draft).await?;
        Ok(last_batch)
    }

    /// Keeps the trust file that is replaced, if evidence that it passed may fail under `trust`.
    async fn draft_auditors(
        &self,
        roster: &Roster,
        trust: &Trust,
        newcomer: Option<&Newcomer>,
    ) -> Result<Draft> {
        self.require_unrecorded_folder_current(roster, trust)?;
        let old = self.trust()?;
        let is_postponed =
            |it: &&Auditor| trust.first_batch_of(it.key) > old.first_batch_of(it.key);
        let loses_a_group = |was: &Auditor| {
            let mut now = trust.auditors.iter().filter(|now| now.key == was.key);
            now.any(|now| was.plain_groups().iter().any(|it| !now.plain_groups().contains(it)))
        };
        let is_stricter = trust.require.iter().any(|it| it.at_least > old.demand_like(it))
            || old.auditors.iter().any(|it| is_postponed(&it) || loses_a_group(it));
        ensure!(
            trust.demand() <= old.demand() || !self.needs_second_signer(roster, trust)?,
            "nothing is changed, since no receipt could be given until the second person had signed. \
             Keep the demand with --require {}, and raise it afterwards with `control apply`",
            old.demand().unwrap_or(0)
        );
        let start =
            trust.auditors.iter().filter(is_postponed).filter_map(Auditor::first_batch).max();
        let ends_anew = |now: &&Auditor| {
            old.auditors.iter().any(|it| it.key == now.key && it.last_batch != now.last_batch)
        };
        let new_end = trust.auditors.iter().filter(ends_anew).filter_map(|it| it.last_batch).min();
        let mut lower_demands_end = None;
        if is_stricter || start.is_some() {
            // Auditors may be enrolled before the ledger has started.
            let newest = newest(&self.transport()?, NEWEST_PATIENCE).await.ok();
            if let Some((newest, start)) = newest.zip(start) {
                ensure!(
                    start <= seats::next(newest),
                    "a revoked auditor counts up to batch {}, so its successor could cosign nothing \
                     until then: revoke it with --last-batch {newest} or less",
                    start - 1
                );
            }
            if is_stricter {
                let is_urgent = new_end.is_some();
                let last = match newest {
                    // No record may come before the proposal.
                    Some(newest) if self.needs_second_signer(roster, trust)? => newest,
                    Some(newest) => self.announce_demand(roster, trust, newest, is_urgent).await?,
                    None => self.end_demand_unheard(is_urgent).await?,
                };
                self.keep_earlier_trust(&old, last)?;
                lower_demands_end = Some(last);
            }
        }
        for now in trust.auditors.iter().filter(|it| it.form == Form::Open && !it.is_withdrawn()) {
            let was_serving = old.auditors.iter().any(|it| it.key == now.key && !it.is_revoked());
            if let Some(last) = now.last_batch.filter(|_| was_serving && now.is_revoked()) {
                self.keep_earlier_trust(&old, last)?;
            }
        }
        if let Some(Newcomer { auditor, .. }) = newcomer {
            let pack = self.folder(&auditor.name).path;
            if !files::is_there(&pack)? {
                files::make_private_folder(&pack)?;
            }
        }
        let mut trust = self.with_earlier_terms(trust.clone())?;
        if let Some(batch) = lower_demands_end.into_iter().chain(new_end.map(seats::next)).min() {
            seats::need_all_from(&mut trust, batch);
        }
        self.draft(roster, &trust)
    }

    /// Tells the proof servers of a higher demand by the roster, before the trust file says from when it holds.
    /// Gives the last batch of which they may have given a receipt under the lower one.
    async fn announce_demand(
        &self,
        roster: &Roster,
        trust: &Trust,
        so_far: BatchNumber,
        is_urgent: bool,
    ) -> Result<BatchNumber> {
        ensure!(
            is_urgent || so_far == BatchNumber::GENESIS || seats::can_be_met(trust, so_far),
            "too few auditors count for batch {so_far}, which is the newest, so no proof would \
             verify: submit a batch, which may be empty, and run this again"
        );
        let mut announced = trust.clone();
        note_earlier_terms(&mut announced, &EarlierTrust::ending(self.trust()?, so_far));
        self.announce(roster, &announced).await?;
        self.spread().await?;
        match newest(&self.transport()?, PATIENCE).await {
            Ok(last) => Ok(last),
            Err(_) => Ok(self.end_demand_unheard(is_urgent).await?.max(so_far)),
        }
    }

    /// Where a lower demand ends if the ledger is silent. Revoking may be urgent, so it makes do with
    /// the last batch that is known here.
    async fn end_demand_unheard(&self, is_urgent: bool) -> Result<BatchNumber> {
        let (last, is_exact) = self.last_batch_known().await?;
        ensure!(
            is_exact || is_urgent,
            "receipts so far would fail, since too few ledger nodes answer to say where the lower \
             demand ends: start them, and run this again"
        );
        if !is_exact {
            self.keep_unended_trust(&self.trust()?)?;
        }
        Ok(last)
    }

    /// The last that the exchange has seen or the store or the anchor shows. The ledger may be further,
    /// unless the store answers that it has not begun, which the flag says.
    async fn last_batch_known(&self) -> Result<(BatchNumber, bool)> {
        let stored = async { anyhow::Ok(self.history()?.current().await?.last_batch().await?) };
        let anchored = async { Some(self.anchor().ok()?.last(0).await.ok()?.newest()?.batch) };
        let (stored, anchored) =
            join(timeout(STORE_PATIENCE, stored), timeout(STORE_PATIENCE, anchored)).await;
        let stored = stored.ok().and_then(Result::ok);
        let seen = self.seen()?.map(|seen| seen.header.batch);
        let last = stored.max(anchored.ok().flatten()).max(seen).unwrap_or(BatchNumber::GENESIS);
        Ok((last, stored.is_some() && last == BatchNumber::GENESIS))
    }

    /// The key that an earlier release revoked, if the operator now says of just that one that it is not stolen.
    fn never_leaked(&self, revoking: &Revoking, names: &Roster) -> Result<Option<PublicKey>> {
        Ok(match revoking.keys_in(&self.trust()?, names)[..] {
            [key] if revoking.was_stolen == Some(false) && self.unmarked()?.contains(&key) => {
                Some(key)
            }
            _ => None,
        })
    }

    fn without_auditor(
        &self,
        revoking: &Revoking,
        names: &Roster,
        last_batch: BatchNumber,
    ) -> Result<(Roster, Trust)> {
        let Revoking { name, key, same_as, require, successor, .. } = revoking;
        let (old, before) = (self.roster()?, self.trust()?);
        let mut trust = before.clone();
        if let Some(other) = same_as {
            let is_known = trust.auditors.iter().any(|auditor| auditor.name == *other);
            ensure!(
                is_known && other != name,
                "--same-as: there is no other auditor named {other}"
            );
        }
        let named = revoking.keys_in(&before, names);
        let never_leaked = self.never_leaked(revoking, names)?;
        for auditor in trust.auditors.iter_mut().filter(|it| named.contains(&it.key)) {
            let is_withdrawn = revoking.was_stolen == Some(true)
                || (auditor.is_withdrawn() && never_leaked != Some(auditor.key));
            // Earlier manuals gave `--last-batch` alone both for a leak and for a stop.
            let is_unclear = revoking.last_batch.is_some() && revoking.was_stolen.is_none();
            ensure!(
                !is_unclear || is_withdrawn || auditor.form == Form::Blind,
                "nothing is changed, since {name} signs statements: add --stolen if its key may \
                 have leaked, which voids them all, or else --not-stolen"
            );
            auditor.groups.retain(|group| group != Auditor::RETIRED);
            auditor.groups.extend((!is_withdrawn).then(|| Auditor::RETIRED.into()));
            auditor.last_batch = auditor.last_batch.into_iter().chain([last_batch]).min();
            auditor.name = same_as.as_ref().unwrap_or(&auditor.name).clone();
        }
        let gone = Vec::from_iter(named.iter().map(|key| key.0));
        let with_key = if key.is_some() { " with that key" } else { "" };
        ensure!(!gone.is_empty(), "there is no auditor named {name}{with_key}");
        let mut roster = old.without_keys(&gone);
        if let Some(successor) = successor {
            let ended = trust.auditors.iter().filter(|it| gone.contains(&it.key.0));
            let end = ended.filter_map(|it| it.last_batch).max().unwrap_or(last_batch);
            self.list_newcomer(successor, &mut roster, &mut trust)?;
            seats::hand_over(&before, &mut trust, successor.auditor.key, end);
            if require.is_none() {
                require_majority(&trust)?;
            }
        }
        set_requirement(&mut trust, *require, &roster, self.slicing()?)?;
        seats::make_room(&mut trust);
        Ok((roster, trust))
    }
}

/// With half or fewer, two sets of honest auditors could each cosign a history of its own.
///
/// Revoking is not held to this. It only ever makes such sets harder to find, and may be urgent.
fn require_majority(trust: &Trust) -> Result<()> {
    let auditors = seats::serving(trust);
    let Some(demanded) = trust.demand() else { return Ok(()) };
    ensure!(
        2 * demanded > auditors,
        "a receipt would need only {demanded} of {auditors} auditors, so users could be shown different \
         roots. If this is an auditor's next key, enrol it under the name that it has. If it takes \
         another's place, give --replaces NAME. Otherwise \
         give --require {} for two thirds, which fails older receipts that have fewer, or \
         --require {demanded} to leave it",
        Trust::default_requirements(&trust.auditors)[0].at_least
    );
    Ok(())
}
