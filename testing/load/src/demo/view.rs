//! The demo's live view: a panel on a terminal, and plain lines anywhere else.

use std::io;

use console::{Term, style, truncate_str};
use indicatif::HumanCount;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{NodeStatus, Role, State};

use crate::report::{Percentiles, Second};
use crate::tally::Tally;

const BAR_WIDTH: u32 = 30;
/// Auditors report twice a second and are asked about as often, so they seem this far behind.
const REPORTING_LAG: u64 = 3;

pub struct View<'a> {
    out: &'a Term,
    seconds: u32,
    drawn_lines: usize,
}

impl<'a> View<'a> {
    pub fn new(out: &'a Term, seconds: u32) -> Self {
        Self { out, seconds, drawn_lines: 0 }
    }

    pub fn show(&mut self, second: Second, so_far: &Tally) -> io::Result<()> {
        if !self.out.is_term() {
            return self.out.write_line(&second.to_string());
        }
        let (height, width) = self.out.size();
        let panel = self.panel(&second, so_far);
        // A line that wrapped or scrolled away could not be cleared.
        let lines = panel.lines().take(usize::from(height).saturating_sub(1));
        let lines: Vec<_> = lines.map(|line| truncate_str(line, width.into(), "")).collect();
        self.clear()?;
        self.drawn_lines = lines.len();
        self.out.write_line(&lines.join("\n"))
    }

    pub fn clear(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.drawn_lines) {
            0 => Ok(()),
            lines => self.out.clear_last_lines(lines),
        }
    }

    fn panel(&self, second: &Second, so_far: &Tally) -> String {
        let done = (u64::from(second.second.min(self.seconds)) * u64::from(BAR_WIDTH)
            / u64::from(self.seconds)) as usize;
        let bar = format!(
            "{}{}",
            style("━".repeat(done)).cyan(),
            style("─".repeat(BAR_WIDTH as usize - done)).dim()
        );
        let row = |is_shown: fn(Role) -> bool| -> String {
            let nodes = second.nodes.iter().filter(|node| is_shown(node.role));
            nodes.map(|node| light(node, second.batch) + " ").collect()
        };
        let counts = so_far.counts;
        let wrong = style(format!("{} wrong", counts.wrong));
        [
            format!("{bar} {} of {} s\n", second.second, self.seconds),
            format!("Batch     {}", second.batch),
            format!("Root      {}\n", style(second.root).bold()),
            format!("Ledger    {}", row(|role| role == Role::Ledger)),
            format!("Relays    {}", row(|role| role == Role::Relay)),
            format!("Provers   {}", row(|role| role == Role::Prover)),
            format!("Auditors  {}", row(Role::is_auditor)),
            format!("          {}\n", style("★ leader  ◆ open auditor  green: keeping up").dim()),
            Percentiles::of(so_far).to_string(),
            format!(
                "{} changes, {} proofs checked, {}",
                HumanCount(counts.changes),
                HumanCount(counts.proofs),
                if counts.wrong == 0 { wrong.green() } else { wrong.red() },
            ),
        ]
        .join("\n")
    }
}

fn light(node: &NodeStatus, newest: BatchNumber) -> String {
    let keeps_up = node.batch.is_some_and(|batch| batch + REPORTING_LAG >= newest);
    let shape = match node.role {
        _ if node.leader => "★",
        Role::OpenAuditor => "◆",
        _ => "●",
    };
    match node.state {
        State::Ready if keeps_up => style(shape).green(),
        State::Halted | State::Down => style("✕").red(),
        _ => style("○").yellow(),
    }
    .to_string()
}
