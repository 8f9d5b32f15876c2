//! For every rule, the record that a cluster which broke it would have left.

use anyhow::Result;
use rootbook_checker::{
    Report,
    Rule::{self, *},
    record::{
        Abandoned, Answer, Ask, Attempts, Command, Ending, Fault, Garbled, Hex, Kept, NodeStatus,
        Poll, PolledNode, Purpose, Question, Reason, Record, Reply, Rows, SeenHeader, Span, Start,
        Submit, Way,
    },
    spec::Header,
};
use rootbook_workload::Slot;
use serde_json::{Value, json};

/// Places in a header.
const PRE_ROOT: usize = 92;
const SIGNATURE: usize = 297;
/// Places in a proof server's answer.
const ROOT: usize = 12;
const STALE: usize = 44;
const FIRST_BALANCE_END: usize = 64;

#[derive(Clone)]
pub struct Whole {
    pub events: Record,
    pub asks: Vec<Ask>,
}

type Tamper = fn(&mut Whole) -> Option<()>;

pub fn all() -> Vec<(Rule, Tamper)> {
    vec![
        (SavedBatchLost, |record| record.saved().map(|submit| submit.id += 5_000_000)),
        (RejectedBatchApplied, |record| record.saved().map(|it| it.answer = rejected("fenced"))),
        (RejectedBatchApplied, |record| {
            let Submit { id, mut span, .. } = *record.saved()?;
            span.began += 1;
            record.ask_outcome(id, span);
            Some(())
        }),
        (RejectedBatchApplied, |record| {
            // A file with no ticket gets past an earlier `outcome`.
            let submit = record.saved()?;
            submit.way = Way::BareFile;
            let (id, before) = (submit.id, submit.span.began - 1);
            let span = Span { began: before, ended: before };
            record.ask_outcome(id, span);
            Some(())
        }),
        (UnclosedBatchApplied, |record| record.saved().map(|submit| submit.closed_at = None)),
        (UnclosedBatchApplied, |record| record.abandoned().map(|it| it.status = Some(200))),
        (UnclosedBatchApplied, |record| {
            let id = record.saved()?.id;
            record.events.submits.retain(|submit| submit.id != id);
            record.abandoned().map(|it| it.id = id)
        }),
        (HeldUp, |record| {
            let submit = record.saved()?;
            submit.span.ended += 6_000_000;
            let span = submit.span;
            record.calm();
            record.abandoned().map(|it| (it.ending, it.span) = (Ending::Linger, span))
        }),
        (HeldUp, |record| {
            record.calm();
            let span = Span { began: 0, ended: 20_000_000 };
            record.abandoned().map(|it| (it.ending, it.span) = (Ending::Silence, span))
        }),
        (GoodRequestRefused, |record| {
            record.calm();
            let span = Span { began: 0, ended: 10_000_000 };
            let batch = record.abandoned()?;
            (batch.ending, batch.span, batch.status) = (Ending::Linger, span, Some(408));
            Some(())
        }),
        (FalseReason, |record| record.fence(0, 1).map(|submit| submit.way = Way::BareFile)),
        (FalseReason, |record| {
            record.fence(1, 1).map(|submit| submit.answer = rejected("saved_with_other_rows"))
        }),
        (FalseReason, |record| {
            // A batch that was dropped unclosed sets no fence.
            let mut dropped = record.fence(1, 1)?.clone();
            (dropped.closed_at, dropped.answer) = (None, Answer::Unknown);
            dropped.span.began -= 1;
            record.add(dropped);
            Some(())
        }),
        (StreamBroken, |record| record.stream().map(|it| it.exit = Some(2))),
        (StreamBroken, |record| record.stream().map(|it| it.output.clear())),
        (StreamBroken, |record| record.stream().map(|it| it.output = it.output.repeat(2))),
        (StreamBroken, |record| {
            record.stream().map(|it| it.output = it.output.replace("\"root\":\"", "\"root\":\"0"))
        }),
        (StreamBroken, |record| {
            // It was killed before any batch had been closed, and yet saved some.
            let stream = record.stream()?;
            let Purpose::Stream { after, .. } = stream.purpose else { return None };
            stream.purpose = Purpose::Stream { after, last_id: after, exit: None };
            stream.exit = None;
            Some(())
        }),
        (OutOfTurn, |record| {
            record.saved().map(|submit| submit.after = submit.after.map(|id| id + 1))
        }),
        (SavedIdCalledRejected, |record| {
            let Submit { id, mut span, .. } = *record.saved()?;
            span.began = span.ended + 1;
            record.ask_outcome(id, span);
            Some(())
        }),
        (SavedWithOtherRows, |record| {
            let mut again = record.saved()?.clone();
            rows(&mut again).pop();
            record.add(again);
            Some(())
        }),
        (FalseReason, |record| record.rejected("overdraft").map(|it| rows(it).clear())),
        (FalseReason, |record| record.rejected("not_after").map(|submit| submit.after = Some(0))),
        (FalseReason, |record| {
            // The reason is consistent with itself, but the submit did follow a saved id.
            let submit = record.rejected("not_after")?;
            let Answer::Rejected(reason) = &mut submit.answer else { return None };
            (reason.after, submit.after) = (Some(0), Some(0));
            Some(())
        }),
        (FalseReason, |record| record.fence(0, 1).map(drop)),
        (FalseReason, |record| record.fence(1, 1).map(drop)),
        (FalseReason, |record| {
            // A rejection that the exchange heard excuses no later fence.
            let Submit { id, span, .. } = *record.rejected("not_after")?;
            let span = Span { began: span.ended + 1, ended: span.ended + 2 };
            record.events.questions.retain(|question| question.id != id);
            record.fence(0, 1).map(|submit| (submit.id, submit.span) = (id, span))
        }),
        (FalseReason, |record| record.fence(1, 2).map(|submit| submit.is_faulty = false)),
        // A retry of a rejected submit is told the first reason.
        (FalseReason, |record| record.fence(1, 2).map(|submit| submit.is_faulty = true)),
        (FalseReason, |record| {
            // It began after the question, though every ledger node was away in between.
            let Submit { id, span, .. } = *record.fence(0, 1)?;
            let span = Span { began: span.began - 2, ended: span.began - 1 };
            record.ask_outcome(id, span);
            record.polls().flat_map(|poll| &mut poll.nodes).for_each(|node| node.ready_in = None);
            Some(())
        }),
        (FalseReason, |record| {
            // A sound submit that was given up raises no fence, if nobody asks for its outcome.
            let fenced = record.fence(0, 1)?;
            (fenced.way, fenced.after) = (Way::Library, None);
            let fenced = fenced.clone();
            record.add(Submit { answer: Answer::Unknown, is_faulty: false, ..fenced });
            // The record then counts as having every fault, and none is a full disk.
            record.events.starts.push(Start { node: "ledger-1".into(), at: 0 });
            Some(())
        }),
        (FalseReason, |record| {
            // The fence's date is called lost, though only its leader has gone since.
            let began = record.polls().next()?.span.began;
            let at = |seconds: u64| Span {
                began: began + seconds * 1_000_000,
                ended: began + seconds * 1_000_000 + 1,
            };
            let submit = record.fence(0, 0)?;
            (submit.answer, submit.span) = (Answer::Unknown, at(15));
            (submit.attempts.term, submit.attempts.met_undated_fence) = (2, true);
            let id = submit.id;
            record.ask_outcome(id, at(0));
            for poll in record.polls() {
                let node = |name: &str, later: Option<u64>| PolledNode {
                    name: name.into(),
                    leads_in: None,
                    ready_in: if poll.span.began < at(2).began { Some(1) } else { later },
                    seal: None,
                };
                poll.nodes = vec![
                    node("ledger-1", None),
                    node("ledger-2", Some(2)),
                    node("ledger-3", Some(2)),
                ];
            }
            Some(())
        }),
        (DamagedRequestTaken, |record| record.answer_garbled(true, "rejected")),
        (DamagedRequestTaken, |record| record.answer_garbled(false, "retry")),
        (SealBehind, |record| {
            record
                .polls()
                .last()
                .map(|poll| poll.nodes[1..].iter_mut().for_each(|node| node.seal = Some(1)))
        }),
        (SealBehind, |record| {
            record
                .last_poll_of_first_roster()
                .map(|poll| poll.nodes[1..].iter_mut().for_each(|node| node.seal = Some(1)))
        }),
        (RemovedNodeLeads, |record| {
            let nodes = &mut record.last_poll_of_first_roster()?.nodes;
            nodes
                .iter_mut()
                .find(|node| node.name == "ledger-2")
                .map(|it| it.leads_in = Some(1 << 40))
        }),
        (FalseRoster, |record| record.rosters().next().map(|text| text.push('#'))),
        (RosterWentBack, |record| {
            // Not just the last of all, which may be the only one that a new worker ever held.
            let all = &mut record.events.rosters;
            let (place, oldest) = (0..all.len()).rev().find_map(|place| {
                let mut earlier = all[..place].iter().filter(|it| it.node == all[place].node);
                let oldest = earlier.next()?;
                earlier.next().map(|_newer| (place, oldest.text.clone()))
            })?;
            all[place].text = oldest;
            Some(())
        }),
        (RosterNotSpread, |record| {
            let first = record.rosters().next()?.clone();
            let held = record.events.rosters.iter_mut().filter(|it| it.node == "ledger-1-worker-2");
            held.for_each(|it| it.text.clone_from(&first));
            Some(())
        }),
        (NoRecovery, |record| {
            // `status` leaves out a worker.
            for status in &mut record.events.statuses {
                status.nodes.retain(|node| node.name != "ledger-1-worker-2");
            }
            Some(())
        }),
        (NoRecovery, |record| {
            record.events.archives.retain(|archive| archive.node != "ledger-4");
            Some(())
        }),
        (WrongRoot, |record| record.saved().map(|submit| rows(submit)[0].1 += 1)),
        (SecondHeader, |record| record.events.headers.last_mut().map(|it| it.signed.0[59] ^= 1)),
        (UntrustedHeader, |record| record.forge_genesis(SIGNATURE)),
        (BrokenLink, |record| record.forge_genesis(PRE_ROOT)),
        (HeaderMissing, |record| {
            let mut header = record.genesis()?;
            header.signed.0[40] = 1;
            record.events.headers.push(header);
            Some(())
        }),
        (WrongTime, |record| record.saved().map(|submit| date(submit, -1))),
        (WrongTime, |record| record.saved().map(|submit| date(submit, 1))),
        (WrongTime, |record| {
            // The header has the time of an earlier submit, which was rejected.
            let earlier = Submit { answer: rejected("disk_full"), ..record.saved()?.clone() };
            date(record.saved()?, 1);
            record.add(earlier);
            Some(())
        }),
        (WrongTime, |record| {
            let rebuild = record.command(|it| matches!(it, Purpose::RebuildAt { .. }))?;
            rebuild.purpose = Purpose::RebuildAt { time_ms: u64::MAX };
            Some(())
        }),
        (WrongDelta, |record| {
            record.events.samples.first_mut()?.blind.0.last_mut().map(|byte| *byte ^= 1)
        }),
        (BadCosignature, |record| {
            record.events.attested.iter_mut().rev().find_map(|attested| {
                let first = attested.json.find("52424301")?;
                attested.json.replace_range(first + 290..first + 298, "00000000");
                Some(())
            })
        }),
        (BadCosignature, |record| {
            record.kept("ledger-1")?.cosignatures.0.last_mut().map(|it| *it ^= 1)
        }),
        (CosignatureMissing, |record| record.kept("relay-2").map(|it| it.cosignatures.0.clear())),
        (CosignatureMissing, |record| record.kept("ledger-1").map(|it| it.cosignatures.0.clear())),
        (HistoryLost, |record| record.kept("relay-2").map(|kept| kept.delta_status = Some(503))),
        (HistoryLost, |record| record.kept("ledger-1").map(|kept| kept.delta_status = None)),
        (HistoryLost, |record| record.events.rebuilt.last_mut().map(|it| it.root = Err("".into()))),
        (WrongRebuild, |record| record.events.rebuilt.last_mut().map(|it| it.batch = 0)),
        (KeptBatchCalledGone, |record| {
            record.kept("relay-2").map(|it| it.delta_status = Some(410))
        }),
        (KeptBatchCalledGone, |record| {
            record.events.kept.first_mut().map(|it| it.cosignatures_status = Some(410))
        }),
        (KeptBatchCalledGone, |record| {
            record.events.setup.window = 1;
            record.events.commands.retain(|it| it.purpose != Purpose::Pin(0));
            record.asks.last_mut().map(|ask| (ask.batch, ask.reply) = (Some(0), refused(410)))
        }),
        (KeptBatchCalledGone, |record| {
            // The floor has risen, though no batch is an hour old.
            record.events.setup.window = 1;
            let shown = record.last(Purpose::Retention { keep_ms: None })?;
            shown.purpose = Purpose::Retention { keep_ms: Some(3_600_000) };
            shown.output = json!({ "keep_ms": 3_600_000, "from": 1 }).to_string();
            Some(())
        }),
        (FalseStored, |record| record.node().map(|node| node.stored = Some(5_000_000))),
        (FalseStored, |record| record.list("newest", json!(1))),
        (FalseStored, |record| record.list("pins", json!([]))),
        (StoreNotMended, |record| record.last(Purpose::CheckStore).map(|it| it.exit = Some(1))),
        (NoRecovery, |record| {
            let nodes = record.events.statuses.iter_mut().flat_map(|status| &mut status.nodes);
            nodes.for_each(|node| node.stored = None);
            Some(())
        }),
        (AuditorSkipped, |record| {
            record.fault("kill", Span { began: 0, ended: 0 });
            let middle = record.events.kept.iter().map(|it| it.batch).max()? / 2;
            let skipped = record.events.kept.iter_mut().filter(|it| it.batch == middle);
            skipped.for_each(|it| it.cosignatures.0.clear());
            Some(())
        }),
        (UnanchoredResult, |record| {
            record.events.questions.clear();
            record.fault("anchor-away", Span { began: 0, ended: record.events.calm_at() });
            Some(())
        }),
        (UnanchoredResult, |record| {
            let Span { began, .. } = record.outage("anchor-away")?;
            record.ask_outcome(5_000_000, Span { began: began + 1, ended: began + 2 });
            Some(())
        }),
        (StoreDelayedRoot, |record| record.outage("store-away").map(drop)),
        (OutageStoppedProofs, |record| record.outage("anchor-away").map(drop)),
        (WrongRestore, |record| {
            let Answer::Saved { batch, root } = record.saved()?.answer.clone() else { return None };
            let restore = record.last(Purpose::CheckStore)?;
            restore.purpose = Purpose::Restore;
            restore.output = json!({ "batch": batch, "root": root }).to_string();
            Some(())
        }),
        (NodeHalted, |record| record.node().map(|node| node.state = "halted".into())),
        (NodeHoldsAnotherRoot, |record| record.node().map(|node| node.batch = Some(1))),
        (WrongProof, |record| record.fresh().map(|ask| body(ask)[FIRST_BALANCE_END] ^= 1)),
        (WrongProof, |record| record.fresh().map(|ask| body(ask)[ROOT] ^= 1)),
        (WrongProof, |record| body(record.fresh()?).last_mut().map(|byte| *byte ^= 1)),
        (WrongProof, |record| record.fresh().map(|ask| ask.batch = Some(1_000_000))),
        (OldAnswerCalledFresh, |record| {
            let late = record.asks.last()?.span;
            record.fresh().map(|ask| ask.span = late)
        }),
        (RootInWindowCalledTooOld, |record| {
            record.fresh().map(|ask| (ask.batch, ask.reply) = (Some(1), refused(410)))
        }),
        (PinnedBatchCalledTooOld, |record| {
            let pinned = record.command(|it| matches!(it, Purpose::Pin(_)))?;
            let Purpose::Pin(batch) = pinned.purpose else { return None };
            record.asks.last_mut().map(|ask| (ask.batch, ask.reply) = (Some(batch), refused(410)))
        }),
        (GoodRequestRefused, |record| record.fresh().map(|ask| ask.reply = refused(500))),
        (NoRecovery, |record| {
            // A pinned batch that is still in the window is asked for twice.
            let Ask { prover, batch, .. } = record.asks.last()?.clone();
            let proved = |ask: &&mut Ask| {
                (&ask.prover, ask.batch) == (&prover, batch) && ask.reply.position().is_some()
            };
            record.asks.iter_mut().filter(proved).for_each(|ask| body(ask)[STALE] = 1);
            Some(())
        }),
        (NoRecovery, |record| {
            record.events.archives.clear();
            Some(())
        }),
        (NoRecovery, |record| {
            // Every node has been ready, but not in the look that showed the rest.
            record.events.looked_at = record.events.statuses.last()?.span.began + 1;
            Some(())
        }),
        (WrongReceipt, |record| record.print(is_receipt, "/balance", json!("1"))),
        (WrongReceipt, |record| record.print(is_receipt, "/cosignatures", json!([]))),
        (WrongReceipt, |record| {
            record.command(|it| matches!(it, Purpose::VerifyReceipt(_))).map(|it| it.exit = Some(1))
        }),
        (SpoolBroken, |record| {
            let drain = record.command(|it| matches!(it, Purpose::Drain { .. }))?;
            drain.purpose = Purpose::Drain { last_id: 5_000_000 };
            Some(())
        }),
        (WrongPin, |record| record.print(|it| matches!(it, Purpose::Pin(_)), "/root", json!(""))),
        (WrongPin, |record| {
            record.print(|it| matches!(it, Purpose::PinAgain(_)), "/until_ms", json!(1))
        }),
        (WrongReceipt, |record| {
            record.print(|it| matches!(it, Purpose::ProveAt(..)), "/cosignatures", json!([]))
        }),
        (WrongTotals, |record| {
            record.print(|it| matches!(it, Purpose::Totals(_)), "/totals/0/total", json!("1"))
        }),
        (WrongBackup, |record| record.print(|it| it == Purpose::Backup, "/entries", json!(1))),
        (WrongBackup, |record| {
            // The first backup was begun, under load, only after a later batch had been saved.
            let late = record.events.calm_at();
            let mut backups =
                record.events.commands.iter_mut().filter(|it| it.purpose == Purpose::Backup);
            backups.find(|it| it.exit == Some(0)).map(|it| it.span.began = late - 1)
        }),
        (WrongReconciliation, |record| {
            record.print(|it| matches!(it, Purpose::Reconcile { .. }), "/wrong_balance", json!(0))
        }),
    ]
}

