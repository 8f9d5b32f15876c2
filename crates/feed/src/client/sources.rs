//! Which sources a follower has, and in what order it tries them.

use rootbook_protocol::sha256;
use rootbook_rpc::{Member, Role, Roster};

use super::nearness::Nearness;

/// How many relays read each ledger node but the leader. All others read a relay, so the ledger sends
/// no more however many there are.
const FED_BY_EACH: usize = 2;
const LEAST_LEDGER_FED: usize = 4;
/// How many sources a follower compares, its own among them.
const RIVALS: usize = 3;

/// Looked up in the roster at each try, so a new relay is used without a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// For ledger nodes, for what a relay passes through, and for a worker, whose head comes first.
    Ledgers,
    /// The same, for an old batch that a relay is asked for, since an auditor takes its word.
    LedgersForFollowers,
    /// For a relay's new batches: the relays of the level above its own, and then the ledger nodes,
    /// of which the leader is last.
    Upstream,
    /// For auditors: the relays, or the ledger nodes of a cluster that has none.
    FeedServers,
    /// For proof servers: the relays, and the ledger nodes while those fail.
    RelaysThenLedgers,
}

impl Sources {
    /// The sources' names in tiers, each in the order that `follower` prefers: near ones first.
    pub(super) fn tiers(
        self,
        roster: &Roster,
        follower: &str,
        leader: Option<&str>,
        nearness: &Nearness,
    ) -> Vec<Vec<String>> {
        // Places in the roster deal followers out evenly, which hashing their names would not. Each
        // role is dealt apart, or one relay could get all the open auditors that a quorum needs.
        let role = roster.named(follower).map(|member| member.role);
        let alike = roster.members().iter().filter(|member| Some(member.role) == role);
        let place = alike.take_while(|member| member.name != follower).count();

        let head = roster.named(follower).and_then(Member::head);
        let all = |role| Vec::from_iter(roster.with_role(role));
        let tiers = match self {
            Self::Ledgers | Self::LedgersForFollowers => vec![all(Role::Ledger)],
            Self::Upstream => {
                let above = level_above(roster, place);
                let relays = roster.with_role(Role::Relay).take(above.end).skip(above.start);
                vec![relays.collect(), all(Role::Ledger)]
            }
            Self::FeedServers => vec![roster.feed_servers().collect()],
            Self::RelaysThenLedgers => vec![all(Role::Relay), all(Role::Ledger)],
        };
        let leader = leader.filter(|_| self == Self::Upstream);
        let in_order = |tier: Vec<&Member>| {
            let names = tier.into_iter().map(|it| it.name.clone()).filter(|name| name != follower);
            let (last, names): (Vec<_>, Vec<_>) = names.partition(|it| Some(&**it) == leader);
            let (near, far) = nearness.split(names);
            let mut names = [&near[..], &far[..]].concat();
            let of_head = names.iter().find(|name| Some(name.as_str()) == head);
            let home = of_head.or_else(|| near.get(place.checked_rem(near.len())?)).cloned();
            // The followers of a source that dies must not all move to the same next one.
            let lot = |name: &String| sha256(&[follower.as_bytes(), name.as_bytes()]);
            names.sort_by_cached_key(|name| {
                (Some(name) != home.as_ref(), far.contains(name), lot(name))
            });
            [names, last].concat()
        };
        tiers.into_iter().map(in_order).filter(|tier| !tier.is_empty()).collect()
    }

    /// The first of the `best` tier, and the next that should have a batch just as soon. A relay on a
    /// higher level has it sooner, but its link could not carry all the followers that this would draw.
    pub(super) fn rivals(
        self,
        roster: &Roster,
        mut best: Vec<String>,
        leader: Option<&str>,
    ) -> Vec<String> {
        let level = |name: &String| {
            let place = roster.with_role(Role::Relay).position(|relay| relay.name == *name);
            place.map(|place| level_above(roster, place))
        };
        let own_level = best.first().map(level);
        best.retain(|name| Some(level(name)) == own_level && Some(name.as_str()) != leader);
        best.truncate(RIVALS);
        // A worker must stay with its head.
        let may_choose = !matches!(self, Self::Ledgers | Self::LedgersForFollowers);
        if may_choose && best.len() > 1 { best } else { Vec::new() }
    }

    /// Whether `relay` reads the ledger nodes when all is well.
    pub(crate) fn is_ledger_fed(roster: &Roster, relay: &str) -> bool {
        roster.with_role(Role::Relay).take(ledger_fed(roster)).any(|member| member.name == relay)
    }
}

