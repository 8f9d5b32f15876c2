//! Splitting one ledger node over workers while the others carry on.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_client::status::status;
use rootbook_protocol::SliceRange;
use rootbook_wire::{Member, Part, Role, State};
use serde::Serialize;

use crate::Cluster;
use crate::addresses::{address, parse_address};
use crate::files::Draft;
use crate::folder::Folder;
use crate::members::add_member;
use crate::seat::Seat;

/// What [`Cluster::split`] changed.
#[derive(Debug, Serialize)]
pub struct Split {
    pub workers: Vec<NewWorker>,
    /// The workers that the node had, which are now shut out.
    pub replaced: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct NewWorker {
    pub name: String,
    pub slices: SliceRange,
    pub folder: PathBuf,
}

impl Cluster {
    /// Gives the ledger node `head` a new worker at each address, in place of any that it has. With
    /// none, it holds its tree itself again. It takes them up at its next start, and gives no result
    /// until they have copied their slices, so this is refused unless the others can do without it.
    pub async fn split(&self, head: &str, at: &[String]) -> Result<Split> {
        let is_ledger = self.roster()?.named(head).is_some_and(|it| it.role == Role::Ledger);
        ensure!(is_ledger, "{head} is not a ledger node");
        let spare = self.can_stop(head).await?;
        spare.with_context(|| format!("the ledger cannot do without {head} now"))?;
        // A node that has yet to be restarted onto its new workers still looks ready.
        for node in status(&self.transport()?).await.nodes {
            let of = node.part.and_then(|part| part.of).filter(|_| node.role == Role::Worker);
            if let Some(other) = of.filter(|of| of != head && node.state != State::Ready) {
                bail!("{} is {}: finish with {other} first", node.name, node.state);
            }
        }

        let _alone = self.lock_if_up_to_date()?;
        let old = self.roster()?;
        let (replaced, mut members): (Vec<_>, Vec<_>) =
            old.members().iter().cloned().partition(|member| member.head() == Some(head));
        ensure!(at.len() + replaced.len() > 0, "{head} is not split");
        let seats = self.worker_seats(head, at, &members)?;
        let workers = self.write_workers(seats, &mut members)?;
        self.publish(&old.with_members(members)?, &self.trust()?)?;
        Ok(Split { workers, replaced: replaced.into_iter().map(|member| member.name).collect() })
    }

    /// Writes their folders, and adds them to `members`.
    pub(crate) fn write_workers(
        &self,
        seats: Vec<Seat>,
        members: &mut Vec<Member>,
    ) -> Result<Vec<NewWorker>> {
        let (authority, mut workers) = (self.authority()?, Vec::new());
        for seat in seats {
            let (key, folder) = (self.platform().new_key(), self.folder(&seat.name).0);
            add_member(members, seat.member(&key));
            let draft = Draft::of(&folder)?.private()?;
            seat.furnish(
                &Folder(draft.path().to_owned()),
                &key,
                &authority,
                None,
                self.max_rows()?,
            )?;
            draft.finish()?;
            let slices = seat.part.expect("a worker has a range").slices;
            workers.push(NewWorker { name: seat.name, slices, folder });
        }
        Ok(workers)
    }

    /// Even ranges, under names that no member or folder has had. `others` are the members that stay.
    pub(crate) fn worker_seats(
        &self,
        head: &str,
        at: &[String],
        others: &[Member],
    ) -> Result<Vec<Seat>> {
        let (slicing, roster, here) = (self.slicing()?, self.roster()?, self.nodes()?);
        let ranges = slicing.ranges(at.len().max(1));
        let ranges =
            ranges.with_context(|| format!("there are only {} slices", slicing.count()))?;
        let places = at.iter().map(|at| parse_address(at)).collect::<Result<Vec<_>>>()?;
        let (mut seats, mut number) = (Vec::new(), 0);
        for (index, (&(host, port), slices)) in places.iter().zip(ranges).enumerate() {
            let wanted = address(host, port);
            ensure!(!places[..index].contains(&(host, port)), "{wanted} is given twice");
            if let Some(other) = others.iter().find(|it| it.address.as_ref() == Some(&wanted)) {
                bail!("{wanted} is the address of {}", other.name);
            }
            let name = loop {
                number += 1;
                let name = format!("{head}-worker-{number}");
                if roster.named(&name).is_none() && !self.folder(&name).is_there()? {
                    break name;
                }
            };
            let is_neighbour = |it: &&Member| {
                here.contains(&it.name) && self.host_of(&it.name).is_ok_and(|other| other == host)
            };
            let sharing = places.iter().filter(|(other, _)| *other == host).count();
            let share = 1.0 / (sharing + others.iter().filter(is_neighbour).count()) as f64;
            seats.push(Seat {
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
        Ok(seats)
    }
}