fn rejected(code: &str) -> Answer {
    Answer::Rejected(Reason { code: code.into(), ..Reason::default() })
}

fn refused(status: u16) -> Reply {
    Reply::Refused(status, String::new())
}

fn rows(submit: &mut Submit) -> &mut Vec<(Slot, i128)> {
    let Rows::Listed(batch) = &mut submit.rows else { panic!("this recorder lists its rows") };
    &mut batch.rows
}

fn body(ask: &mut Ask) -> &mut Vec<u8> {
    let Reply::Raw(body) = &mut ask.reply else { panic!("this recorder keeps every answer") };
    body
}

fn date(submit: &mut Submit, later_ms: i64) {
    let closed_ms = submit.latest_ms.saturating_add_signed(later_ms);
    (submit.earliest_ms, submit.latest_ms) = (closed_ms, closed_ms);
}

fn is_receipt(purpose: Purpose) -> bool {
    matches!(purpose, Purpose::Prove(_))
}

impl Whole {
    pub fn check(&self) -> Result<Report> {
        rootbook_checker::check(&self.events, || self.asks.iter().cloned().map(Ok))
    }

    fn add(&mut self, submit: Submit) -> &mut Submit {
        let call = u64::MAX - self.events.submits.len() as u64;
        self.events.submits.push_mut(Submit { call, ..submit })
    }

