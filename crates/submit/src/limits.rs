//! How far one batch may move what is owed in each asset, and the name by which one is let past that.

use std::collections::{BTreeMap, BTreeSet};

use rootbook_protocol::{Amount, Asset, Digest, Total};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Flow, Kind, Reason, Row, Sign};

/// They keep a mistake, such as one side of a trade, from being signed. With no asset in them there are
/// none, which is the default, since only the exchange knows its assets and flows. Set them once its
/// submitters state their flows. See `journal/limits.md`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchLimits {
    pub listed: BTreeMap<Asset, AssetLimits>,
    /// For every other asset. With none, a batch may not name one.
    pub others: Option<AssetLimits>,
}

/// Each is about the asset's total over all accounts. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AssetLimits {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_in: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_out: Option<Amount>,
    /// A batch that adds nothing passes it, so that withdrawals go on while too much is owed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_owed: Option<Amount>,
    /// The total must move by exactly the batch's stated flow.
    pub balanced: bool,
}

impl BatchLimits {
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.others.is_none()
    }

    /// `None` if a batch may not name it.
    pub fn of(&self, asset: &Asset) -> Option<&AssetLimits> {
        self.listed.get(asset).or(self.others.as_ref())
    }

    /// Says how `next` differs, with a line for each limit. It goes by what holds for an asset, so
    /// one that leaves the list is told with the limits that it then falls under.
    pub fn changes_to(&self, next: &Self) -> Vec<String> {
        let in_force = |limits: &Self, asset: Option<&Asset>| {
            let own = asset.map_or(limits.others.as_ref(), |asset| limits.of(asset));
            own.copied().or(limits.is_empty().then(AssetLimits::default))
        };
        let assets = BTreeSet::from_iter(self.listed.keys().chain(next.listed.keys()));
        let mut lines = Vec::new();
        for asset in assets.into_iter().map(Some).chain([None]) {
            let name = asset.map_or("every other asset", Asset::as_str);
            match (in_force(self, asset), in_force(next, asset)) {
                (None, None) => {}
                (Some(_), None) => lines.push(format!("rejects batches in {name}")),
                (None, Some(new)) => {
                    let cells = new.cells().map(|(limit, value)| format!("{limit} {value}"));
                    lines.push(format!("allows batches in {name}, with {}", cells.join(", ")));
                }
                (Some(old), Some(new)) => {
                    let cells = old.cells().into_iter().zip(new.cells());
                    for ((limit, old), (_, new)) in cells.filter(|(old, new)| old != new) {
                        lines.push(format!("changes {limit} of {name} from {old} to {new}"));
                    }
                }
            }
        }
        lines
    }

    /// Whether `next` may let a batch pass that these would reject.
    pub fn is_loosened_by(&self, next: &Self) -> bool {
        let is_looser = |old: Option<&AssetLimits>, new: Option<&AssetLimits>| {
            new.is_some_and(|new| old.is_none_or(|old| old.is_loosened_by(new)))
        };
        let mut assets = self.listed.keys().chain(next.listed.keys());
        !self.is_empty()
            && (next.is_empty()
                || is_looser(self.others.as_ref(), next.others.as_ref())
                || assets.any(|asset| is_looser(self.of(asset), next.of(asset))))
    }
}

impl AssetLimits {
    /// The first of [`Self::breaches`].
    pub fn check(&self, asset: Asset, before: Total, after: Total, flow: Flow) -> Option<Reason> {
        self.breaches(asset, before, after, flow).next()
    }

    /// Holds a batch that takes the total from `before` to `after` against them. The order is part of
    /// sealed results.
    pub fn breaches(
        &self,
        asset: Asset,
        before: Total,
        after: Total,
        flow: Flow,
    ) -> impl Iterator<Item = Reason> + use<> {
        let sign = if after < before { Sign::Minus } else { Sign::Plus };
        let size = after.max(before).minus(after.min(before));
        let passed = |most: Option<Amount>, by: Total| most.filter(|&most| by > most.into());
        let is_unbalanced = self.balanced && (sign, size) != (flow.sign(), flow.amount().into());
        let shown = if size.high == 0 { Amount(size.low) } else { Amount::MAX };
        let unbalanced = is_unbalanced.then(|| Reason::Unbalanced {
            asset,
            change: Flow::new(sign, shown),
            flow,
        });
        let moved = if sign == Sign::Minus {
            passed(self.most_out, size).map(|most| Reason::TooMuchOut { asset, amount: size, most })
        } else {
            passed(self.most_in, size).map(|most| Reason::TooMuchIn { asset, amount: size, most })
        };
        let most_owed = passed(self.most_owed, after).filter(|_| after > before);
        let owed = most_owed.map(|most| Reason::TooMuchOwed { asset, amount: after, most });
        [unbalanced, moved, owed].into_iter().flatten()
    }

