//! Keeps a running member on the newest control record and roster, and on the keys that are in its folder.
//!
//! Each comes in three ways: as a file in the folder, pushed by a command, or fetched from a server.
//! Every record has a roster of its own, so a later roster is the sign that there is a record to fetch.
//! A roster from another machine counts only if the authority has signed it, and must follow the one in force.
//! Once only people may sign records, it admits nobody unless it comes in one.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rootbook_io::reached;
use rootbook_rpc::{
    CallError, Credentials, MONITOR, Member, NodeKey, Peer, Refusal, Role, Roster, Route,
    SignedRecord, StatusCode, Transport,
};
use tokio::time::{sleep, timeout};

use super::member::EXCHANGE;
use super::member::{self, Folder};
use super::old_machines::keep_telling;
use super::polling::{contents, on_change_of};
use super::signed_roster::{SignedRoster, has_ancestors};
use super::{ClusterFolder, Platform};

const FILES: [&str; 5] =
    [member::ROSTER, member::ADDRESSES, member::AUTHORITY, member::CERTIFICATE, member::KEY];
const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(200);
/// Well within the second for which a ledger node listens at its start.
const OFFER_EVERY: Duration = Duration::from_millis(300);
/// An auditor's every so many questions go to any server.
const WIDER_EVERY: usize = 8;
/// Of records, at a time. The rest follow in the next round.
const MOST_PAGES: usize = 64;
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

impl ClusterFolder {
    /// Keeps a long-lived [transport](Self::transport) on the newest roster, and on the
    /// certificates in its own folder. It never ends.
    pub fn keep_current(&self, transport: Transport) -> impl Future<Output = ()> + Send + use<> {
        keep(self.platform().clone(), self.folder(transport.name()), transport)
    }

    /// Whether the key that is in `transport`'s folder now is certainly in the roster that it
    /// holds.
    pub fn is_key_known_to(&self, transport: &Transport) -> bool {
        let credentials = self.folder(transport.name()).credentials();
        credentials.is_ok_and(|own| {
            NodeKey::from_pem(&own.key_pem)
                .is_ok_and(|key| transport.roster().admit(&key.public()).is_some())
        })
    }
}

/// The refusal of a roster that admits somebody on the authority's word alone. It has that roster, as dialled.
#[derive(Debug, thiserror::Error)]
#[error(
    "no control record here has that roster, and the authority alone may not change the cluster"
)]
struct Unrecorded(Roster);

struct Membership {
    folder: Folder,
    transport: Transport,
    credentials: Option<Credentials>,
    edition: Option<SignedRoster>,
    /// The last record that was found sound. A full disk may have kept it from the folder.
    sound: Option<SignedRecord>,
}

