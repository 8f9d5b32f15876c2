//! Tells a machine that `move` has replaced, so that it stops.
//!
//! No server answers its key any more, so it can fetch no roster. Left running, it would go on
//! speaking for its name to every member whose own roster is old.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rootbook_rpc::{Member, Roster, Route, Transport};
use tokio::time::sleep;

const TELL_EVERY: Duration = Duration::from_secs(1);
/// It is answered after a sync.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);

/// The servers of `former`, as it lists them, whose names now go with other keys.
pub fn replaced(former: &Roster, now: &Roster) -> Vec<Member> {
    let is_replaced = |it: &&Member| {
        it.address.is_some() && now.named(&it.name).is_some() && now.admit(&it.key).is_none()
    };
    former.members().iter().filter(is_replaced).cloned().collect()
}

/// Offers `roster` to the machine that has the address and key of `old`, and says if it took it.
pub async fn tell(transport: &Transport, old: &Member, roster: Bytes) -> bool {
    let Ok(alone) = Roster::new(vec![old.clone()]) else { return false };
    let machine = transport.with_roster(alone).peer(&old.name);
    machine.post(Route::OfferRoster.path(), roster).timeout(ANSWER_PATIENCE).send().await.is_ok()
}

/// For a machine that was paused or cut off during the command. Only servers do this.
pub(super) async fn keep_telling(transport: &Transport, mut former: Arc<Roster>) -> Infallible {
    let (mut roster, mut untold) = (transport.watch_roster(), Vec::new());
    loop {
        let now = roster.borrow_and_update().clone();
        if now.named(transport.name()).is_some_and(|own| own.address.is_some()) {
            untold.extend(replaced(&former, &now));
        }
        // Whatever has an address now is not the old machine.
        untold.retain(|old| now.members().iter().all(|it| it.address != old.address));
        former = now;
        if let Some(text) = transport.roster_sync().text() {
            let told = join_all(untold.iter().map(|old| tell(transport, old, text.clone()))).await;
            let mut told = told.into_iter();
            untold.retain(|_| told.next() != Some(true));
        }
        if untold.is_empty() {
            roster.changed().await.expect("the transport outlives this call");
        } else {
            sleep(TELL_EVERY).await;
        }
    }
}