    fn cells(&self) -> [(&'static str, String); 4] {
        let amount = |most: Option<Amount>| most.map_or("unlimited".into(), |it| it.to_string());
        [
            ("most_in", amount(self.most_in)),
            ("most_out", amount(self.most_out)),
            ("most_owed", amount(self.most_owed)),
            ("balanced", if self.balanced { "yes" } else { "no" }.into()),
        ]
    }

    fn is_loosened_by(&self, next: &Self) -> bool {
        let is_raised = |old: Option<Amount>, new: Option<Amount>| {
            old.is_some() && (new.is_none() || new > old)
        };
        is_raised(self.most_in, next.most_in)
            || is_raised(self.most_out, next.most_out)
            || is_raised(self.most_owed, next.most_owed)
            || (self.balanced && !next.balanced)
    }
}

/// What an approval calls a batch's rows, in whatever order and however they are cut. It needs no
/// secret, so the approver can work it out. Logs depend on it, so it never changes.
pub fn approval_digest(kind: Kind, mut rows: Vec<Row<'_>>) -> Digest {
    rows.sort_unstable_by_key(|row| (row.account, row.asset, row.sign, row.amount));
    let mut digest = Sha256::new().chain_update(b"rootbook approval");
    // No rows are the same in either kind.
    digest.update([if rows.is_empty() { 0 } else { kind as u8 }]);
    for Row { account, asset, sign, amount } in rows {
        digest.update([account.len() as u8]);
        digest.update(account);
        digest.update(asset.padded());
        digest.update([u8::from(sign == Sign::Minus)]);
        digest.update(amount.to_be_bytes());
    }
    Digest(digest.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn btc() -> Asset {
        "BTC".parse().unwrap()
    }

    #[test]
    fn each_limit_is_exact_to_the_unit() {
        let most = |units| Some(Amount(units));
        let limits = AssetLimits {
            most_in: most(5),
            most_out: most(3),
            most_owed: most(20),
            balanced: false,
        };
        for before in 0..30u128 {
            for after in 0..30u128 {
                let check = |limits: AssetLimits, flow: i128| {
                    let sign = if flow < 0 { Sign::Minus } else { Sign::Plus };
                    let flow = Flow::new(sign, Amount(flow.unsigned_abs()));
                    limits.check(btc(), Amount(before).into(), Amount(after).into(), flow).is_none()
                };
                let change = after as i128 - before as i128;
                let fits = (-3..=5).contains(&change) && (after <= 20 || change <= 0);
                assert_eq!(check(limits, 1), fits, "{before} to {after}");
                for flow in -2..=2 {
                    let balanced = AssetLimits { balanced: true, ..limits };
                    assert_eq!(check(balanced, flow), fits && flow == change);
                }
            }
        }
    }

    #[test]
    fn a_change_past_128_bits_matches_no_flow() {
        let limits = AssetLimits { balanced: true, ..AssetLimits::default() };
        for low in [0, u128::MAX] {
            let flow = Flow::new(Sign::Plus, Amount(low));
            assert!(limits.check(btc(), Total::default(), Total { high: 1, low }, flow).is_some());
        }
    }

    #[test]
    fn only_a_change_that_lets_more_pass_loosens() {
        let own = |most| AssetLimits { most_in: Some(Amount(most)), ..AssetLimits::default() };
        let limits = |listed: Option<u128>, others: Option<u128>| BatchLimits {
            listed: listed.map(|most| (btc(), own(most))).into_iter().collect(),
            others: others.map(own),
        };
        let none = BatchLimits::default();
        for (tight, loose) in [
            (limits(Some(1), None), none),
            (limits(Some(1), None), limits(Some(2), None)),
            (limits(Some(1), None), limits(Some(1), Some(0))),
            (limits(Some(1), Some(2)), limits(None, Some(2))),
        ] {
            assert!(tight.is_loosened_by(&loose), "{tight:?}");
            assert!(!loose.is_loosened_by(&tight) && !tight.is_loosened_by(&tight), "{tight:?}");
        }
    }
}