/// It never ends.
pub fn keep(
    platform: Arc<dyn Platform>,
    folder: Folder,
    transport: Transport,
) -> impl Future<Output = ()> + Send {
    let (files, mut offers) =
        (FILES.map(|name| folder.file(name)), transport.roster_sync().offers());
    // Read now, since the key may be replaced before the task first runs.
    let credentials = folder.credentials().ok();
    let edition = folder.signed_roster().ok();
    let own =
        Membership { folder, transport: transport.clone(), credentials, edition, sound: None };
    own.show();
    transport.record_sync().show(own.folder.records().newest().unwrap_or_default());
    let records = answer_about_records(platform.clone(), own.folder.clone(), transport.clone());
    let follows_records = own.folder.follows_records(role_of(&transport)).unwrap_or_default();
    let mut offered_records = transport.record_sync().offers.open();
    let mut offered_shut_outs = transport.record_sync().shut_outs.open();
    let watched = own.folder.records();
    let (own, first_roster) = (Arc::new(Mutex::new(own)), transport.roster());
    async move {
        let take = |text: Bytes| {
            let own = own.clone();
            platform.blocking(move || own.lock().take(&text)).map(Result::flatten).boxed()
        };
        let answering = async {
            while let Some((text, reply)) = offers.recv().await {
                let mut taken = take(text.clone()).await;
                if let Some(Unrecorded(roster)) =
                    taken.as_ref().err().and_then(|it| it.downcast_ref())
                {
                    take_records_of_newcomers(&transport, roster).await;
                    taken = take(text).await;
                }
                _ = reply.send(taken.map_err(|error| format!("{error:#}")));
            }
        };
        let (reading, observed) = (own.clone(), transport.clone());
        // With the edition, or a file that was advanced and put back between two looks would pass.
        let observe =
            move || (contents(&files), observed.roster_sync().edition(), watched.file_names().ok());
        let taking_records = async {
            while let Some((offered, reply)) = offered_records.recv().await {
                let own = own.clone();
                let taken = platform.blocking(move || own.lock().take_records(&offered)).await;
                _ = reply.send(taken.flatten().map_err(refusal));
            }
        };
        let taking_shut_outs = async {
            while let Some((offered, reply)) = offered_shut_outs.recv().await {
                let own = own.clone();
                let taken = platform.blocking(move || own.lock().take_shut_out(&offered)).await;
                _ = reply.send(taken.flatten().map_err(refusal));
            }
        };
        let first_turn = platform.entropy().next_u64() as u16;
        tokio::select! {
            biased;
            () = on_change_of(platform.clone(), observe, move || reading.lock().read_files()) => {}
            () = answering => {}
            () = taking_records => {}
            () = taking_shut_outs => {}
            () = records => {}
            never = keep_asking(&transport, first_turn.into(), follows_records, take) => match never {},
            never = keep_offering(&transport) => match never {},
            never = keep_telling(&transport, first_roster) => match never {},
        }
    }
}

fn refusal(error: anyhow::Error) -> Refusal {
    Refusal::bad_request(format!("{error:#}"))
}

/// One that the roster no longer lists was an auditor, or else has no use for the answer.
fn role_of(transport: &Transport) -> Role {
    transport.roster().named(transport.name()).map_or(Role::BlindAuditor, |own| own.role)
}

/// The questions that change nothing. It never ends.
fn answer_about_records(
    platform: Arc<dyn Platform>,
    folder: Folder,
    transport: Transport,
) -> impl Future<Output = ()> + Send {
    let mut pages = transport.record_sync().pages.open();
    let mut checks = transport.record_sync().checks.open();
    async move {
        loop {
            let folder = folder.clone();
            tokio::select! {
                biased;
                Some((next, reply)) = checks.recv() => {
                    let role = role_of(&transport);
                    let checked = platform.blocking(move || folder.check_record(next, role)).await;
                    _ = reply.send(checked.flatten().map_err(refusal));
                }
                Some((first, reply)) = pages.recv() => {
                    let page = platform.blocking(move || folder.records().page(first)).await;
                    _ = reply.send(page.map_err(refusal));
                }
                else => return pending().await,
            }
        }
    }
}

impl Membership {
    /// Gives the number that is due next.
    fn take_records(&mut self, offered: &[SignedRecord]) -> Result<u64> {
        let role = role_of(&self.transport);
        // First, since links that have ended must not go on for want of room on this disk.
        if let Some(last) = self.folder.last_sound(offered, role) {
            self.transport.record_sync().heed(last);
            self.sound = Some(last.clone());
        }
        match self.folder.take_records(offered, role) {
            Err(error) if self.is_content_without_file(&error) => {}
            taken => taken.inspect_err(|_| self.transport.record_sync().note_refusal())?,
        }
        if self.folder.records().due()? != self.transport.record_sync().due() {
            reached!("control: a later record comes from another machine");
            let _the_next_look_says_why = self.read_files();
        }
        Ok(self.transport.record_sync().due())
    }

    fn take_shut_out(&mut self, offered: &SignedRecord) -> Result<()> {
        match self.folder.take_shut_out(offered, role_of(&self.transport)) {
            Err(error) if self.is_content_without_file(&error) => {}
            taken => taken?,
        }
        let _the_next_look_says_why = self.read_files();
        Ok(())
    }

