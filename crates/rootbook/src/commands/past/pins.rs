//! `pins`, `pin` and `unpin`: which batches stay provable after they leave the latest roots.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::future::{join, join_all};
use indicatif::DecimalBytes;
use jiff::{Span, Timestamp};
use rootbook_history::{Catalog, Listed, Order};
use rootbook_host::{Clock, SystemClock};
use rootbook_protocol::{Root, Slicing};
use rootbook_wire::{Peer, Role, Roster};
use serde::Serialize;
use serde_json::json;
use tokio::time::sleep;

use super::{Asker, AskerFlags, BatchFlags, calendar, describe};
use crate::commands::ClusterFlag;
use crate::output::{Output, counted, harmless, note, time};

const POLL: Duration = Duration::from_millis(200);
/// How long a pin may stay stuck, or short of cosignatures, before `pin` stops waiting.
const PATIENCE: Duration = Duration::from_secs(8);

/// One pinned batch, over all the proof servers that answer.
#[derive(Serialize)]
struct Row {
    batch: u64,
    id: u64,
    time_ms: u64,
    root: Root,
    until_ms: u64,
    /// How many servers have the slice that fewest have.
    copies: usize,
    cosigners: usize,
    is_cosigned: bool,
    bytes: u64,
    trouble: Option<String>,
}

struct Survey {
    catalogs: Vec<(Peer, Catalog)>,
    silent: Vec<String>,
    /// Of the ledger nodes that answer, which keep bases and a copy of the orders.
    ledgers: Vec<(Peer, Catalog)>,
}

impl Survey {
    async fn take(asker: &Asker) -> Result<Self> {
        let (mut catalogs, mut silent, mut cause) = (Vec::new(), Vec::new(), String::new());
        let ask = |role| Catalog::of_each(&asker.transport, role);
        let (provers, ledgers) = join(ask(Role::Prover), ask(Role::Ledger)).await;
        for (server, answer) in provers {
            match answer {
                Ok(catalog) => catalogs.push((server, catalog)),
                Err(error) => {
                    cause = format!(": {}: {}", server.name(), harmless(&error.to_string()));
                    silent.push(server.name().to_owned());
                }
            }
        }
        ensure!(!catalogs.is_empty(), "no proof server answers{cause}");
        let heard = |(node, answer): (_, Result<_, _>)| Some((node, answer.ok()?));
        Ok(Self { catalogs, silent, ledgers: ledgers.into_iter().filter_map(heard).collect() })
    }

    /// The batches of which every slice is on some node's disk, oldest first.
    fn bases(&self, slicing: Slicing) -> BTreeSet<u64> {
        let pins = || self.catalogs.iter().chain(&self.ledgers).flat_map(|(_, it)| &it.pins);
        let has = |batch, slice| pins().any(|pin| pin.batch == batch && pin.holds(slice));
        let is_whole = |&batch: &u64| slicing.all().slices().all(|slice| has(batch, slice));
        pins().map(|pin| pin.batch).filter(is_whole).collect()
    }

    fn rows(&self, slicing: Slicing) -> Vec<Row> {
        let mut by_batch = BTreeMap::<_, Vec<(&str, &Listed)>>::new();
        for (server, catalog) in &self.catalogs {
            for pin in &catalog.pins {
                by_batch.entry(pin.batch).or_default().push((server.name(), pin));
            }
        }
        let row = |held: Vec<(&str, &Listed)>| {
            let (pins, &Listed { batch, id, time_ms, root, .. }) =
                (held.iter().map(|it| it.1), held[0].1);
            let copies = |slice| pins.clone().filter(|pin| pin.holds(slice)).count();
            let trouble =
                |(name, pin): &(&str, &Listed)| Some(format!("{name}: {}", pin.trouble.as_ref()?));
            Row {
                batch,
                id,
                time_ms,
                root,
                until_ms: pins.clone().map(|pin| pin.until_ms).max().unwrap_or(0),
                copies: slicing.all().slices().map(copies).min().unwrap_or(0),
                cosigners: pins.clone().map(|pin| pin.cosigners).max().unwrap_or(0),
                is_cosigned: pins.clone().any(|pin| pin.is_cosigned),
                bytes: pins.clone().map(|pin| pin.bytes).sum(),
                trouble: held.iter().find_map(trouble),
            }
        };
        by_batch.into_values().map(row).collect()
    }

    /// Whether every slice has a proof server that answers.
    fn covers(&self, roster: &Roster, slicing: Slicing) -> bool {
        let members = self.catalogs.iter().filter_map(|(server, _)| roster.named(server.name()));
        slicing.gap(members.map(|member| member.slices())).is_none()
    }

    fn order_for(&self, batch: u64) -> Option<Order> {
        let orders =
            self.catalogs.iter().chain(&self.ledgers).flat_map(|(_, catalog)| &catalog.orders);
        orders.filter(|order| order.batch == batch).max().copied()
    }

    /// One server is enough, since the others copy it. The ledger nodes keep it in case that one is lost.
    async fn order(&self, batch: u64, until_ms: u64) -> Result<()> {
        // The clock outranks an earlier order that only a silent server knows.
        let next = self.order_for(batch).map_or(0, |order| order.revision.saturating_add(1));
        let order = Order { batch, revision: next.max(SystemClock.unix_ms()), until_ms };
        let answers = join_all(self.catalogs.iter().map(|(server, _)| order.give(server))).await;
        match answers.into_iter().reduce(Result::or) {
            Some(Err(error)) => bail!("no proof server took the order: {error}"),
            _ => drop(join_all(self.ledgers.iter().map(|(node, _)| order.give(node))).await),
        }
        Ok(())
    }
}

