//! A batch's deposits less its withdrawals, from a file or from within a message.

use rootbook_submit::Flows;
use serde::Deserialize;
use serde::de::{MapAccess, SeqAccess, Visitor};

use crate::read::{AssetTable, Notation};
use crate::{Cause, Error, Input};

/// From `asset,flow`. An asset that comes twice has the sum.
pub fn read_flows(input: Input) -> Result<Flows, Error> {
    let AssetTable { rows, notation, .. } = AssetTable::read(input, &["asset", "flow"])?;
    let mut flows = Flows::default();
    for (line, [asset, flow]) in rows {
        add(&mut flows, &asset, &flow, notation).map_err(|cause| cause.at(line))?;
    }
    Ok(flows)
}

/// From `{"BTC": "1.5"}`, or `[{"asset": "BTC", "flow": "1.5"}]`.
pub fn read_json_flows(text: &str) -> Result<Flows, Cause> {
    let mut json = serde_json::Deserializer::from_str(text);
    let pairs = serde::Deserializer::deserialize_any(&mut json, Pairs);
    let mut flows = Flows::default();
    for (asset, flow) in pairs.map_err(|_| Cause::NotFlows)? {
        add(&mut flows, &asset, flow.trim(), Notation::Fixed)?;
    }
    Ok(flows)
}

fn add(flows: &mut Flows, asset: &str, flow: &str, notation: Notation) -> Result<(), Cause> {
    if flow.is_empty() {
        return Err(Cause::MissingValue("flow"));
    }
    let asset = asset.trim().parse().map_err(|_| Cause::Asset)?;
    flows.add(asset, notation.signed(flow)?).map_err(Cause::Flows)
}

/// A map would keep only the last value of a key that comes twice.
struct Pairs;

#[derive(Deserialize)]
struct Listed {
    asset: String,
    flow: String,
}

impl<'de> Visitor<'de> for Pairs {
    type Value = Vec<(String, String)>;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("flows")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let listed = std::iter::from_fn(|| list.next_element::<Listed>().transpose());
        listed.map(|it| it.map(|it| (it.asset, it.flow))).collect()
    }
}