    /// The monitor may have a read-only folder. It admits nobody, so nothing rests on its files.
    fn is_content_without_file(&self, error: &anyhow::Error) -> bool {
        self.transport.name() == MONITOR && error.is::<std::io::Error>()
    }

    fn number(&self) -> u64 {
        self.edition.as_ref().map_or(0, |edition| edition.number)
    }

    fn take(&mut self, text: &[u8]) -> Result<()> {
        let authorities = self.folder.authorities()?;
        let offered = SignedRoster::verify(text, &authorities)?;
        // The file may have a later edition than was last seen there, which the offer must follow too.
        let on_disk = self.folder.signed_roster().ok().filter(|it| it.number > self.number());
        if on_disk.is_some() {
            let _the_next_look_says_why = self.read_files();
        }
        if let Some(held) = self.edition.as_ref().filter(|held| !offered.follows(held)) {
            ensure!(
                held.follows(&offered),
                "edition {} was not derived from edition {}, which is in force here: one of them is \
                 from an old copy of the cluster folder",
                offered.number,
                held.number
            );
            return Ok(());
        }
        require_whole(&offered.roster, self.transport.name())?;
        if !self.may_take_alone(&offered) {
            bail!(Unrecorded(self.folder.as_dialled(&offered.roster)?));
        }
        // With a folder that cannot be written, it is fetched again after a restart.
        let saved = self.save(&offered);
        if self.edition.as_ref().is_none_or(|held| !held.follows(&offered)) {
            reached!("roster: a later one comes from another machine");
            let _reading_the_files_says_why = self.renew_credentials(&offered.roster);
            self.put_in_force(offered)?;
        }
        saved
    }

    /// A member with a full disk can keep no record. So the roster of a sound one counts, as does one that
    /// only drops keys.
    fn may_take_alone(&self, offered: &SignedRoster) -> bool {
        let newest = self.transport.record_sync().newest();
        let only_drops =
            |held: &SignedRoster| offered.roster.keys_dropped_from(&held.roster).is_some();
        newest.is_none_or(|it| it.lets_authority_sign())
            || self.sound.as_ref().is_some_and(|it| it.record().roster_file == offered.text)
            || self.edition.as_ref().is_some_and(only_drops)
            || self.transport.name() == MONITOR
    }

    fn read_files(&mut self) -> Result<()> {
        let records = self.folder.records();
        let record = records.newest()?;
        let recorded = record.as_ref().map(SignedRoster::of).transpose()?;
        let sync = self.transport.record_sync();
        sync.show_unordered(records.shut_outs().into_iter().map(|it| it.record).collect());
        sync.show(record);
        let held =
            self.edition.clone().filter(|it| recorded.as_ref().is_none_or(|old| it.follows(old)));
        let mut edition = self.folder.signed_roster()?;
        let mut saved = Ok(());
        if let Some(later) = held.or(recorded).filter(|held| !edition.follows(held)) {
            let older = || format!("{} does not follow the roster in force", member::ROSTER);
            saved = self.save(&later).with_context(older);
            edition = later;
        }
        require_whole(&edition.roster, self.transport.name())?;
        // Credentials go first, so that whoever accepts a new key knows its authority too.
        let renewed = self.renew_credentials(&edition.roster);
        self.put_in_force(edition).and(renewed).and(saved)
    }

    fn save(&self, edition: &SignedRoster) -> Result<()> {
        match self.folder.advance_roster(edition) {
            Err(error) if self.is_content_without_file(&error) => {
                tracing::info!("the roster is kept in memory only: {error:#}");
                Ok(())
            }
            saved => saved,
        }
    }

