//! Requests, the answers that they must get, and how the two are compared.

use std::fmt;

use rootbook_protocol::{
    BatchNumber, Encoded, Evidence, Fault, Keyring, Reader, SliceFault, SliceHead,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Answer, Hex, Request, Subject};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Expected {
    Ok(Value),
    Refused,
    /// What the evidence must show, by the spec's name for the fault or the slice's rule.
    Halted {
        batch: BatchNumber,
        fault: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub request: Request,
    pub expect: Expected,
}

/// Steps that are run in order, and need nothing from any other case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    pub name: String,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug)]
pub struct Disagreement {
    /// From 0.
    pub step: usize,
    pub expected: Expected,
    pub got: String,
}

impl fmt::Display for Disagreement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let expected = serde_json::to_string(&self.expected).map_err(|_| fmt::Error)?;
        write!(formatter, "step {}: expected {expected:.400}, got {:.400}", self.step + 1, self.got)
    }
}

impl Case {
    pub fn single(name: impl Into<String>, request: Request, expect: Expected) -> Self {
        Self { name: name.into(), steps: vec![Step { request, expect }] }
    }

    /// How many records there are in the batches that must be accepted.
    pub fn records(&self) -> u64 {
        let in_step = |step: &Step| match (&step.request, &step.expect) {
            (Request::Batch { slices, .. }, Expected::Ok(_)) => {
                let heads =
                    slices.iter().flat_map(|slice| SliceHead::read(&mut Reader::new(&slice.0)));
                heads.map(|head| head.count).sum()
            }
            _ => 0,
        };
        self.steps.iter().map(in_step).sum()
    }

    /// Gives false if the subject does not support the case's first request.
    pub fn run(&self, subject: &mut dyn Subject) -> Result<bool, Disagreement> {
        let mut keyring = None;
        for (index, Step { request, expect }) in self.steps.iter().enumerate() {
            if let Request::Start { trust, .. } = request {
                keyring = Some(trust.keyring());
            }
            let got = match (subject.ask(request), expect) {
                (Ok(Answer::Unsupported(_)), _) if index == 0 => return Ok(false),
                (Ok(Answer::Ok(got)), Expected::Ok(expected)) if got == *expected => continue,
                (Ok(Answer::Refused(_)), Expected::Refused) => continue,
                (Ok(Answer::Halted(evidence)), _) => {
                    match check_evidence(&evidence, keyring.as_ref()) {
                        Ok(shown) if shown == *expect => continue,
                        Ok(shown) => serde_json::json!(shown).to_string(),
                        Err(flaw) => format!("a halt whose evidence fails: {flaw}"),
                    }
                }
                (Ok(other), _) => serde_json::json!(other).to_string(),
                (Err(error), _) => format!("no answer: {error:#}"),
            };
            return Err(Disagreement { step: index, expected: expect.clone(), got });
        }
        Ok(true)
    }
}

/// Runs evidence as a third party would.
fn check_evidence(evidence: &Hex, keyring: Option<&Keyring>) -> anyhow::Result<Expected> {
    let keyring = keyring.ok_or_else(|| anyhow::anyhow!("no auditor was started"))?;
    let finding = Evidence::decode(&evidence.0)?.check(keyring)?;
    let fault = match finding.fault {
        Fault::Fork => "fork",
        Fault::BrokenLink(_) => "broken link",
        Fault::Incoherent => "incoherent",
        Fault::BadAssets => "bad assets",
        Fault::TwoKeys => "two keys",
        Fault::BadSlice { fault, .. } => match fault {
            SliceFault::Malformed => "malformed",
            SliceFault::UnknownAsset => "unknown asset",
            SliceFault::Disordered => "disordered",
            SliceFault::NoOp => "no-op",
            SliceFault::OtherAsset => "other asset",
            SliceFault::BlindDigest => "blind digest",
            SliceFault::Subtree { .. } => "subtree",
            SliceFault::Totals => "totals",
        },
    };
    Ok(Expected::Halted { batch: finding.batch.unwrap_or_default(), fault: fault.to_owned() })
}
