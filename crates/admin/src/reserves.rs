//! A file of reserves: what the exchange holds of each asset, and how far one batch may move its total.
//!
//! ```text
//! asset,reserves,jump
//! BTC,21000.5,5%
//! USDT,900000000,
//! ```

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use rootbook_protocol::{Amount, Asset, Owed, Total};
use serde::Serialize;

const COLUMNS: [&str; 3] = ["asset", "reserves", "jump"];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reserves(pub BTreeMap<Asset, Limits>);

/// What is left empty is not watched.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limits {
    pub reserves: Option<Total>,
    /// A share of the total before, so 0.05 for 5%.
    pub jump: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Alert {
    OverReserves { asset: Asset, total: Total, reserves: Total },
    Jump { asset: Asset, total: Total, before: Total },
}

impl fmt::Display for Alert {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OverReserves { asset, total, reserves } => {
                write!(out, "{total} {asset} is owed, and the reserves are {reserves}")
            }
            Self::Jump { asset, total, before } => {
                write!(out, "the total of {asset} jumped from {before} to {total}")
            }
        }
    }
}

impl Reserves {
    /// Both lists are by name.
    pub fn alerts(&self, before: Option<&[Owed]>, now: &[Owed]) -> Vec<Alert> {
        let mut alerts = Vec::new();
        for (&asset, limits) in &self.0 {
            let total_in = |totals: &[Owed]| {
                let place = totals.binary_search_by(|it| it.asset.as_bytes().cmp(asset.as_bytes()));
                place.map_or(Total::default(), |place| totals[place].total)
            };
            let total = total_in(now);
            if let Some(reserves) = limits.reserves.filter(|&reserves| total > reserves) {
                alerts.push(Alert::OverReserves { asset, total, reserves });
            }
            if let Some((before, most)) = before.map(total_in).zip(limits.jump)
                && total.jump_from(before) > most
            {
                alerts.push(Alert::Jump { asset, total, before });
            }
        }
        alerts
    }
}

impl FromStr for Reserves {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let separator = text.chars().find(|char| ",;\t".contains(*char)).unwrap_or(',');
        // No sound field holds a separator or a quote.
        let lines = text.split(['\n', '\r']).map(|line| {
            Vec::from_iter(line.split(separator).map(|field| field.trim().trim_matches('"')))
        });
        let mut rows = (1..).zip(lines).filter(|(_, fields)| !fields.concat().is_empty());
        let (line, header) = rows.next().context("it is empty")?;
        let places = places_in(&header).with_context(|| format!("line {line}"))?;
        let mut all = BTreeMap::new();
        for (line, fields) in rows {
            let mut add = || {
                let (found, named) = (fields.len(), header.len());
                ensure!(found == named, "it has {found} fields, and the header has {named}");
                let (asset, limits) = parse_row(places.map(|it| it.map_or("", |it| fields[it])))?;
                ensure!(all.insert(asset, limits).is_none(), "{asset} is listed twice");
                Ok(())
            };
            add().with_context(|| format!("line {line}"))?;
        }
        ensure!(!all.is_empty(), "it lists no asset");
        Ok(Self(all))
    }
}

/// Any other column is refused, since a misspelt one would quietly watch nothing.
fn places_in(header: &[&str]) -> Result<[Option<usize>; 3]> {
    let places = COLUMNS.map(|name| header.iter().position(|it| it.eq_ignore_ascii_case(name)));
    let is_known = places.iter().flatten().count() == header.len();
    if !is_known || places[0].is_none() || header.len() < 2 {
        bail!("the header must name `asset`, with `reserves`, `jump` or both, and nothing else");
    }
    Ok(places)
}

fn parse_row([asset, reserves, jump]: [&str; 3]) -> Result<(Asset, Limits)> {
    let total = |text: &str| text.parse::<Amount>().map(Total::from);
    let share = |text: &str| {
        let percent = total(text.strip_suffix('%')?.trim_end()).ok()?;
        Some(percent.rounded() / 100.0)
    };
    let reserves = (!reserves.is_empty()).then(|| total(reserves).context("`reserves`"));
    let jump = (!jump.is_empty()).then(|| share(jump).context("`jump` is a share such as 5%"));
    let limits = Limits { reserves: reserves.transpose()?, jump: jump.transpose()? };
    Ok((Asset::from_input(asset.as_bytes()).context("`asset`")?, limits))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "asset,reserves,jump\nBTC,100,10%\nETH,5.5,\n";

    #[test]
    fn a_file_from_a_spreadsheet_reads_as_the_clean_one() {
        for saved in [
            "\u{feff}Asset;Jump;Reserves\r\n\"btc\";10.00 %;100.0\r\n;;\r\nETH;;5.50",
            "asset\treserves\tjump\rBTC\t100\t10%\rETH\t5.5\t\r\r",
        ] {
            assert_eq!(saved.parse::<Reserves>().unwrap(), CLEAN.parse().unwrap());
        }
    }

    #[test]
    fn a_fault_is_named_with_its_line() {
        for (text, message) in [
            ("", "it is empty"),
            ("asset,reserves\n", "it lists no asset"),
            ("asset,reserves,jumps\nBTC,1,5%", "line 1: the header"),
            ("BTC,100", "line 1: the header"),
            ("asset,reserves\n\nBTC,\"1,000\"", "line 3: it has 3 fields"),
            ("asset;reserves\nBTC;1,5", "line 2: `reserves`"),
            ("asset,reserves\nBTC,1E+9", "line 2: `reserves`"),
            ("asset,jump\nBTC,0.05", "line 2: `jump` is a share"),
            ("asset,reserves\nBTC,1\nbtc,2", "line 3: BTC is listed twice"),
        ] {
            let error = format!("{:#}", text.parse::<Reserves>().unwrap_err());
            assert!(error.starts_with(message), "{error}");
        }
    }

    #[test]
    fn only_a_total_beyond_a_limit_gives_an_alert() {
        let reserves: Reserves = CLEAN.parse().unwrap();
        let owed = |total: &str| {
            let owed = Owed { asset: "BTC".parse().unwrap(), total: total.parse().unwrap() };
            Vec::from_iter((total != "0").then_some(owed))
        };
        let alerts = |before, now| {
            Vec::from_iter(
                reserves.alerts(Some(&owed(before)), &owed(now)).iter().map(Alert::to_string),
            )
        };
        assert!(alerts("95", "100").is_empty() && alerts("100", "90").is_empty());
        let over = "100.000000000000000001";
        assert_eq!(alerts("100", over), [format!("{over} BTC is owed, and the reserves are 100")]);
        for (before, now) in [("50", "55.1"), ("50", "0"), ("0", "1")] {
            assert_eq!(
                alerts(before, now),
                [format!("the total of BTC jumped from {before} to {now}")]
            );
        }
        assert_eq!(reserves.alerts(None, &owed("50")), []);
    }
}
