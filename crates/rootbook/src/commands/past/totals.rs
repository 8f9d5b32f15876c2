//! `totals`: what is owed in each asset at a batch, and a statement of it that anyone can verify.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rootbook_admin::{Cluster, LiveTotals, OpenAuditor, SavedTotals};
use rootbook_client::trust_files::TrustFiles;
use rootbook_history::{Entry, PastError, Rebuild, Sink};
use rootbook_protocol::{AssetList, Endorsement, Header, Liabilities, OpenedSlice, Opening, Owed};
use rootbook_protocol::{BatchNumber, Secret, Strict, TotalsError, TotalsStatement};
use serde_json::json;
use tracing::Level;

use super::following::follow;
use super::owed::{fields, in_words};
use super::rebuild::each_slice;
use super::reserves::Watch;
use super::{AskerFlags, BatchFlags, Identity};
use crate::commands::earlier_trust::{mention_earlier_trust, suggest_earlier_trust};
use crate::input::{name_of, read_text};
use crate::listing::OutFile;
use crate::not_known::NOT_KNOWN;
use crate::output::{Output, counted, harmless, note, note_at};

/// A slice's total of one entry is that balance, and of two it tells each holder the other's.
const FEWEST_TO_HIDE_AMONG: u8 = 3;

#[derive(Args)]
pub struct Totals {
    #[command(flatten)]
    asker: AskerFlags,
    #[command(flatten)]
    batch: BatchFlags,
    /// Write a statement to publish, which `rootbook verify` checks. The exchange's opens each
    /// slice's totals. An auditor's shows only the sums, under its signature
    #[arg(long, value_name = "FILE", conflicts_with = "desk")]
    out: Option<PathBuf>,
    /// Write the exchange's statement, which can give away single balances and changes
    #[arg(long, requires = "out", conflicts_with = "auditor")]
    reveal_balances: bool,
    /// Add to another auditor's statement, and take the batch from it
    #[arg(long, value_name = "FILE", requires_all = ["out", "auditor"])]
    #[arg(conflicts_with_all = ["batch", "id", "at"])]
    join: Option<PathBuf>,
    /// The trust file under which the statement must hold, or a folder with trust.json and
    /// earlier-trust/ [default: the published ones]
    #[arg(long, value_name = "PATH", requires = "out")]
    trust: Option<PathBuf>,
    /// Keep running, and print each batch's totals as it is published, a line each
    #[arg(long, conflicts_with_all = ["batch", "id", "at", "out"])]
    follow: bool,
    /// Raise an alert when a total passes its limits in this CSV file of asset,reserves,jump.
    /// Without --follow, an alert exits 1
    #[arg(long, value_name = "FILE")]
    reserves: Option<PathBuf>,
}

