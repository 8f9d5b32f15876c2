//! What the loss of each site would stop.

use std::collections::BTreeSet;

use anyhow::Result;
use rootbook_rpc::{Member, Role};
use serde::Serialize;

use super::file::Site;
use crate::Cluster;
use crate::services::{Absence, Demands, Service, with_heads_for_workers};

#[derive(Clone, Debug, Serialize)]
pub struct SiteStatus {
    pub name: Site,
    pub nodes: Vec<String>,
    /// How many of them.
    pub ready: usize,
    /// What the ready nodes of the other sites could not give.
    pub needed_for: BTreeSet<Service>,
}

impl SiteStatus {
    /// Such as "roots or proofs". `None` if the cluster can do without the site.
    pub fn loss(&self) -> Option<String> {
        let services = Vec::from_iter(self.needed_for.iter().map(|service| service.name()));
        Some(match services.split_last()? {
            (only, []) => only.to_string(),
            (last, others) => format!("{} or {last}", others.join(", ")),
        })
    }
}

impl Cluster {
    /// Empty unless machines have been given sites.
    pub fn site_statuses(&self, is_ready: impl Fn(&str) -> bool) -> Result<Vec<SiteStatus>> {
        let roster = self.roster()?;
        let sites = self.sites()?;
        let demands = Demands::of(self, &roster, Absence::Brief)?;
        let status = |site: &Site| {
            let lost = with_heads_for_workers(&roster, &sites.at_stake(site, &roster));
            let is_left = |node: &&Member| !lost.contains(node) && is_ready(&node.name);
            let falls_short = |role: &Role| {
                let alike = roster.members().iter().filter(|it| it.role.kind() == role.kind());
                demands.require_enough(*role, &Vec::from_iter(alike.filter(is_left))).is_err()
            };
            let nodes = roster.members().iter().filter(|node| sites.of(node) == Some(site));
            let nodes = Vec::from_iter(nodes.map(|node| node.name.clone()));
            let roles = BTreeSet::from_iter(lost.iter().map(|node| node.role));
            SiteStatus {
                name: site.clone(),
                ready: nodes.iter().filter(|name| is_ready(name)).count(),
                nodes,
                needed_for: roles.into_iter().filter(falls_short).map(Service::of).collect(),
            }
        };
        Ok(sites.in_use(&roster).into_iter().map(status).collect())
    }

    /// A sentence for each way in which the layout would not outlive a site, with every node well.
    pub fn layout_warnings(&self) -> Vec<String> {
        self.weaknesses()
            .unwrap_or_else(|error| vec![format!("The layout cannot be judged, since {error:#}.")])
    }

    fn weaknesses(&self) -> Result<Vec<String>> {
        let roster = self.roster()?;
        let sites = self.sites()?;
        if sites.in_use(&roster).is_empty() {
            return Ok(Vec::new());
        }
        sites.require_all_placed(&roster)?;
        let warning = |site: SiteStatus| {
            Some(format!("Without site {} there would be no {}.", site.name, site.loss()?))
        };
        Ok(self.site_statuses(|_| true)?.into_iter().filter_map(warning).collect())
    }
}
