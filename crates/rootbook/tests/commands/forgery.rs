//! A ledger that lies about one slice, and the evidence that a real auditor makes of it.

use std::path::Path;
use std::time::Duration;

use rootbook_conformance::{Answer, Hex, Process, Request, Subject};
use rootbook_model::{Draft, Model, Write, trust};
use rootbook_protocol::{BatchNumber, Encoded, Form};

/// A batch whose delta has the writes `shown`, and whose tree has `hidden` too. Its slice comes
/// with it, as a piece in `form`.
pub fn commit_hiding(
    model: &mut Model,
    shown: &[Write],
    hidden: &Write,
    form: Form,
) -> (Draft, Vec<u8>) {
    let honest = model.clone().commit(shown);
    let path = model.entry(hidden).blind.path;
    let slice = model.slicing.slice_of(&path);
    let writes = Vec::from_iter(shown.iter().chain([hidden]).cloned());
    let mut forged = Draft { slices: honest.slices, ..model.commit(&writes) };
    forged.bind_slice(slice);
    let mut pieces = forged.clone();
    pieces.slices[slice] = model.in_slice(slice).copied().collect();
    (forged, pieces.slice_bytes(form, slice))
}

/// What the auditor in the `rootbook` command at `program` halts with, at the last of `drafts`.
pub fn evidence(program: &Path, form: Form, drafts: &[Draft]) -> Vec<u8> {
    let command = vec![program.into(), "subject".into()];
    let mut auditor = Process::start(command, Duration::from_secs(60)).unwrap();
    let answers = drafts.iter().map(|draft| {
        let published = Hex(draft.sign().encode());
        let assets = (form == Form::Open).then(|| Hex(draft.assets.clone()));
        let slices = (0..draft.slices.len()).map(|at| Hex(draft.slice_bytes(form, at))).collect();
        let (trust, seed) = (trust(), Hex(vec![1; 32]));
        auditor.ask(&match draft.header.batch {
            BatchNumber(0) => {
                Request::Start { trust, form, seed, published, assets, pieces: slices }
            }
            _ => Request::Batch { published, assets, slices },
        })
    });
    match Vec::from_iter(answers).pop() {
        Some(Ok(Answer::Halted(evidence))) => evidence.0,
        other => panic!("no halt: {other:?}"),
    }
}
