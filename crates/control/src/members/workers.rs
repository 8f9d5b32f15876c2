//! Splitting one ledger node over workers while the others carry on.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::addresses::{address, parse_address};
use rootbook_admin::identity::add_member;
use rootbook_client::status::status;
use rootbook_protocol::SliceRange;
use rootbook_rpc::{Member, NodeStatus, Part, Role, Roster, State};
use serde::Serialize;

use crate::Control;
use crate::folder::Folder;
use crate::founding::placement::Placement;

/// What [`Control::split`] changed.
#[derive(Debug, Serialize)]
pub struct Split {
    pub workers: Vec<NewWorker>,
    /// Workers that the node had, which are now shut out.
    pub replaced: Vec<String>,
    /// Whether it keeps workers that it is using, until [`Control::finish_split`].
    pub in_use: bool,
}

#[derive(Debug, Serialize)]
pub struct NewWorker {
    pub name: String,
    pub slices: SliceRange,
    pub folder: PathBuf,
}

impl Control {
    /// Gives the ledger node `head` a new worker at each address. They copy their slices while it
    /// goes on as it is, and it takes them up at its next start. So workers that it is using stay,
    /// until [`Self::finish_split`]. With no address they go, and it will hold its tree itself.
    pub async fn split(&self, head: &str, at: &[String]) -> Result<Split> {
        let _in_turn = self.lock_for_removal()?;
        let is_ledger = self.roster()?.named(head).is_some_and(|it| it.role == Role::Ledger);
        ensure!(is_ledger, "{head} is not a ledger node");
        if let Some(split) = self.resume_split(head, at).await? {
            return Ok(split);
        }
        let spare = self.can_stop(head).await?;
        spare.with_context(|| format!("the ledger cannot do without {head} now"))?;
        // A node that has yet to be restarted onto its new workers still looks ready.
        let nodes = status(&self.transport()?).await.nodes;
        for node in nodes.iter().filter(|node| node.role == Role::Worker) {
            let of = node.part.as_ref().and_then(|part| part.of.as_ref());
            if let Some(other) = of.filter(|of| *of != head && node.state != State::Ready) {
                bail!("{} is {}: finish with {other} first", node.name, node.state);
            }
        }

        let _alone = self.begin_checked_change()?;
        let old = self.roster()?;
        let sets = old.worker_sets(head);
        let in_use = sets.iter().find(|set| !at.is_empty() && are_ready(set, &nodes));
        let (replaced, mut members) = without_other_workers(&old, head, in_use);
        let placements = self.place_workers(head, at, &members)?;
        let workers = self.write_workers(placements, &mut members)?;
        self.publish(&old.with_members(members)?, &self.trust()?).await?;
        Ok(Split { workers, replaced, in_use: in_use.is_some() })
    }

    /// If an earlier run has listed workers at just these addresses, their folders are here and they
    /// are not in use yet, this only finishes handing the roster out.
    async fn resume_split(&self, head: &str, at: &[String]) -> Result<Option<Split>> {
        let (roster, here) = (self.roster()?, self.nodes()?);
        let mut sets = roster.worker_sets(head);
        let Some(newest) = sets.pop() else {
            return if at.is_empty() {
                self.resume_unsplit(head).await.map(Some)
            } else {
                Ok(None)
            };
        };
        let wanted =
            at.iter().map(|at| parse_address(at).ok().map(|(host, port)| address(host, port)));
        if !newest.iter().map(|worker| worker.address.clone()).eq(wanted) {
            return Ok(None);
        }
        let made = |worker: &&Member| {
            let (name, folder) = (worker.name.clone(), self.folder(&worker.name).path);
            here.contains(&name).then_some(NewWorker { name, slices: worker.slices()?, folder })
        };
        let Some(workers) = newest.iter().map(made).collect() else { return Ok(None) };
        let nodes = status(&self.transport()?).await.nodes;
        if are_ready(&newest, &nodes) {
            return Ok(None);
        }
        let _alone = self.begin_checked_change()?;
        self.publish(&self.roster()?, &self.trust()?).await?;
        Ok(Some(Split { workers, replaced: Vec::new(), in_use: !sets.is_empty() }))
    }

    /// The roster has no workers of `head`. If an earlier run took them off, this finishes handing it out.
    async fn resume_unsplit(&self, head: &str) -> Result<Split> {
        let mut replaced = Vec::new();
        for entry in fs::read_dir(self.path())? {
            let former =
                entry?.file_name().to_str().and_then(|name| self.member_by_its_folder(name));
            replaced.extend(former.filter(|it| it.head() == Some(head)).map(|it| it.name));
        }
        ensure!(!replaced.is_empty(), "{head} is not split");
        replaced.sort();
        let _alone = self.begin_checked_change()?;
        self.publish(&self.roster()?, &self.trust()?).await?;
        Ok(Split { workers: Vec::new(), replaced, in_use: false })
    }