    /// Adds a question that is answered `fenced`.
    fn ask_outcome(&mut self, id: u64, span: Span) {
        let answer = rejected("fenced");
        self.events.questions.push(Question { call: 0, id, about: None, span, answer });
    }

    fn saved(&mut self) -> Option<&mut Submit> {
        self.events.submits.iter_mut().find(|submit| submit.answer.is_saved())
    }

    fn rejected(&mut self, code: &str) -> Option<&mut Submit> {
        self.events.submits.iter_mut().find(|submit| submit.answer.has_code(code))
    }

    fn abandoned(&mut self) -> Option<&mut Abandoned> {
        self.events.abandoned.first_mut()
    }

    fn node(&mut self) -> Option<&mut NodeStatus> {
        self.events.statuses.last_mut()?.nodes.first_mut()
    }

    /// The last `stream` that saved a batch and ended by itself.
    fn stream(&mut self) -> Option<&mut Command> {
        let ends =
            |it| matches!(it, Purpose::Stream { after, last_id, exit: Some(_) } if after < last_id);
        self.command(ends)
    }

    /// Takes every fault out of the polls.
    fn calm(&mut self) {
        self.polls().flat_map(|poll| &mut poll.nodes).for_each(|node| node.ready_in = Some(1));
    }

    /// The oldest batch that a feed server has.
    fn kept(&mut self, node: &str) -> Option<&mut Kept> {
        self.events.kept.iter_mut().rfind(|kept| kept.node == node && kept.has_delta())
    }

