//! `exchange/sites.toml`, which says where each machine is.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rootbook_rpc::{Member, Role, Roster};
use serde::{Deserialize, Serialize};

use crate::addresses::{check_host, parse_address};
use crate::cluster::EXCHANGE;
use crate::files::{self, Readers};
use crate::{Cluster, fields};

const SITES: &str = "sites.toml";
const PREFACE: &str = "# The site of each machine or auditor. `rootbook sites` changes it.\n";
const MOST_NAME_BYTES: usize = 63;

/// A site's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Site(String);

impl FromStr for Site {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        ensure!(
            (1..=MOST_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed),
            "the site {name:?} must be 1 to {MOST_NAME_BYTES} of a-z, 0-9 and hyphens"
        );
        Ok(Self(name.to_owned()))
    }
}

impl TryFrom<String> for Site {
    type Error = anyhow::Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// By host. An auditor has no address, so it goes by its own name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sites(BTreeMap<String, Site>);

impl Sites {
    /// Each entry is `HOST@SITE`.
    pub fn parse<'a>(entries: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let mut sites = Self::default();
        for entry in entries {
            let parts = entry.split_once('@');
            let (host, site) = parts.with_context(|| format!("{entry:?} is not HOST@SITE"))?;
            check_host(host)?;
            sites.add(host, site.parse()?)?;
        }
        Ok(sites)
    }

    fn add(&mut self, host: &str, site: Site) -> Result<()> {
        let known = self.0.entry(host.to_owned()).or_insert_with(|| site.clone());
        ensure!(*known == site, "{host} is in site {known}, so it cannot be in {site} too");
        Ok(())
    }

    pub fn of(&self, node: &Member) -> Option<&Site> {
        self.0.get(place_of(node)?)
    }

    /// Those that have a node.
    pub fn in_use(&self, roster: &Roster) -> BTreeSet<&Site> {
        roster.members().iter().filter_map(|node| self.of(node)).collect()
    }

    /// The nodes that may go with `site`. A server with no site may be in any, but an auditor with
    /// none is taken to be outside.
    pub fn at_stake<'a>(&self, site: &Site, roster: &'a Roster) -> Vec<&'a Member> {
        let may_go = |node: &&Member| self.of(node).map_or(node.address.is_some(), |it| it == site);
        roster.members().iter().filter(may_go).collect()
    }

    pub fn require_all_placed(&self, roster: &Roster) -> Result<()> {
        let hosts = BTreeSet::from_iter(roster.members().iter().filter_map(host_of));
        let unplaced = Vec::from_iter(hosts.into_iter().filter(|host| !self.0.contains_key(*host)));
        ensure!(
            unplaced.is_empty(),
            "no site is known for {}: run `rootbook sites HOST@SITE`",
            unplaced.join(", ")
        );
        Ok(())
    }
}

fn host_of(server: &Member) -> Option<&str> {
    Some(parse_address(server.address.as_ref()?).ok()?.0)
}

fn place_of(node: &Member) -> Option<&str> {
    if node.role.is_auditor() { Some(&node.name) } else { host_of(node) }
}

impl Cluster {
    pub fn sites(&self) -> Result<Sites> {
        let exchange = self.folder(EXCHANGE);
        match exchange.has(SITES)? {
            true => files::parse(&exchange.file(SITES), fields::from_toml),
            false => Ok(Sites::default()),
        }
    }

    /// Other machines keep their sites. An auditor whose folder is here goes with its host.
    pub fn set_sites(&self, changes: &Sites) -> Result<()> {
        if changes.0.is_empty() {
            return Ok(());
        }
        let _alone = self.lock()?;
        let roster = self.roster()?;
        let mut sites = self.sites()?;
        for (auditor, host) in self.auditors_hosts(&roster) {
            sites.0.extend(changes.0.get(&host).map(|site| (auditor.to_owned(), site.clone())));
        }
        sites.0.extend(changes.0.clone());
        let text = PREFACE.to_owned() + &toml::to_string(&sites)?;
        self.folder(EXCHANGE).write(SITES, text, Readers::Anyone)
    }

    /// Fails on a host that no node is on, as after a slip of the pen.
    pub fn require_known(&self, changes: &Sites) -> Result<()> {
        let roster = self.roster()?;
        let auditors_hosts = self.auditors_hosts(&roster);
        let mut known = BTreeSet::from_iter(roster.members().iter().filter_map(place_of));
        known.extend(auditors_hosts.values().map(String::as_str));
        let Some(unknown) = changes.0.keys().find(|it| !known.contains(it.as_str())) else {
            return Ok(());
        };
        match roster.named(unknown).and_then(host_of) {
            Some(host) => bail!("a server has its machine's site: name {host}, not {unknown}"),
            None => bail!("{unknown} is neither a node's host nor an auditor"),
        }
    }

    /// Has `put` place a server at the address `at`, whose machine is in `site`.
    pub async fn in_site<T>(
        &self,
        site: Option<&Site>,
        at: &str,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(site) = site else { return put.await };
        let (host, _) = parse_address(at)?;
        self.sites()?.add(host, site.clone()).context("--site")?;
        let placed = put.await?;
        self.set_sites(&Sites([(host.to_owned(), site.clone())].into())).map(|()| placed)
    }

    fn auditors_hosts<'a>(&self, roster: &'a Roster) -> BTreeMap<&'a str, String> {
        let auditors = Role::AUDITORS.iter().flat_map(|&role| roster.with_role(role));
        auditors.filter_map(|it| Some((it.name.as_str(), self.host_of(&it.name).ok()?))).collect()
    }
}
