//! What a batch says has come into the exchange or left it, in each asset.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use rootbook_protocol::{Amount, Asset};
use serde::{Deserialize, Serialize};

use crate::Sign;

/// Deposits less withdrawals. As text it is an amount, perhaps after a minus sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Flow {
    /// Zero has a plus.
    sign: Sign,
    amount: Amount,
}

/// An asset that is left out has none. As text it is `BTC=1.5,ETH=-20`. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Flows(Arc<BTreeMap<Asset, Flow>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFlows {
    #[error("flows are written as BTC=1.5,ETH=-20")]
    Syntax,
    #[error("the flows of {0} add up to more than the largest amount")]
    TooLarge(Asset),
    #[error("a batch may state the flows of {} assets", Flows::MAX_ASSETS)]
    TooManyAssets,
}

impl Flow {
    pub const ZERO: Self = Self { sign: Sign::Plus, amount: Amount::ZERO };

    pub fn new(sign: Sign, amount: Amount) -> Self {
        Self { sign: if amount.is_zero() { Sign::Plus } else { sign }, amount }
    }

    pub fn sign(self) -> Sign {
        self.sign
    }

    pub fn amount(self) -> Amount {
        self.amount
    }

    fn plus(self, other: Self) -> Option<Self> {
        let sign = if self.amount >= other.amount { self.sign } else { other.sign };
        let units = match self.sign == other.sign {
            true => self.amount.0.checked_add(other.amount.0)?,
            false => self.amount.0.abs_diff(other.amount.0),
        };
        Some(Self::new(sign, Amount(units)))
    }
}

impl Flows {
    pub const MAX_ASSETS: usize = 16_384;
    /// No text is longer.
    pub const MAX_BYTES: usize = 1 << 20;

    /// Adds to the asset's flow so far. After an error nothing has changed.
    pub fn add(&mut self, asset: Asset, flow: Flow) -> Result<(), BadFlows> {
        let sum = self.of(asset).plus(flow).ok_or(BadFlows::TooLarge(asset))?;
        let flows = Arc::make_mut(&mut self.0);
        if sum == Flow::ZERO {
            flows.remove(&asset);
        } else if flows.len() < Self::MAX_ASSETS || flows.contains_key(&asset) {
            flows.insert(asset, sum);
        } else {
            return Err(BadFlows::TooManyAssets);
        }
        Ok(())
    }

    pub fn deposit(&mut self, asset: Asset, amount: Amount) -> Result<(), BadFlows> {
        self.add(asset, Flow::new(Sign::Plus, amount))
    }

    pub fn withdraw(&mut self, asset: Asset, amount: Amount) -> Result<(), BadFlows> {
        self.add(asset, Flow::new(Sign::Minus, amount))
    }

    pub fn of(&self, asset: Asset) -> Flow {
        self.0.get(&asset).copied().unwrap_or(Flow::ZERO)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// By name, with no zeros.
    pub fn iter(&self) -> impl Iterator<Item = (Asset, Flow)> {
        self.0.iter().map(|(asset, flow)| (*asset, *flow))
    }
}

impl fmt::Display for Flow {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{}", if self.sign == Sign::Minus { "-" } else { "" }, self.amount)
    }
}

impl FromStr for Flow {
    type Err = BadFlows;

    fn from_str(text: &str) -> Result<Self, BadFlows> {
        let (sign, size) =
            text.strip_prefix('-').map_or((Sign::Plus, text), |it| (Sign::Minus, it));
        Ok(Self::new(sign, size.parse().map_err(|_| BadFlows::Syntax)?))
    }
}

impl TryFrom<String> for Flow {
    type Error = BadFlows;

    fn try_from(text: String) -> Result<Self, BadFlows> {
        text.parse()
    }
}

impl From<Flow> for String {
    fn from(flow: Flow) -> Self {
        flow.to_string()
    }
}

impl fmt::Display for Flows {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pairs = self.iter().map(|(asset, flow)| format!("{asset}={flow}"));
        out.write_str(&Vec::from_iter(pairs).join(","))
    }
}

/// An asset that comes twice has the sum.
impl FromStr for Flows {
    type Err = BadFlows;

    fn from_str(text: &str) -> Result<Self, BadFlows> {
        let mut flows = Self::default();
        for pair in text.trim().split_terminator(',') {
            let (asset, flow) = pair.trim().split_once('=').ok_or(BadFlows::Syntax)?;
            flows.add(asset.parse().map_err(|_| BadFlows::Syntax)?, flow.parse()?)?;
        }
        Ok(flows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_add_up_and_have_one_text() {
        let flows: Flows = "eth=-20.50, BTC=1,X=2,BTC=-1.5,X=-2,Y=-0".parse().unwrap();
        assert_eq!(flows.to_string(), "BTC=-0.5,ETH=-20.5");
        assert_eq!("".parse(), Ok(Flows::default()));
        for text in ["BTC", "BTC=", "BTC=1,5", "B C=1", "BTC=--1", "BTC=1e3", ","] {
            assert_eq!(text.parse::<Flows>(), Err(BadFlows::Syntax), "{text}");
        }
        let twice = format!("A={0},A={0}", Amount::MAX).parse::<Flows>();
        assert_eq!(twice, Err(BadFlows::TooLarge("A".parse().unwrap())));
    }

    #[test]
    fn the_most_flows_fit_in_their_frame() {
        let mut flows = Flows::default();
        let mut add = |n: usize| flows.withdraw(format!("{n:020}").parse().unwrap(), Amount::MAX);
        (0..Flows::MAX_ASSETS).for_each(|n| add(n).unwrap());
        assert_eq!(add(Flows::MAX_ASSETS), Err(BadFlows::TooManyAssets));
        assert!(flows.to_string().len() <= Flows::MAX_BYTES);
    }
}