    /// Shuts out the old workers of `head` once it works with its new ones, and names them.
    pub async fn finish_split(&self, head: &str) -> Result<Vec<String>> {
        let nodes = status(&self.transport()?).await.nodes;
        let _alone = self.begin_checked_change()?;
        let old = self.roster()?;
        let newest = old.worker_sets(head).pop();
        let newest = newest.with_context(|| format!("{head} has no workers"))?;
        ensure!(
            are_ready(&newest, &nodes),
            "{head} is not yet working with its new workers: start them, restart it, and wait"
        );
        let (replaced, members) = without_other_workers(&old, head, Some(&newest));
        self.publish(&old.with_members(members)?, &self.trust()?).await.map(|()| replaced)
    }

    /// Writes their folders, and adds them to `members`.
    pub(crate) fn write_workers(
        &self,
        placements: Vec<Placement>,
        members: &mut Vec<Member>,
    ) -> Result<Vec<NewWorker>> {
        let (authority, mut workers) = (self.authority()?, Vec::new());
        for placement in placements {
            let (key, folder) = (self.platform().new_key(), self.folder(&placement.name).path);
            add_member(members, placement.member(&key));
            let draft = self.draft_of_member(&folder)?;
            placement.write_folder(
                &Folder::at(draft.path().to_owned()),
                &key,
                &authority,
                None,
                self.max_rows()?,
            )?;
            draft.finish()?;
            let slices = placement.part.expect("a worker has a range").slices;
            workers.push(NewWorker { name: placement.name, slices, folder });
        }
        Ok(workers)
    }

    /// Even ranges, under names that no member has had. `others` are the members that stay.
    pub(crate) fn place_workers(
        &self,
        head: &str,
        at: &[String],
        others: &[Member],
    ) -> Result<Vec<Placement>> {
        let (slicing, roster, here) = (self.slicing()?, self.roster()?, self.nodes()?);
        let ranges = slicing.ranges(at.len().max(1));
        let ranges =
            ranges.with_context(|| format!("there are only {} slices", slicing.count()))?;
        let places = at.iter().map(|at| parse_address(at)).collect::<Result<Vec<_>>>()?;
        let (mut placements, mut number) = (Vec::new(), 0);
        for (index, (&(host, port), slices)) in places.iter().zip(ranges).enumerate() {
            let wanted = address(host, port);
            ensure!(!places[..index].contains(&(host, port)), "{wanted} is given twice");
            if let Some(other) = others.iter().find(|it| it.address.as_ref() == Some(&wanted)) {
                bail!("{wanted} is the address of {}", other.name);
            }
            let name = loop {
                number += 1;
                let name = format!("{head}-worker-{number}");
                if self.is_name_free(&name, &roster)? {
                    break name;
                }
            };
            let is_neighbour = |it: &&Member| {
                here.contains(&it.name) && self.host_of(&it.name).is_ok_and(|other| other == host)
            };
            let sharing = places.iter().filter(|(other, _)| *other == host).count();
            let share = 1.0 / (sharing + others.iter().filter(is_neighbour).count()) as f64;
            placements.push(Placement {
                name,
                role: Role::Worker,
                host: host.to_owned(),
                port: Some(port),
                public_port: None,
                behind_proxy: false,
                part: Some(Part { slices, of: Some(head.to_owned()) }),
                share,
                memory_share: share,
            });
        }
        Ok(placements)
    }
}

/// A worker is ready only while its head works with it.
fn are_ready(workers: &[&Member], nodes: &[NodeStatus]) -> bool {
    let is_ready = |name| nodes.iter().any(|it| it.name == name && it.state == State::Ready);
    workers.iter().all(|worker| is_ready(&*worker.name))
}

/// The names of the workers of `head` that are not `kept`, and all other members.
fn without_other_workers(
    roster: &Roster,
    head: &str,
    kept: Option<&Vec<&Member>>,
) -> (Vec<String>, Vec<Member>) {
    let goes = |it: &Member| it.head() == Some(head) && !kept.is_some_and(|set| set.contains(&it));
    let (gone, left): (Vec<_>, _) = roster.members().iter().cloned().partition(goes);
    (gone.into_iter().map(|member| member.name).collect(), left)
}