    fn fault(&mut self, kind: &str, span: Span) {
        self.events.faults.push(Fault { kind: kind.into(), nodes: Vec::new(), span });
    }

    /// Adds a fault after the last look, in which there is then no root and no proof.
    fn outage(&mut self, kind: &str) -> Option<Span> {
        let status = self.events.statuses.last_mut()?;
        status.nodes.iter_mut().for_each(|node| node.state = "ready".into());
        let span = Span { began: status.span.ended + 1, ended: status.span.ended + 60_000_000 };
        self.fault(kind, span);
        Some(span)
    }

    fn last(&mut self, purpose: Purpose) -> Option<&mut Command> {
        self.events.commands.iter_mut().rfind(|it| it.purpose == purpose && it.exit == Some(0))
    }

    /// Has the last listing of the store give another value in one field.
    fn list(&mut self, field: &str, value: Value) -> Option<()> {
        let listing = self.last(Purpose::ListStore)?;
        let mut json: Value = serde_json::from_str(&listing.output).ok()?;
        json[field] = value;
        listing.output = json.to_string();
        Some(())
    }

    fn answer_garbled(&mut self, is_in_rows: bool, outcome: &str) -> Option<()> {
        let body = json!({ "outcome": outcome }).to_string();
        let garbled = self.events.garbled.first_mut()?;
        *garbled = Garbled { is_in_rows, status: 200, body, ..*garbled };
        Some(())
    }