    fn renew_credentials(&mut self, roster: &Roster) -> Result<()> {
        let holder = |key_pem: &str| roster.admit(&NodeKey::from_pem(key_pem).ok()?.public());
        let is_own = |key_pem| holder(key_pem).is_some_and(|it| it.name == self.transport.name());
        let new = self.folder.credentials()?;
        let old = self.credentials.as_ref().unwrap_or(&new);
        let is_auditor = roster.named(self.transport.name()).is_some_and(|it| it.role.is_auditor());
        ensure!(
            old.key_pem == new.key_pem || !is_auditor,
            "an auditor cosigns with the key that it started with: restart it to take up {}",
            member::KEY
        );
        // `move` and `restore` shut a process out by replacing its key with no overlap. Neither
        // does that to the monitor or the backup, which `certificates retire` cannot wait for.
        let is_job = |it: &Member| it.role == Role::Exchange && it.name != EXCHANGE;
        let may_change = || {
            is_own(&old.key_pem)
                || member::succeeds(&new, old)
                || roster.named(self.transport.name()).is_some_and(is_job)
        };
        ensure!(
            old.key_pem == new.key_pem || (may_change() && is_own(&new.key_pem)),
            "the roster does not list both the running key and the one in {}",
            member::KEY
        );
        self.transport.set_credentials(&new)?;
        if old.certificate_pem != new.certificate_pem {
            tracing::info!("the certificate has changed");
        }
        self.credentials = Some(new);
        Ok(())
    }

    fn put_in_force(&mut self, edition: SignedRoster) -> Result<()> {
        let roster = self.folder.records().without_shut_out_keys(&edition.roster);
        let roster = self.folder.as_dialled(&roster)?;
        self.edition = Some(edition);
        // First, so that whoever sees the roster change finds its text.
        self.show();
        if roster != *self.transport.roster() {
            let (edition, members) = (self.number(), roster.members().len());
            tracing::info!(edition, members, "the roster has changed");
            self.transport.set_roster(roster);
        }
        Ok(())
    }

    /// A file that was edited here is of no use to anybody else.
    fn show(&self) {
        let authorities = self.folder.authorities().unwrap_or_default();
        let signed = self.edition.as_ref().filter(|edition| edition.is_signed_by(&authorities));
        self.transport.roster_sync().announce(signed.and_then(SignedRoster::trust));
        self.transport.roster_sync().show(self.number(), signed.map(|it| it.text.clone().into()));
    }
}

/// Asks one server after another. An auditor, which may have no way to the others, mostly keeps to
/// the feed servers while any of them answers. But one that was shut out answers too, with no news.
async fn keep_asking(
    transport: &Transport,
    mut turn: usize,
    follows_records: bool,
    take: impl Fn(Bytes) -> BoxFuture<'static, Result<()>>,
) -> Infallible {
    let (mut questions, mut failures, mut complaint) = (0, 0, None);
    loop {
        let (roster, mut servers) = (transport.roster(), servers(transport));
        let is_auditor = roster.named(transport.name()).is_some_and(|own| own.role.is_auditor());
        let keeps_near = is_auditor && failures < roster.feed_servers().count();
        questions += 1;
        let is_wider = keeps_near && questions % WIDER_EVERY == 0;
        if keeps_near && !is_wider {
            servers.retain(|server| {
                roster.feed_servers().any(|feed_server| feed_server.name == server.name())
            });
        }
        turn += usize::from(!is_wider);
        let place = if is_wider { questions / WIDER_EVERY } else { turn };
        // A file whose signature fails may have been cut short, so its own edition is wanted too.
        let own = transport.roster_sync();
        let after = own.edition().saturating_sub(own.text().is_none().into());
        let answer = match place.checked_rem(servers.len()) {
            Some(place) => ask_or_offer(transport, &servers[place], after).await,
            None => Ok(None),
        };
        if !is_wider {
            failures = if answer.is_err() { failures + 1 } else { 0 };
        }
        if answer.as_ref().is_err_and(is_from_another_key)
            && let Some(place) = place.checked_rem(servers.len())
        {
            reached!("control: a member has missed a change of a server's key");
            let server = transport.to_anybody().peer(servers[place].name());
            if follows_records {
                let _asked_again_next_time = take_records_of(transport, &server).await;
            }
            if let Ok(Some(text)) = ask_for_later(&server, after).await {
                let _likewise = take(text).await;
            }
        }
        if let Ok(later) = answer {
            let mut taken = Ok(());
            // First, since it may bring the authority that has signed the roster.
            if follows_records && let Some(place) = place.checked_rem(servers.len()) {
                let server = &servers[place];
                if later.is_some() || lacks_a_record(transport) {
                    taken = take_records_of(transport, server).await;
                }
                if later.is_some() {
                    take_shut_outs_of(transport, server).await;
                }
                // Once a rival record has come, no later roster is left to be the sign of them.
                for record in
                    transport.record_sync().unordered().iter().filter(|_| is_server(transport))
                {
                    let _offered_again_next_time =
                        server.offer_shut_out(record, ANSWER_PATIENCE).await;
                }
            }
            if let Some(text) = later {
                taken = take(text).await.and(taken);
            }
            let refusal = taken.err().map(|error| format!("{error:#}"));
            if let Some(refusal) = refusal.as_ref().filter(|_| refusal != complaint) {
                tracing::error!("a later roster cannot be kept: {refusal:?}");
            }
            complaint = refusal.or(complaint);
        }
        sleep(if (1..servers.len()).contains(&failures) { ASK_ANOTHER_AFTER } else { ASK_EVERY })
            .await;
    }
}

