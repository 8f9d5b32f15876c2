//! `links`: how long proof servers honour a link.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;

use super::ClusterFlag;
use super::past::calendar;
use crate::output::{Output, note};

#[derive(Args)]
#[command(
    after_long_help = "Once links expire, a leaked one stops working, and users get a new one each time \
that they sign in. The exchange then learns who checks, and could refuse them. Links that have no \
token end at once, and pages and programs of earlier releases get no proofs. To end every link now, say \
1second, and a second later the time that you want."
)]
pub struct Links {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// From when it was made, such as 15minutes, or forever. It counts for links that are already out, unless they have ended
    #[arg(long, value_name = "PERIOD", value_parser = parse_life)]
    last: Option<Life>,
    /// With --last forever: accept that every link that has ended works again
    #[arg(long, requires = "last")]
    revive_ended: bool,
}

/// In milliseconds, or for ever.
#[derive(Clone, Copy)]
struct Life(Option<u64>);

fn parse_life(text: &str) -> Result<Life> {
    if text == "forever" {
        return Ok(Life(None));
    }
    let period = calendar::parse_period(text).ok().and_then(calendar::longest_ms);
    Ok(Life(Some(period.context("give a period such as 15minutes, or forever")?)))
}

impl Links {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let last_ms = match self.last {
            Some(Life(last_ms)) => {
                let may_revive = self.revive_ended;
                self.cluster
                    .change(async |it| it.set_links_last_ms(last_ms, may_revive).await)
                    .await?;
                let control = self.cluster.control()?;
                let unreached = control.provers_to_outwait().await?.join(", ");
                if !unreached.is_empty() {
                    note(format_args!(
                        "Waiting a minute, after which {unreached} honours no link that this has ended."
                    ));
                    control.outwait_link_leases().await?;
                }
                last_ms
            }
            None => self.cluster.control()?.links_last_ms().await?,
        };
        let text = match last_ms {
            Some(ms) => format!("A link lasts for {}.", calendar::period(ms)),
            None => "A link lasts for ever.".into(),
        };
        output.print(json!({ "last_ms": last_ms }), text)
    }
}
