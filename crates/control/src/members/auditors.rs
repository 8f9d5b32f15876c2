//! Enrolling and revoking auditors, which changes both the roster and the trust file.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::cluster::RESERVED;
use rootbook_admin::config::Config;
use rootbook_admin::identity::{add_member, dialling_member, role_of};
use rootbook_admin::requirements::set_requirement;
use rootbook_admin::store::DEFAULT_FOLDER;
use rootbook_client::folder::polling;
use rootbook_io::Retry;
use rootbook_protocol::{Auditor, BatchNumber, Form, PublicKey, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{Member, NodeKey, Part, Revocation, Roster, SignedRecord};

use super::seats;
use super::taking_over::COSIGNING_PATIENCE;
use crate::Control;
use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};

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
        let draft = self.draft_terms(&roster, &self.trust()?, trust).await?;
        self.make_folder_for(newcomer)?;
        self.enact(draft).await
    }

    /// Puts in force the demands, groups and names of a trust file that was edited by hand.
    pub async fn apply_trust(&self, edited: &Trust) -> Result<()> {
        let _alone = self.begin_change()?;
        let (roster, old) = (self.roster()?, self.trust()?);
        let mut trust = Trust { ledger_keys: old.ledger_keys.clone(), ..edited.clone() };
        ensure!(
            trust.without_retired_signers() == edited.without_retired_signers(),
            "its ledger keys are not those in force: edit a copy of the newest trust.json"
        );
        set_requirement(&mut trust, None, &roster, self.slicing()?)?;
        // The edit may be of an older copy, and only records say what held before.
        for now in &mut trust.auditors {
            let was = old.auditors.iter().find(|was| was.key == now.key);
            now.set_past_groups(was.map(Auditor::past_groups).unwrap_or_default());
        }
        self.import_earlier_trust(&old, &mut trust).await?;
        self.enact_anew(self.draft_terms(&roster, &old, trust).await?).await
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
            auditor.past_groups().is_empty(),
            "a group may not be named counted-N-to-N-toward-N, or left-after-N-group-G"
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
        // Only a roster names a part. A run that was cut short has left it in none but its own.
        let (now, own) = (self.roster()?, self.folder(&revoking.name).roster().ok());
        let names = own.filter(|_| now.named(&revoking.name).is_none()).unwrap_or(now);
        self.revoke_keys(revoking, &revoking.keys_in(&self.trust()?, &names), &names).await
    }

    /// `names` gives the node of each of `keys`.
    async fn revoke_keys(
        &self,
        revoking: &Revoking,
        keys: &[PublicKey],
        names: &Roster,
    ) -> Result<BatchNumber> {
        // Until there is a record, the members' copies would make the mark look like an old file.
        if self.never_leaked(revoking, keys)?.is_some() && self.records().newest()?.is_none() {
            self.publish(&self.roster()?, &self.trust()?).await?;
        }
        let mut old = self.trust()?;
        if let Some(Newcomer { auditor, .. }) = &revoking.successor
            && self.roster()?.admit(&auditor.key.0).is_none()
        {
            // A proposal may have listed it, but it has cosigned nothing.
            old.auditors.retain(|it| it.key != auditor.key);
        }
        let last_batch = match revoking.last_batch {
            Some(batch) => batch,
            None => self.stop_feeding(revoking, keys, names).await?,
        };
        let (roster, trust) = self.without_auditor(revoking, keys, last_batch)?;
        match revoking.last_batch.and(revoking.was_stolen) {
            Some(true) => self.require_ends_reached(&trust).await?,
            Some(false) => self.require_none_cosigned_past_its_end(&trust).await?,
            None => {}
        }
        let mut draft = self.draft_terms(&roster, &old, trust).await?;
        revoking.successor.iter().try_for_each(|it| self.make_folder_for(it))?;
        if revoking.was_stolen == Some(true) {
            draft.record.unmarked.retain(|key| !keys.contains(key));
        }
        self.enact(draft).await?;
        Ok(last_batch)
    }

    /// Takes `keys` out of the roster, and gives the last batch that they can have cosigned. Until the
    /// feed servers have shut them out, receipts may come to rest on them.
    async fn stop_feeding(
        &self,
        revoking: &Revoking,
        keys: &[PublicKey],
        names: &Roster,
    ) -> Result<BatchNumber> {
        let newest =
            async || newest(&self.transport()?, PATIENCE).await.context("give --last-batch");
        let so_far = newest().await?;
        let (roster, trust) = self.without_auditor(revoking, keys, so_far)?;
        self.require_unrecorded_folder_current(&roster, &trust)?;
        self.until_other_key_cosigns(revoking.key, so_far).await?;
        let mut retry = Retry::every(polling::PERIOD).within(COSIGNING_PATIENCE);
        while revoking.was_stolen != Some(true)
            && self.last_delivered(&trust, names, so_far, so_far).await?.is_none()
            && retry.again().await
        {}
        let stopped_at = match self.stopped_short(&trust, names, so_far).await {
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
        if self.needs_second_signer(&roster, &trust)? {
            let after = self.without_auditor(revoking, keys, stopped_at.unwrap_or(so_far))?;
            self.propose_revoking(revoking, keys, after).await?;
        }
        self.publish(&roster, &self.trust()?).await?;
        self.spread().await?;
        // One that has missed the push may look at its files, and cosignatures are on their way.
        tokio::time::sleep(2 * polling::PERIOD).await;
        let newest = newest().await?;
        let (_, trust) = self.without_auditor(revoking, keys, newest)?;
        let delivered = self.last_delivered(&trust, names, so_far, newest).await?;
        Ok(delivered.or(stopped_at).unwrap_or(newest))
    }

    /// For a revocation that takes two people. They sign what weakens in `after`, and the second then
    /// revokes as one person does, at the batch of that moment.
    async fn propose_revoking(
        &self,
        revoking: &Revoking,
        keys: &[PublicKey],
        (roster, after): (Roster, Trust),
    ) -> Result<()> {
        let trust = weakenings_in(&after, self.trust()?);
        let mut draft = self.draft(&self.roster()?, &trust)?;
        let successor = revoking.successor.as_ref().map(|it| it.auditor.key.0);
        draft.record.then_revokes = Some(Revocation {
            name: revoking.name.clone(),
            keys: keys.to_vec(),
            was_stolen: revoking.was_stolen == Some(true),
            require: revoking.require.filter(|count| trust.demand() < Some(*count)),
            successor: successor.and_then(|key| Some(Member { key, ..roster.admit(&key)? })),
        });
        self.enact_anew(draft).await
    }

    /// The second half of [`Self::propose_revoking`], if `made` is the first. It is safe to repeat.
    pub(super) async fn revoke_as_agreed(&self, made: &SignedRecord) -> Result<()> {
        let Some(agreed) = &made.record().then_revokes else { return Ok(()) };
        let _alone = self.begin_change()?;
        let Revocation { name, keys, was_stolen, require, successor } = agreed.clone();
        let trust = self.trust()?;
        let serves = |it: &Auditor| keys.contains(&it.key) && !it.is_revoked();
        if self.records().due()? > made.number() + 1 && !trust.auditors.iter().any(serves) {
            return Ok(());
        }
        let successor = successor.and_then(|Member { name, key, part, .. }| {
            let listed = trust.auditors.iter().find(|it| it.key.0 == key)?;
            let auditor = Auditor { name, groups: listed.plain_groups(), ..listed.clone() };
            Some(Newcomer { auditor, part })
        });
        let key = keys.first().copied().filter(|_| keys.len() == 1 && successor.is_none());
        let was_stolen = was_stolen.then_some(true);
        let revoking =
            Revoking { name, key, was_stolen, require, successor, ..Revoking::default() };
        self.revoke_keys(&revoking, &keys, &self.roster()?).await.map(drop)
    }

    /// Where an outside auditor's files are written.
    fn make_folder_for(&self, newcomer: &Newcomer) -> Result<()> {
        let pack = self.folder(&newcomer.auditor.name).path;
        if files::is_there(&pack)? { Ok(()) } else { files::make_private_folder(&pack) }
    }

    /// The key that an earlier release revoked, if the operator now says of just that one that it is not stolen.
    fn never_leaked(&self, revoking: &Revoking, named: &[PublicKey]) -> Result<Option<PublicKey>> {
        Ok(match *named {
            [key] if revoking.was_stolen == Some(false) && self.unmarked()?.contains(&key) => {
                Some(key)
            }
            _ => None,
        })
    }

    fn without_auditor(
        &self,
        revoking: &Revoking,
        named: &[PublicKey],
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
        let never_leaked = self.never_leaked(revoking, named)?;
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

/// `before`, with the names, the new keys and the lower demands of `after`. It passes all that `before` does.
fn weakenings_in(after: &Trust, mut before: Trust) -> Trust {
    for now in &after.auditors {
        match before.auditors.iter_mut().find(|was| was.key == now.key) {
            Some(was) => was.name.clone_from(&now.name),
            None => before.auditors.push(now.clone()),
        }
    }
    for one in &mut before.require {
        one.at_least = one.at_least.min(after.demand_like(one));
    }
    before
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
