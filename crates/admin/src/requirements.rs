//! How many cosigners a trust file demands, and whether there are that many.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rootbook_protocol::{Form, Requirement, Slicing, Trust};
use rootbook_rpc::Roster;

/// The one that `--require` sets.
pub fn general_requirement(trust: &mut Trust) -> Option<&mut Requirement> {
    trust.require.iter_mut().find(|one| !one.open && one.group.is_none())
}

/// Sets how many cosigners of any kind are needed, and refuses demands that nobody is left to meet.
pub fn set_requirement(
    trust: &mut Trust,
    at_least: Option<usize>,
    roster: &Roster,
    slicing: Slicing,
) -> Result<()> {
    if let Some(at_least) = at_least {
        let general = general_requirement(trust);
        general.context("the trust file has no general requirement to change")?.at_least = at_least;
    }
    trust.validate()?;
    for requirement in &trust.require {
        let able = trust.auditors.iter().filter(|auditor| {
            auditor.last_batch.is_none()
                && (auditor.form == Form::Open || !requirement.open)
                && requirement.group.iter().all(|group| auditor.groups.contains(group))
        });
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        for auditor in able {
            let range = roster.admit(&auditor.key.0).and_then(|member| member.slices());
            ranges.entry(&auditor.name).or_default().push(range.unwrap_or(slicing.all()));
        }
        let covering = |slice| {
            ranges.values().filter(|own| own.iter().any(|range| range.contains(slice))).count()
        };
        let (able, needed) =
            ((0..slicing.count()).map(covering).min().unwrap_or(0), requirement.at_least);
        let (kind, way_out) = match (requirement.open, &requirement.group) {
            (false, None) => ("", ", or give --require"),
            (true, _) => ("open ", ""),
            (false, Some(_)) => ("grouped ", ""),
        };
        ensure!(
            able >= needed,
            "no proof would verify: the trust file demands {needed} {kind}auditors and there \
             would be {able}; enrol another first{way_out}"
        );
    }
    Ok(())
}
