//! The path that each batch waited for, as `rootbook trace` gives it, and the slowest roots'.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use rootbook_io::trace::Micros;
use rootbook_trace::{Phase, Trace};

use super::markdown::{heading, ms, row, spread};
use super::sample::Sample;

const SLOWEST_PERCENT: usize = 5;
const CAUSES_SHOWN: usize = 3;
const IN_LEDGER: [Phase; 3] = [Phase::Compute, Phase::Agree, Phase::Anchor];

#[derive(Default)]
pub(super) struct Roots {
    phases: BTreeMap<Phase, Vec<Micros>>,
    slowest: BTreeMap<Phase, usize>,
    roots: Vec<Root>,
}

struct Root {
    took: Micros,
    /// Its longest part.
    cause: String,
    cause_took: Micros,
}

impl Roots {
    pub fn add(&mut self, sample: &Sample, trace: &Trace) {
        let micros = |ms: f64| (ms * 1e3) as Micros;
        if trace.is_cosigned {
            for (&phase, &ms) in &trace.phases {
                self.phases.entry(phase).or_default().push(micros(ms));
            }
            *self.slowest.entry(trace.slowest).or_default() += 1;
        }
        let Some(saved) = sample.moments.saved else { return };
        let took = saved - sample.moments.close;
        let inside = trace.steps.iter().filter(|step| IN_LEDGER.contains(&step.phase));
        let outside = took - inside.clone().map(|step| micros(step.ms)).sum::<Micros>();
        let parts = inside.map(|step| {
            (micros(step.ms), format!("{} at {}: {}", step.phase, step.machine, step.what))
        });
        let hops = (outside, "between the exchange and the leader, both ways".to_owned());
        let (cause_took, cause) = parts.fold(hops, Ord::max);
        self.roots.push(Root { took, cause, cause_took });
    }

    pub fn write(&self, out: &mut String) -> fmt::Result {
        let about = "This follows the first ledger node to publish, and the auditor whose cosignature made them enough.";
        heading(
            out,
            "The path to a cosigned root",
            about,
            &["Phase", "ms, p50/p99", "Batches in which it was slowest"],
        )?;
        for (phase, times) in &self.phases {
            let slowest = self.slowest.get(phase).unwrap_or(&0);
            row(out, &[phase.to_string(), spread(times), slowest.to_string()])?;
        }

        let mut roots = Vec::from_iter(&self.roots);
        roots.sort_by_key(|root| -root.took);
        roots.truncate((roots.len() * SLOWEST_PERCENT).div_ceil(100));
        let mut causes = BTreeMap::<_, Vec<&Root>>::new();
        roots.iter().for_each(|root| causes.entry(&root.cause).or_default().push(root));
        let mut causes = Vec::from_iter(causes);
        causes.sort_by_key(|(_, roots)| -roots.iter().map(|root| root.cause_took).sum::<Micros>());
        writeln!(
            out,
            "\nThe longest part of each of the slowest {SLOWEST_PERCENT}% of roots, {} in all:\n",
            roots.len()
        )?;
        for (cause, roots) in causes.into_iter().take(CAUSES_SHOWN) {
            let mean = |of: fn(&&Root) -> Micros| {
                ms(roots.iter().map(of).sum::<Micros>() as f64 / roots.len() as f64)
            };
            let (part, whole) = (mean(|root| root.cause_took), mean(|root| root.took));
            writeln!(
                out,
                "- {} of them, {cause}, for a mean of {part} of their {whole} ms.",
                roots.len()
            )?;
        }
        Ok(())
    }
}