    fn polls(&mut self) -> impl Iterator<Item = &mut Poll> {
        self.events.polls.iter_mut().filter(|poll| !poll.is_of_first_roster)
    }

    fn last_poll_of_first_roster(&mut self) -> Option<&mut Poll> {
        self.events.polls.iter_mut().rfind(|poll| poll.is_of_first_roster)
    }

    /// Those that nodes passed on.
    fn rosters(&mut self) -> impl Iterator<Item = &mut String> {
        self.events.rosters.iter_mut().map(|roster| &mut roster.text)
    }

    /// Adds a submit that is fenced, of an id that nothing else names.
    fn fence(&mut self, ticket: u64, count: u32) -> Option<&mut Submit> {
        let like = self.rejected("not_after")?.clone();
        let attempts = Attempts { ticket, count, ..like.attempts };
        let answer = rejected("fenced");
        Some(self.add(Submit { id: 5_000_000, way: Way::Request, attempts, answer, ..like }))
    }

    /// The first fresh answer at the newest root.
    fn fresh(&mut self) -> Option<&mut Ask> {
        let is_fresh = |ask: &Ask| ask.reply.position().is_some_and(|position| !position.stale);
        self.asks.iter_mut().find(|ask| ask.batch.is_none() && is_fresh(ask))
    }

    fn genesis(&self) -> Option<SeenHeader> {
        let is_genesis = |signed: &Hex| Header::read(signed).is_ok_and(|header| header.batch == 0);
        self.events.headers.iter().find(|seen| is_genesis(&seen.signed)).cloned()
    }

    /// Puts a genesis header with one bit flipped before every true one.
    fn forge_genesis(&mut self, place: usize) -> Option<()> {
        let mut header = self.genesis()?;
        header.signed.0[place] ^= 1;
        self.events.headers.insert(0, header);
        Some(())
    }

    /// The last such command that gave an answer.
    fn command(&mut self, fits: fn(Purpose) -> bool) -> Option<&mut Command> {
        self.events
            .commands
            .iter_mut()
            .rfind(|it| fits(it.purpose) && it.output.contains("\"root\""))
    }

    /// Has a command print another value in one field.
    fn print(&mut self, fits: fn(Purpose) -> bool, field: &str, value: Value) -> Option<()> {
        let command = self.command(fits)?;
        let mut json: Value = serde_json::from_str(&command.output).ok()?;
        *json.pointer_mut(field)? = value;
        command.output = json.to_string();
        Some(())
    }
}
