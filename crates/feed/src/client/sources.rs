//! Which sources a follower has, and in what order it tries them.

use rootbook_protocol::sha256;
use rootbook_wire::{Role, Roster};

/// Looked up in the roster at each try, so a new relay is used without a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// For ledger nodes and relays.
    Ledgers,
    /// For auditors: the relays, or the ledger nodes of a cluster that has none.
    Hubs,
    /// For proof servers: the relays, and the ledger nodes while those fail.
    RelaysThenLedgers,
    /// For a ledger node that reads the past: its own port, and then as a proof server does.
    ItselfThenHubs,
}

impl Sources {
    /// The sources' names in tiers, each in the order that `follower` prefers.
    pub(super) fn tiers(self, roster: &Roster, follower: &str) -> Vec<Vec<String>> {
        let tiers: Vec<Vec<_>> = match self {
            Self::Ledgers => vec![roster.with_role(Role::Ledger).collect()],
            Self::Hubs => vec![roster.hubs().collect()],
            Self::RelaysThenLedgers => {
                [Role::Relay, Role::Ledger].map(|role| roster.with_role(role).collect()).into()
            }
            Self::ItselfThenHubs => {
                let others = Self::RelaysThenLedgers.tiers(roster, follower);
                return [vec![vec![follower.to_owned()]], others].concat();
            }
        };
        // Places in the roster deal followers out evenly, which hashing their names would not.
        let kind = roster.named(follower).map(|member| member.role.kind());
        let alike = roster.members().iter().filter(|member| Some(member.role.kind()) == kind);
        let place = alike.take_while(|member| member.name != follower).count();

        let in_order = |tier: Vec<&rootbook_wire::Member>| {
            let others = tier.into_iter().filter(|member| member.name != follower);
            let mut names: Vec<_> = others.map(|member| member.name.clone()).collect();
            let home = place.checked_rem(names.len())?;
            names.swap(0, home);
            // The followers of a source that dies must not all move to the same next one.
            names[1..].sort_by_cached_key(|name| sha256(&[follower.as_bytes(), name.as_bytes()]));
            Some(names)
        };
        tiers.into_iter().filter_map(in_order).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rootbook_wire::Member;

    use super::*;

    fn roster() -> Roster {
        let roles = [(Role::Ledger, 3), (Role::Relay, 4), (Role::BlindAuditor, 100)];
        let named = roles.into_iter().flat_map(|(role, count)| {
            (1..=count).map(move |number| (role, format!("{}-{number}", role.kind())))
        });
        let members = named.zip(0..).map(|((role, name), index)| Member {
            name,
            role,
            key: [index; 32],
            address: None,
            public_url: None,
            part: None,
        });
        Roster::new(members.collect()).unwrap()
    }

    #[test]
    fn auditors_spread_evenly_and_scatter_when_their_relay_dies() {
        let roster = roster();
        let mut followers = BTreeMap::<String, Vec<String>>::new();
        for number in 1..=100 {
            let order = Sources::Hubs.tiers(&roster, &format!("auditor-{number}")).concat();
            followers.entry(order[0].clone()).or_default().push(order[1].clone());
        }
        assert_eq!(Vec::from_iter(followers.keys()), ["relay-1", "relay-2", "relay-3", "relay-4"]);
        for mut second_choices in followers.into_values() {
            assert_eq!(second_choices.len(), 25);
            second_choices.sort();
            second_choices.dedup();
            assert_eq!(second_choices.len(), 3);
        }
    }

    #[test]
    fn a_node_is_never_its_own_source() {
        let mut order = Sources::Ledgers.tiers(&roster(), "ledger-2").concat();
        order.sort();
        assert_eq!(order, ["ledger-1", "ledger-3"]);
    }
}