/// Whether the handshake failed on the server's key or certificate.
pub fn is_from_another_key(error: &CallError) -> bool {
    matches!(error, CallError::Unreachable(cause) if cause.kind() == std::io::ErrorKind::InvalidData)
}

fn lacks_a_record(transport: &Transport) -> bool {
    let newest = transport.record_sync().newest();
    let recorded = newest.as_ref().map(|newest| newest.record().roster_file.as_bytes());
    recorded != transport.roster_sync().text().as_deref()
}

/// A server that gives none is no fault, since the next may.
async fn take_records_of(transport: &Transport, server: &Peer) -> Result<()> {
    let sync = transport.record_sync();
    let later = fetch_records(server, sync.due()).await.unwrap_or_default();
    if !later.is_empty() {
        sync.offers.ask(later).await?;
    }
    Ok(())
}

async fn take_shut_outs_of(transport: &Transport, server: &Peer) {
    for record in server.shut_outs(ANSWER_PATIENCE).await.unwrap_or_default() {
        if let Err(refusal) = transport.record_sync().shut_outs.ask(record).await {
            tracing::debug!(server = server.name(), "its shut-out is not taken: {refusal}");
        }
    }
}

/// From the servers in `roster` that this member does not admit yet, one of which may have offered that.
async fn take_records_of_newcomers(transport: &Transport, roster: &Roster) {
    let own = transport.roster();
    let mut newcomers = servers(&transport.with_roster(roster.clone()));
    newcomers.retain(|it| roster.named(it.name()).is_some_and(|it| own.admit(&it.key).is_none()));
    join_all(newcomers.iter().map(|server| take_records_of(transport, server))).await;
}

/// What it gives is not checked.
pub async fn fetch_records(server: &Peer, first: u64) -> Result<Vec<SignedRecord>, CallError> {
    let mut records = Vec::new();
    for _ in 0..MOST_PAGES {
        let page = server.records_from(first + records.len() as u64, ANSWER_PATIENCE).await?;
        if page.is_empty() {
            break;
        }
        records.extend(page);
    }
    Ok(records)
}

/// A ledger node must know of this server before it signs, since it may have lost headers that the
/// server holds. Every ledger node knows those in the first roster.
async fn keep_offering(transport: &Transport) -> Infallible {
    // A node listens only briefly at its start, so no round waits for an earlier one's answers.
    let mut offers = FuturesUnordered::new();
    loop {
        let is_later = transport.roster_sync().text().is_some_and(|text| has_ancestors(&text));
        if is_later && is_server(transport) {
            let offer = |ledger| async move { ask_or_offer(transport, &ledger, u64::MAX).await };
            offers.extend(transport.peers(Role::Ledger).into_iter().map(offer));
        }
        let making = async {
            while offers.next().await.is_some() {}
            pending::<()>().await
        };
        _ = timeout(OFFER_EVERY, making).await;
    }
}

