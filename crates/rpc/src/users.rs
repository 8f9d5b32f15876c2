//! Telling users apart by address, so that one cannot keep the others out of a full port.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use futures::future::AbortHandle;
use parking_lot::Mutex;

/// An IPv4 address, or the /64 that one IPv6 user is given. Behind a proxy, it is the proxy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct User(Option<IpAddr>);

tokio::task_local! {
    static USER: User;
}

impl User {
    pub fn at(address: Option<IpAddr>) -> Self {
        Self(address.map(|address| match address.to_canonical() {
            IpAddr::V6(own) => Ipv6Addr::from_bits(own.to_bits() >> 64 << 64).into(),
            v4 => v4,
        }))
    }

    /// Whom this task is serving. All other tasks count as one user.
    pub fn current() -> Self {
        USER.try_with(|user| *user).unwrap_or_default()
    }

    pub fn served_by<F: Future>(self, task: F) -> impl Future<Output = F::Output> {
        USER.scope(self, task)
    }
}

/// A port's connections, by user.
#[derive(Clone, Default)]
pub(crate) struct Users(Arc<Mutex<Seats>>);

#[derive(Default)]
struct Seats {
    /// Each user's, in order of arrival.
    held: BTreeMap<User, BTreeMap<u64, AbortHandle>>,
    by_count: BTreeSet<(usize, User)>,
}

/// A connection counts for its user until this is dropped.
pub(crate) struct Seat {
    users: Users,
    user: User,
    arrival: u64,
}

impl Users {
    pub(crate) fn seat(&self, user: User, arrival: u64, eviction: AbortHandle) -> Seat {
        self.0.lock().change(user, |held| held.insert(arrival, eviction));
        Seat { users: self.clone(), user, arrival }
    }

    /// Ends the oldest connection of the user who has most, if that is over twice as many as `user`
    /// would have. So users with like shares do not push each other out.
    pub(crate) fn make_way_for(&self, user: User) -> bool {
        let mut seats = self.0.lock();
        let wanted = seats.held.get(&user).map_or(0, BTreeMap::len) + 1;
        let heaviest = seats.by_count.last().copied().filter(|(count, _)| *count > 2 * wanted);
        let oldest = heaviest.and_then(|(_, user)| seats.change(user, BTreeMap::pop_first));
        oldest.map(|(_, eviction)| eviction.abort()).is_some()
    }
}

impl Seats {
    fn change<T>(
        &mut self,
        user: User,
        how: impl FnOnce(&mut BTreeMap<u64, AbortHandle>) -> T,
    ) -> T {
        let mut held = self.held.remove(&user).unwrap_or_default();
        self.by_count.remove(&(held.len(), user));
        let result = how(&mut held);
        if !held.is_empty() {
            self.by_count.insert((held.len(), user));
            self.held.insert(user, held);
        }
        result
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.users.0.lock().change(self.user, |held| held.remove(&self.arrival));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_is_one_ipv4_address_however_written_or_one_ipv6_network() {
        let user = |address: &str| User::at(address.parse().ok());
        assert_eq!(user("192.0.2.1"), user("::ffff:192.0.2.1"));
        assert_ne!(user("::ffff:192.0.2.1"), user("::ffff:192.0.2.2"));
        assert_eq!(user("2001:db8::1"), user("2001:db8::2:0:0:2"));
        assert_ne!(user("2001:db8::1"), user("2001:db8:0:1::1"));
    }
}