impl Totals {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let watch = self.reserves.as_deref().map(Watch::open).transpose()?;
        if self.follow {
            let (batches, source) = self.live()?;
            return follow(batches, source, watch, output).await;
        }
        let (own, is_plain) = (&self.asker.own, self.batch.wants_newest() && self.out.is_none());
        let found = match own.open()? {
            Some(auditor) if own.offline && is_plain => saved(&auditor).await?,
            Some(_) if !own.offline => self.rebuild_and_sum().await.inspect_err(|error| {
                if let Some(PastError::Unavailable(_)) = error.downcast_ref() {
                    note("with --offline, the auditor answers from its own folder");
                }
            })?,
            _ => self.rebuild_and_sum().await?,
        };
        let Found { header, totals, text, newest_accepted } = found;
        let mut fields = fields(&header, &totals);
        let mut code = ExitCode::SUCCESS;
        if let Some(newest) = newest_accepted {
            fields["newest_accepted"] = json!(newest);
            code = ExitCode::from(NOT_KNOWN);
        }
        if let Some(mut watch) = watch {
            let needs_before = watch.limits_jumps() && header.batch > BatchNumber::GENESIS;
            let before = match needs_before {
                true => Some(self.totals_at(header.batch - 1).await),
                false => None,
            };
            let before = before.transpose().unwrap_or_else(|error| {
                let text =
                    format!("jumps were not checked, for want of the batch before: {error:#}");
                note_at(Level::WARN, text);
                code = ExitCode::from(NOT_KNOWN);
                None
            });
            let alerts = watch.raise_alerts(header.batch, before.as_deref(), &totals);
            fields["alerts"] = json!(alerts);
            if !alerts.is_empty() {
                code = ExitCode::FAILURE;
            }
        }
        output.print(fields, in_words(&text, &header, &totals)).map(|_| code)
    }

    async fn totals_at(&self, batch: BatchNumber) -> Result<Vec<Owed>> {
        let asker = self.asker.open().await?;
        let rebuild = asker.rebuild(&asker.past.header(batch).await?.header).await?;
        Ok(sum(&tally(&rebuild).await?, rebuild.assets()))
    }

    /// With words for who must be running.
    fn live(&self) -> Result<(LiveTotals, &'static str)> {
        if let Some(auditor) = self.asker.own.open()? {
            let roster = auditor.transport.roster();
            let range = roster.named(auditor.transport.name()).and_then(|own| own.slices());
            ensure!(range.is_none(), "only an open auditor of every slice has the totals");
            return Ok((LiveTotals::of_auditor(auditor.data), "the auditor is"));
        }
        ensure!(!self.asker.own.offline, "the exchange follows its proof servers: drop --offline");
        let transport = match self.asker.own.open_desk()? {
            Some(desk) => {
                tokio::spawn(desk.keep_current());
                desk.transport
            }
            None => {
                let cluster = Cluster::open(self.asker.cluster.as_deref().context("give -c DIR")?)?;
                let transport = cluster.transport()?;
                tokio::spawn(cluster.keep_current(transport.clone()));
                transport
            }
        };
        Ok((LiveTotals::of_proof_servers(&transport)?, "the proof servers are"))
    }

    async fn rebuild_and_sum(&self) -> Result<Found> {
        let asker = self.asker.open().await?;
        let joined = self.join.as_deref().map(read_statement).transpose()?;
        let header = match &joined {
            Some(joined) => asker.past.header(joined.batch).await?.header,
            None => self.batch.find(&asker.past).await?,
        };
        let rebuild = asker.rebuild(&header).await?;
        let Some(path) = &self.out else {
            let totals = sum(&tally(&rebuild).await?, rebuild.assets());
            let text = "The entries give the root that the ledger signed, and add up to:";
            return Ok(Found { header, totals, text: text.into(), newest_accepted: None });
        };

        ensure!(
            self.reveal_balances || matches!(asker.identity, Identity::Auditor { .. }),
            "the exchange's statement opens each slice's totals. Those can be single balances, and \
             any two statements can show what one account gained or lost. An open auditor can write \
             one that shows only the sums: `rootbook totals --auditor FOLDER --out FILE`. For a \
             reader who may see single balances, add --reveal-balances"
        );
        let files = self.asker.trust_files(self.trust.as_deref())?;
        let out = OutFile::start(path)?;
        // First, since a large rebuild would be in vain without them.
        let (links, attested) = asker.past.vouched(header.batch, &files).await?;
        let tallies = tally(&rebuild).await?;
        let mut statement = TotalsStatement::new(sum(&tallies, rebuild.assets()), links, attested);
        match &asker.identity {
            Identity::Exchange(cluster) => {
                note_exposed(&tallies, rebuild.assets());
                statement.opening = Some(open(&rebuild, tallies, &cluster.secret()?));
            }
            Identity::Desk(_) => bail!("a desk cannot vouch for totals"),
            Identity::Auditor { own, .. } => {
                let key = &own.key;
                statement.endorsements = joined.map_or(Vec::new(), |joined| joined.endorsements);
                statement.endorsements.retain(|earlier| earlier.auditor != key.public());
                statement.endorsements.push(Endorsement::new(&header, &statement.totals, key));
            }
        }
        let cosigned = &statement.header.header;
        let shortfall = |trust: &_| match statement.verify(trust) {
            Err(short @ TotalsError::TooFewEndorsers { .. }) => Ok(Some(short)),
            verdict => verdict.map(|_| None),
        };
        let verdict = files.judge(cosigned, |trust| statement.verify(trust).map(|_| None));
        let verdict = verdict.or_else(|_| files.judge(cosigned, shortfall));
        let outcome = match verdict
            .inspect_err(mention_other_trust)
            .context("the statement would not hold")?
        {
            None if self.reveal_balances => {
                "It verifies. Give it only to readers who may see single balances.".to_owned()
            }
            None => "It verifies, and can be published.".to_owned(),
            Some(short) => format!("Pass it to another open auditor to --join: {short}."),
        };
        let mut writer = BufWriter::new(out.writer()?);
        serde_json::to_writer_pretty(&mut writer, &statement)?;
        writeln!(writer).and_then(|()| writer.flush()).context("cannot write the statement")?;
        out.finish()?;
        let text = format!("Wrote {}. {outcome}", path.display());
        Ok(Found { header, totals: statement.totals, text, newest_accepted: None })
    }
}

/// A batch's totals, with words for what they rest on.
struct Found {
    header: Header,
    totals: Vec<Owed>,
    text: String,
    /// Set if a later batch was wanted, whose totals are not saved.
    newest_accepted: Option<BatchNumber>,
}