fn is_server(transport: &Transport) -> bool {
    transport.roster().named(transport.name()).is_some_and(|own| own.address.is_some())
}

/// A server that refuses this one may be on a folder from before it joined, and would never ask it.
async fn ask_or_offer(
    transport: &Transport,
    server: &Peer,
    after: u64,
) -> Result<Option<Bytes>, CallError> {
    let answer = ask_for_later(server, after).await;
    if answer.as_ref().is_err_and(|error| error.status() == Some(StatusCode::FORBIDDEN))
        && let Some(text) = transport.roster_sync().text().filter(|_| is_server(transport))
    {
        let offer = server.post(Route::OfferRoster.path(), text).timeout(ANSWER_PATIENCE);
        let _refused_even_if_taken = offer.send().await;
    }
    answer
}

/// Every other member that has a port.
pub fn servers(transport: &Transport) -> Vec<Peer> {
    let roster = transport.roster();
    let others = roster.members().iter().filter(|member| member.name != transport.name());
    others.filter(|member| member.address.is_some()).map(|it| transport.peer(&it.name)).collect()
}

/// What it gives is not checked.
pub async fn ask_for_later(peer: &Peer, edition: u64) -> Result<Option<Bytes>, CallError> {
    peer.later_roster(edition, ANSWER_PATIENCE).await
}