fn ledger_fed(roster: &Roster) -> usize {
    let followers = roster.with_role(Role::Ledger).count().saturating_sub(1);
    LEAST_LEDGER_FED.max(FED_BY_EACH * followers)
}

/// The places of the relays that may feed the one at `place`. Each level is twice the one above, so
/// a relay feeds two others at most.
fn level_above(roster: &Roster, place: usize) -> std::ops::Range<usize> {
    let (mut above, mut level) = (0..0, 0..ledger_fed(roster));
    while place >= level.end {
        (above, level) = (level.clone(), level.end..level.end + 2 * level.len());
    }
    above
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use super::*;

    fn roster(relays: usize) -> Roster {
        roster_of(3, relays)
    }

    fn roster_of(ledgers: usize, relays: usize) -> Roster {
        let roles = [(Role::Ledger, ledgers), (Role::Relay, relays), (Role::BlindAuditor, 100)];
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
        let roster = roster(4);
        let mut followers = BTreeMap::<String, Vec<String>>::new();
        for number in 1..=100 {
            let order = Sources::FeedServers
                .tiers(&roster, &format!("auditor-{number}"), None, &Nearness::default())
                .concat();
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
    fn four_relays_read_the_ledger_sparing_its_leader_and_each_feeds_two_at_most() {
        let roster = roster(40);
        let mut fed = BTreeMap::<String, usize>::new();
        for number in 1..=40 {
            let relay = format!("relay-{number}");
            let order = Sources::Upstream
                .tiers(&roster, &relay, Some("ledger-2"), &Nearness::default())
                .concat();
            assert_eq!(order.last().unwrap(), "ledger-2");
            assert_eq!(order[0].starts_with("ledger"), Sources::is_ledger_fed(&roster, &relay));
            // So no relays can end up waiting for each other.
            let mut feeders = order.iter().filter_map(|name| name.strip_prefix("relay-"));
            assert!(feeders.all(|feeder| feeder.parse::<usize>().unwrap() < number));
            *fed.entry(order[0].clone()).or_default() += 1;
        }
        assert_eq!([fed["ledger-1"], fed["ledger-3"]], [2, 2]);
        assert!(fed.values().all(|&count| count <= 2), "{fed:?}");
    }

    /// A fifth relay once read the first, whose link was already full of auditors' copies.
    #[test]
    fn five_ledger_nodes_feed_eight_relays() {
        let roster = roster_of(5, 9);
        let source = |number| {
            let relay = format!("relay-{number}");
            let nearness = Nearness::default();
            Sources::Upstream.tiers(&roster, &relay, Some("ledger-2"), &nearness).concat().remove(0)
        };
        let sources = Vec::from_iter((1..=9).map(source)).join(" ").replace("ledger-", "");
        assert_eq!(sources, "1 3 4 5 1 3 4 5 relay-1");
    }

    /// The last digits of the relays that an auditor tries, after some rounds of these round trips.
    fn order_at(nearness: &mut Nearness, round_trips_ms: &[(u8, u64)], auditor: u8) -> String {
        let time = |&(relay, ms): &(u8, u64)| (format!("relay-{relay}"), Duration::from_millis(ms));
        (0..4).for_each(|_| nearness.note(round_trips_ms.iter().map(time).collect()));
        let order =
            Sources::FeedServers.tiers(&roster(4), &format!("auditor-{auditor}"), None, nearness);
        order.concat().concat().replace("relay-", "")
    }

    #[test]
    fn followers_share_the_near_sources_and_a_busy_one_stays_near() {
        let mut nearness = Nearness::default();
        let calm = [(1, 12), (2, 0), (3, 20), (4, 1)];
        assert!(order_at(&mut nearness, &calm, 1).starts_with("24"));
        assert!(order_at(&mut nearness, &calm, 2).starts_with("42"));
        let busy = [(1, 12), (2, 40), (3, 20), (4, 1)];
        assert!(order_at(&mut nearness, &busy, 1).starts_with("24"));
    }

    #[test]
    fn from_far_away_every_site_is_as_near() {
        let far = [(1, 100), (2, 112), (3, 120), (4, 100)];
        let first = |auditor| order_at(&mut Nearness::default(), &far, auditor).remove(0);
        assert_eq!(String::from_iter((1..=4).map(first)), "1234");
    }

    #[test]
    fn a_node_is_never_its_own_source() {
        let mut order =
            Sources::Ledgers.tiers(&roster(4), "ledger-2", None, &Nearness::default()).concat();
        order.sort();
        assert_eq!(order, ["ledger-1", "ledger-3"]);
    }
}