async fn saved(auditor: &OpenAuditor) -> Result<Found> {
    let SavedTotals { header, totals, newest_accepted } = auditor.saved_totals().await?;
    let newest_accepted = Some(newest_accepted).filter(|&newest| newest > header.batch);
    let text = match newest_accepted {
        Some(newest) => format!(
            "The auditor has accepted batch {newest}, but has not saved its totals. The last that it \
             saved are:"
        ),
        None => "The auditor's newest totals, which the ledger's signed header commits to:".into(),
    };
    Ok(Found { header, totals, text, newest_accepted })
}

/// One slice's totals, and for each asset how many entries make it, up to 255.
struct Tally {
    totals: rootbook_protocol::Totals,
    holders: Vec<u8>,
}

impl Sink for Tally {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        for (_, record) in entries {
            self.totals.add(record);
            let holders = &mut self.holders[usize::from(record.asset)];
            *holders = holders.saturating_add(1);
        }
        Ok(())
    }
}

async fn tally(rebuild: &Rebuild) -> Result<Vec<Tally>> {
    let (assets, mut tallies) = (rebuild.assets().count() as usize, Vec::new());
    let start = move |_| Tally { totals: Default::default(), holders: vec![0; assets] };
    let keep = |tally| {
        tallies.push(tally);
        Ok(())
    };
    each_slice(rebuild, start, keep).await?;
    Ok(tallies)
}

fn sum(tallies: &[Tally], assets: &AssetList) -> Vec<Owed> {
    let sums = Owed::sum(tallies.iter().map(|tally| &tally.totals), assets);
    sums.expect("a sink is given only known assets")
}

fn note_exposed(tallies: &[Tally], assets: &AssetList) {
    const NAMED: usize = 5;
    let is_exposed = |index: usize| {
        tallies.iter().any(|tally| (1..FEWEST_TO_HIDE_AMONG).contains(&tally.holders[index]))
    };
    let names = assets.names().into_iter().enumerate().filter(|(index, _)| is_exposed(*index));
    let exposed: Vec<_> = names.map(|(_, name)| name.to_string()).collect();
    if exposed.is_empty() {
        return;
    }
    let more = exposed.len().saturating_sub(NAMED);
    let more = if more > 0 { format!(" and {more} more") } else { String::new() };
    note(format_args!(
        "the statement gives away single balances of {}{more}, because some slice has fewer than \
         {FEWEST_TO_HIDE_AMONG} holders",
        exposed[..exposed.len().min(NAMED)].join(", "),
    ));
}

fn open(rebuild: &Rebuild, tallies: Vec<Tally>, secret: &Secret) -> Opening {
    let Header { ledger, batch, .. } = *rebuild.published().header();
    let open_slice = |(slice, tally): (usize, Tally)| OpenedSlice {
        blinder: secret.blinder(&ledger, batch, slice),
        totals: tally.totals,
    };
    Opening {
        published: rebuild.published().clone(),
        assets: (**rebuild.assets()).clone(),
        slices: tallies.into_iter().enumerate().map(open_slice).collect(),
    }
}

fn read_statement(path: &Path) -> Result<TotalsStatement> {
    let statement = parse_statement(&read_text(path)?, &name_of(path))?;
    ensure!(
        statement.opening.is_none(),
        "{} is the exchange's, and needs no endorsing",
        name_of(path)
    );
    Ok(statement)
}

fn parse_statement(text: &str, name: &str) -> Result<TotalsStatement> {
    let statement = serde_json::from_str(text).map(|Strict(statement)| statement);
    statement.with_context(|| format!("{name} is not a statement of totals"))
}

fn mention_other_trust(error: &TotalsError) {
    match error {
        TotalsError::Trust(error) => mention_earlier_trust(error),
        TotalsError::TooFewEndorsers { .. } => suggest_earlier_trust(),
        _ => {}
    }
}

/// What `verify` does with a statement, which it has read from the file `name`.
pub fn verify_statement(
    text: &str,
    name: &str,
    files: &TrustFiles,
    output: Output,
) -> Result<ExitCode> {
    let statement = parse_statement(text, name)?;
    let Liabilities { header, totals, cosigners, endorsers } = files
        .judge(&statement.header.header, |trust| statement.verify(trust))
        .inspect_err(mention_other_trust)
        .with_context(|| format!("{name} does not hold"))?;
    let ground = match &endorsers[..] {
        [] => "the header's own commitments".to_owned(),
        names => format!("the word of {}", harmless(&names.join(", "))),
    };
    let text = format!(
        "{}\n  cosigned  by {}\n  rests on  {ground}\n\
         This is what is owed. It does not show that the exchange holds the assets.",
        in_words("Verified: the exchange owed", &header, &totals),
        counted(cosigners as u64, "auditor", "auditors"),
    );
    let mut fields = fields(&header, &totals);
    (fields["cosigners"], fields["endorsers"]) = (json!(cosigners), json!(endorsers));
    output.print(fields, text)
}