/// TOML that was cut short still parses. It would lack ledger nodes whose majority a proof server
/// counts, or witnesses that a ledger node must hear. The exchange is listed after all of those.
/// An auditor counts neither, and `conform --live` gives it a roster with just one relay.
pub fn require_whole(roster: &Roster, own_name: &str) -> Result<()> {
    let is_auditor = roster.named(own_name).is_some_and(|own| own.role.is_auditor());
    for name in [own_name].into_iter().chain((!is_auditor).then_some(EXCHANGE)) {
        let file = member::ROSTER;
        ensure!(roster.named(name).is_some(), "{file} does not list {name}: is it whole?");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io;

    use rootbook_io::{Listener, Network, Stream};
    use rootbook_rpc::Authority;
    use tokio::time::Instant;

    use super::*;

    /// Notes each dial. The machine `silent` never answers, and the others' ports are closed.
    #[derive(Default)]
    struct Dials(Mutex<Vec<(String, Instant)>>);

    impl Network for Dials {
        fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
            self.0.lock().push((address.into(), Instant::now()));
            match address {
                "silent" => pending().boxed(),
                _ => async { Err(io::ErrorKind::ConnectionRefused.into()) }.boxed(),
            }
        }

        fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
            pending().boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_ledger_node_delays_no_offer_to_itself_or_to_another() {
        let member = |name: &str, role, key| {
            let address = Some(name.into());
            Member {
                name: name.into(),
                role,
                key: [key; 32],
                address,
                public_url: None,
                part: None,
            }
        };
        let members = vec![
            member("closed", Role::Ledger, 1),
            member("silent", Role::Ledger, 2),
            member("relay", Role::Relay, 3),
        ];
        let dials = Arc::new(Dials::default());
        let transport = Transport::plain(dials.clone(), "relay", Roster::new(members).unwrap());
        transport.roster_sync().show(2, Some("\n# follows: ".into()));

        let began = Instant::now();
        _ = timeout(Duration::from_secs(10), keep_offering(&transport)).await;
        for ledger in ["closed", "silent"] {
            let mut times = vec![began];
            times.extend(dials.0.lock().iter().filter(|it| it.0 == ledger).map(|it| it.1));
            times.push(Instant::now());
            let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
            assert!(gap <= Duration::from_millis(500), "{ledger} was not called for {gap:?}");
        }
    }

    #[test]
    fn an_offer_never_replaces_a_rival_that_a_command_has_just_written() {
        let authority = Authority::new(NodeKey::from_seed([9; 32]));
        let key = NodeKey::from_seed([1; 32]);
        let edition = |number, other: &str, before: Option<&SignedRoster>| {
            let member = |name: &str, key| {
                let (name, role) = (name.into(), Role::Exchange);
                Member { name, role, key, address: None, public_url: None, part: None }
            };
            let roster = Roster::new(vec![member(EXCHANGE, key.public()), member(other, [2; 32])]);
            SignedRoster::sign(&roster.unwrap(), number, before, authority.key()).unwrap()
        };
        let first = edition(1, "first", None);
        let written = edition(2, "written", Some(&first));
        let offered = edition(3, "offered", Some(&first));

        let place = tempfile::tempdir().unwrap();
        let folder = Folder::at(place.path().into());
        folder.write_credentials(&authority.issue(EXCHANGE, &[], &key).unwrap()).unwrap();
        folder.write_roster(&written).unwrap();
        let transport =
            Transport::plain(Arc::new(Dials::default()), EXCHANGE, first.roster.clone());
        let mut own =
            Membership { folder, transport, credentials: None, edition: Some(first), sound: None };

        assert!(own.take(offered.text.as_bytes()).is_err());
        assert_eq!(own.folder.signed_roster().unwrap().text, written.text);
        assert_eq!(*own.transport.roster(), written.roster);
    }

    #[test]
    fn only_the_monitor_is_content_with_a_roster_that_it_cannot_save() {
        let authority = Authority::new(NodeKey::from_seed([9; 32]));
        let keys = [(EXCHANGE, 1), (MONITOR, 2)]
            .map(|(name, seed)| (name, NodeKey::from_seed([seed; 32])));
        let members = keys.iter().map(|(name, key)| {
            let (name, role, key) = (name.to_string(), Role::Exchange, key.public());
            Member { name, role, key, address: None, public_url: None, part: None }
        });
        let roster = Roster::new(members.collect()).unwrap();
        let first = SignedRoster::sign(&roster, 1, None, authority.key()).unwrap();
        let later = SignedRoster::sign(&roster, 2, Some(&first), authority.key()).unwrap();
        for (name, key) in keys {
            let place = tempfile::tempdir().unwrap();
            let folder = Folder::at(place.path().into());
            folder.write_credentials(&authority.issue(name, &[], &key).unwrap()).unwrap();
            folder.write_roster(&first).unwrap();
            // Permissions do not bind root, but nobody can write under a file.
            let folder = folder.with_data(Some(&place.path().join(member::KEY)));
            let transport = Transport::plain(Arc::new(Dials::default()), name, roster.clone());
            let mut own = Membership {
                folder,
                transport,
                credentials: None,
                edition: Some(first.clone()),
                sound: None,
            };

            assert_eq!(own.take(later.text.as_bytes()).is_ok(), name == MONITOR);
            assert_eq!(own.read_files().is_ok(), name == MONITOR);
            assert_eq!(own.number(), 2);
        }
    }

    #[test]
    fn a_process_that_outlives_its_ledger_leaves_a_new_one_in_that_folder_alone() {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::at(place.path().into());
        let found = |seed| {
            let authority = Authority::new(NodeKey::from_seed([seed; 32]));
            let own = NodeKey::from_seed([seed + 1; 32]);
            let (name, role, key) = (EXCHANGE.into(), Role::Exchange, own.public());
            let member = Member { name, role, key, address: None, public_url: None, part: None };
            let roster = Roster::new(vec![member]).unwrap();
            let edition = SignedRoster::sign(&roster, 1, None, authority.key()).unwrap();
            folder.write_credentials(&authority.issue(EXCHANGE, &[], &own).unwrap()).unwrap();
            folder.write_roster(&edition).unwrap();
            edition
        };
        let old = found(10);
        let new = found(20);
        let transport = Transport::plain(Arc::new(Dials::default()), EXCHANGE, old.roster.clone());
        let mut own =
            Membership { folder, transport, credentials: None, edition: Some(old), sound: None };

        let read = own.read_files();
        assert_eq!(own.folder.signed_roster().unwrap().text, new.text);
        assert!(format!("{:#}", read.unwrap_err()).contains("another authority"));
    }
}