fn until(until_ms: u64) -> String {
    if until_ms >= Order::FOR_EVER { "unpinned".into() } else { time(until_ms) }
}

#[derive(Args)]
pub struct Pins {
    #[command(flatten)]
    asker: AskerFlags,
}

impl Pins {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let asker = self.asker.open()?;
        let (survey, newest) = (Survey::take(&asker).await?, asker.past.furthest_held().await?);
        let rows = survey.rows(newest.slicing);
        // Deltas go oldest first, so the search stops at the first pin that has lost its own.
        let mut archived_from = None;
        for base in survey.bases(newest.slicing).into_iter().rev() {
            if !asker.past.replays_from(base).await? {
                break;
            }
            archived_from = Some(base);
        }

        let mut text = format!(
            "{:>10}  {:20}  {:20}  copies  cosigners  {:>9}\n",
            "batch", "closed", "kept until", "on disk"
        );
        for row in &rows {
            let Row { batch, copies, cosigners, .. } = row;
            let (closed, kept) = (time(row.time_ms), until(row.until_ms));
            let remark = match &row.trouble {
                Some(trouble) => format!("  {}", harmless(trouble)),
                None if *copies == 0 => "  being written".into(),
                None if !row.is_cosigned => "  too few cosignatures for a receipt".into(),
                None => String::new(),
            };
            let size = DecimalBytes(row.bytes).to_string();
            text += &format!(
                "{batch:>10}  {closed:20}  {kept:20}  {copies:>6}  {cosigners:>9}  {size:>9}{remark}\n"
            );
        }
        text += &match archived_from {
            Some(first) => format!("Every batch from {first} to {} can be rebuilt.", newest.batch),
            None => {
                "The archive reaches no pin: only pinned and recent batches can be rebuilt.".into()
            }
        };
        for (node, catalog) in &survey.ledgers {
            for Listed { batch, trouble, .. } in &catalog.pins {
                if let Some(trouble) = trouble.as_deref().map(harmless) {
                    text += &format!("\n{} cannot pin batch {batch}: {trouble}", node.name());
                }
            }
        }
        if !survey.silent.is_empty() {
            text += &format!("\nNo answer from {}.", survey.silent.join(", "));
        }
        let fields = json!({
            "pins": rows,
            "archived_from": archived_from,
            "newest": newest.batch,
            "silent": survey.silent,
        });
        output.print(fields, text)
    }
}

#[derive(Args)]
pub struct Pin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    batch: BatchFlags,
    /// For how long from now, such as 90days or 7years. It never shortens a pin [default: until it is unpinned]
    #[arg(long, value_name = "PERIOD", value_parser = calendar::parse_period)]
    keep: Option<Span>,
}

impl Pin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let asker = Asker::exchange(self.cluster.open()?)?;
        let header = self.batch.find(&asker.past).await?;
        // So that no order stands for a batch that is gone.
        asker.past.rebuild(header.batch).await?;
        let end = self.keep.and_then(|period| calendar::end_of(period, Timestamp::now()));
        let until_ms = end.map_or(Order::FOR_EVER, |end| end.as_millisecond() as u64);
        let survey = Survey::take(&asker).await?;
        let standing_ms = survey.order_for(header.batch).map_or(0, |order| order.until_ms);
        survey.order(header.batch, until_ms.max(standing_ms)).await?;

        let mut last_hope = Instant::now();
        let row = loop {
            let survey = Survey::take(&asker).await?;
            let row = survey.rows(header.slicing).into_iter().find(|row| row.batch == header.batch);
            let obstacle = match row {
                Some(row) if row.copies > 0 && row.is_cosigned => break row,
                Some(row) if row.copies > 0 => {
                    format!(
                        "its entries are kept, but {} cosigners are too few for a receipt",
                        row.cosigners
                    )
                }
                Some(Row { trouble: Some(trouble), .. }) => harmless(&trouble),
                Some(row) if survey.covers(&asker.transport.roster(), header.slicing) => {
                    last_hope = Instant::now();
                    format!("{} of it is written", DecimalBytes(row.bytes))
                }
                Some(_) => "no proof server answers for some key range".into(),
                None => "no proof server has found it".into(),
            };
            ensure!(
                last_hope.elapsed() < PATIENCE,
                "batch {} is not provable yet: {obstacle}. The order stands until `rootbook unpin`",
                header.batch
            );
            sleep(POLL).await;
        };
        let text = format!(
            "Pinned until {}, with {} so far.\n{}",
            until(row.until_ms),
            counted(row.copies as u64, "whole copy", "whole copies"),
            describe(&header)
        );
        output.print(row, text)
    }
}

#[derive(Args)]
pub struct Unpin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[arg(long, value_name = "N")]
    batch: u64,
}

impl Unpin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (asker, batch) = (Asker::exchange(self.cluster.open()?)?, self.batch);
        let survey = Survey::take(&asker).await?;
        ensure!(
            survey.order_for(batch).is_some() || !survey.silent.is_empty(),
            "nobody ordered batch {batch} pinned. A scheduled pin goes when its time is up"
        );
        survey.order(batch, 0).await?;
        if !survey.silent.is_empty() {
            note(format_args!("{} will hear of it from the others", survey.silent.join(", ")));
        }
        let text =
            format!("Batch {batch} is unpinned. Its files go, unless the schedule keeps it.");
        output.print(json!({ "batch": batch }), text)
    }
}
