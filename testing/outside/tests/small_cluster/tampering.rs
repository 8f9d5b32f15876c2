//! For every rule, the record that a cluster which broke it would have left.

use outside::{
    check::Rule::{self, *},
    event::{
        Abandoned, Answer, Ask, Command, Ending, Event, Garbled, Kept, Poll, Purpose, Span, Submit,
        Way,
    },
};
use serde_json::{Value, json};

const HEADER_BYTES: usize = 361;
/// Places in a header.
const PRE_ROOT: usize = 92;
const SIGNATURE: usize = 297;
/// Places in a proof server's answer.
const ROOT: usize = 12;
const STALE: usize = 44;
const FIRST_BALANCE_END: usize = 64;

pub struct Record {
    pub story: Vec<Event>,
    pub asks: Vec<Ask>,
}

type Tamper = fn(&mut Record) -> Option<()>;

pub fn all() -> Vec<(Rule, Tamper)> {
    vec![
        (SavedBatchLost, |record| record.saved().map(|submit| submit.id += 5_000_000)),
        (RejectedBatchApplied, |record| record.saved().map(|it| it.answer = rejected("fenced"))),
        (RejectedBatchApplied, |record| {
            let Submit { id, mut span, .. } = *record.saved()?;
            span.began += 1;
            record.story.push(Event::Outcome { id, span, answer: rejected("fenced") });
            Some(())
        }),
        (RejectedBatchApplied, |record| {
            // A file with no ticket gets past an earlier `outcome`.
            let submit = record.saved()?;
            submit.way = Way::BareFile;
            let (id, before) = (submit.id, submit.span.began - 1);
            let span = Span { began: before, ended: before };
            record.story.push(Event::Outcome { id, span, answer: rejected("fenced") });
            Some(())
        }),
        (UnclosedBatchApplied, |record| record.saved().map(|submit| submit.is_closed = false)),
        (UnclosedBatchApplied, |record| record.abandoned().map(|it| it.status = Some(200))),
        (UnclosedBatchApplied, |record| {
            let id = record.saved()?.id;
            record.story.retain(|event| !matches!(event, Event::Submit(it) if it.id == id));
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
            (dropped.is_closed, dropped.answer) = (false, Answer::Unknown);
            dropped.span.began -= 1;
            record.story.push(Event::Submit(dropped));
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
        (OutOfTurn, |record| record.saved().map(|submit| submit.after += 1)),
        (SavedIdCalledRejected, |record| {
            let Submit { id, mut span, .. } = *record.saved()?;
            span.began = span.ended + 1;
            record.story.push(Event::Outcome { id, span, answer: rejected("fenced") });
            Some(())
        }),
        (SavedWithOtherRows, |record| {
            let mut again = record.saved()?.clone();
            again.rows.rows.pop();
            record.story.push(Event::Submit(again));
            Some(())
        }),
        (FalseReason, |record| record.rejected("overdraft").map(|it| it.rows.rows.clear())),
        (FalseReason, |record| record.rejected("not_after").map(|submit| submit.after = 0)),
        (FalseReason, |record| record.fence(0, 1).map(drop)),
        (FalseReason, |record| record.fence(1, 1).map(drop)),
        (FalseReason, |record| {
            // A rejection that the exchange heard excuses no later fence.
            let Submit { id, span, .. } = *record.rejected("not_after")?;
            let span = Span { began: span.ended + 1, ended: span.ended + 2 };
            record
                .story
                .retain(|event| !matches!(event, Event::Outcome { id: asked, .. } if *asked == id));
            record.fence(0, 1).map(|submit| (submit.id, submit.span) = (id, span))
        }),
        (FalseReason, |record| record.fence(1, 2).map(|submit| submit.is_faulty = false)),
        (FalseReason, |record| {
            let Submit { id, span, term, .. } = *record.fence(0, 1)?;
            let span = Span { began: span.began - 2, ended: span.began - 1 };
            record.story.push(Event::Outcome { id, span, answer: rejected("fenced") });
            // Only the leader is lost.
            record.polls().for_each(|poll| {
                poll.nodes.iter_mut().for_each(|node| node.ready_in = Some(term));
                poll.nodes
                    .iter_mut()
                    .filter(|it| it.name == "ledger-1")
                    .for_each(|it| it.ready_in = None);
            });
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
            let first = record.rosters().next()?.clone();
            record.rosters().last().map(|text| *text = first)
        }),
        (RosterNotSpread, |record| {
            let first = record.rosters().next()?.clone();
            for event in &mut record.story {
                if let Event::Roster { node, text, .. } = event
                    && node == "ledger-1-worker-2"
                {
                    text.clone_from(&first);
                }
            }
            Some(())
        }),
        (NoRecovery, |record| {
            // `status` leaves out a worker.
            for event in &mut record.story {
                if let Event::Command(it) = event {
                    it.output = it.output.replace("ledger-1-worker-2", "another");
                }
            }
            Some(())
        }),
        (NoRecovery, |record| {
            record
                .story
                .retain(|it| !matches!(it, Event::History { hub, .. } if hub == "ledger-4"));
            Some(())
        }),
        (WrongRoot, |record| record.saved().map(|submit| submit.rows.rows[0].1 += 1)),
        (SecondHeader, |record| record.history().map(|headers| headers[HEADER_BYTES + 59] ^= 1)),
        (UntrustedHeader, |record| record.forge_genesis(SIGNATURE)),
        (BrokenLink, |record| record.forge_genesis(PRE_ROOT)),
        (HeaderMissing, |record| {
            let mut header = record.history()?[..HEADER_BYTES].to_vec();
            header[40] = 1;
            record.story.push(Event::Head { hub: "relay-1".into(), at: 0, header });
            Some(())
        }),
        (WrongTime, |record| record.saved().map(|submit| submit.closed_ms -= 1)),
        (WrongTime, |record| record.saved().map(|submit| submit.closed_ms += 1)),
        (WrongTime, |record| {
            // The header has the time of an earlier submit, which was rejected.
            let earlier = Submit { answer: rejected("disk_full"), ..record.saved()?.clone() };
            record.saved()?.closed_ms += 1;
            record.story.push(Event::Submit(earlier));
            Some(())
        }),
        (WrongTime, |record| {
            let rebuild = record.command(|it| matches!(it, Purpose::RebuildAt { .. }))?;
            rebuild.purpose = Purpose::RebuildAt { time_ms: u64::MAX };
            Some(())
        }),
        (WrongDelta, |record| {
            record.story.iter_mut().find_map(|event| match event {
                Event::Sample(sample) => sample.blind.last_mut().map(|byte| *byte ^= 1),
                _ => None,
            })
        }),
        (BadCosignature, |record| {
            record.story.iter_mut().rev().find_map(|event| {
                let Event::Attested { json, .. } = event else { return None };
                let first = json.find("52424301")?;
                json.replace_range(first + 290..first + 298, "00000000");
                Some(())
            })
        }),
        (BadCosignature, |record| {
            record.kept("ledger-1")?.cosignatures.last_mut().map(|it| *it ^= 1)
        }),
        (CosignatureMissing, |record| record.kept("relay-2").map(|it| it.cosignatures.clear())),
        (CosignatureMissing, |record| record.kept("ledger-1").map(|it| it.cosignatures.clear())),
        (HistoryLost, |record| record.kept("relay-2").map(|kept| kept.has_delta = false)),
        (NodeHalted, |record| record.print(is_status, "/nodes/0/state", json!("halted"))),
        (NodeHoldsAnotherRoot, |record| record.print(is_status, "/nodes/0/batch", json!(1))),
        (WrongProof, |record| record.fresh().map(|ask| ask.body[FIRST_BALANCE_END] ^= 1)),
        (WrongProof, |record| record.fresh().map(|ask| ask.body[ROOT] ^= 1)),
        (WrongProof, |record| record.fresh()?.body.last_mut().map(|byte| *byte ^= 1)),
        (WrongProof, |record| record.fresh().map(|ask| ask.batch = Some(1_000_000))),
        (OldAnswerCalledFresh, |record| {
            let late = record.asks.last()?.span;
            record.fresh().map(|ask| ask.span = late)
        }),
        (RootInWindowCalledTooOld, |record| {
            record.fresh().map(|ask| (ask.batch, ask.status) = (Some(1), Some(410)))
        }),
        (PinnedBatchCalledTooOld, |record| {
            record.asks.last_mut().map(|ask| (ask.batch, ask.status) = (Some(0), Some(410)))
        }),
        (GoodRequestRefused, |record| record.fresh().map(|ask| ask.status = Some(500))),
        (NoRecovery, |record| {
            // A pinned batch that is still in the window is asked for twice.
            let Ask { prover, batch, .. } = record.asks.last()?.clone();
            let proved = |ask: &&mut Ask| {
                (&ask.prover, ask.batch, ask.status) == (&prover, batch, Some(200))
            };
            record.asks.iter_mut().filter(proved).for_each(|ask| ask.body[STALE] = 1);
            Some(())
        }),
        (NoRecovery, |record| {
            record.story.retain(|event| !matches!(event, Event::History { .. }));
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
            record.print(|it| matches!(it, Purpose::ProvePinned(..)), "/cosignatures", json!([]))
        }),
        (WrongTotals, |record| {
            record.print(|it| matches!(it, Purpose::Totals(_)), "/totals/0/total", json!("1"))
        }),
        (WrongBackup, |record| record.print(|it| it == Purpose::Backup, "/entries", json!(1))),
        (WrongBackup, |record| {
            // The first backup was begun, under load, only after a later batch had been saved.
            let late = record.story.iter().find_map(|event| match event {
                Event::Closing { at } => Some(*at),
                _ => None,
            })?;
            record.story.iter_mut().find_map(|event| match event {
                Event::Command(it) if it.purpose == Purpose::Backup && it.exit == Some(0) => {
                    it.span.began = late - 1;
                    Some(())
                }
                _ => None,
            })
        }),
        (WrongReconciliation, |record| {
            record.print(|it| matches!(it, Purpose::Reconcile { .. }), "/wrong_balance", json!(0))
        }),
    ]
}

fn rejected(code: &str) -> Answer {
    Answer::Rejected { code: code.into(), row: None }
}

fn is_status(purpose: Purpose) -> bool {
    purpose == Purpose::Status
}

fn is_receipt(purpose: Purpose) -> bool {
    matches!(purpose, Purpose::Prove(_))
}

impl Record {
    fn submit(&mut self, fits: impl Fn(&Answer) -> bool) -> Option<&mut Submit> {
        self.story.iter_mut().find_map(|event| match event {
            Event::Submit(submit) if fits(&submit.answer) => Some(submit),
            _ => None,
        })
    }

    fn saved(&mut self) -> Option<&mut Submit> {
        self.submit(|answer| matches!(answer, Answer::Saved { .. }))
    }

    fn rejected(&mut self, reason: &str) -> Option<&mut Submit> {
        self.submit(|answer| matches!(answer, Answer::Rejected { code, .. } if code == reason))
    }

    fn abandoned(&mut self) -> Option<&mut Abandoned> {
        self.story.iter_mut().find_map(|event| match event {
            Event::Abandoned(abandoned) => Some(abandoned),
            _ => None,
        })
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

    /// The oldest batch that a hub has.
    fn kept(&mut self, hub: &str) -> Option<&mut Kept> {
        self.story.iter_mut().rev().find_map(|event| match event {
            Event::Kept(kept) if kept.hub == hub && kept.has_delta => Some(kept),
            _ => None,
        })
    }

    fn answer_garbled(&mut self, is_in_rows: bool, outcome: &str) -> Option<()> {
        let body = json!({ "outcome": outcome }).to_string().into();
        self.story
            .iter_mut()
            .find_map(|event| match event {
                Event::Garbled(garbled) => Some(garbled),
                _ => None,
            })
            .map(|garbled| *garbled = Garbled { id: garbled.id, is_in_rows, status: 200, body })
    }

    fn polls(&mut self) -> impl Iterator<Item = &mut Poll> {
        self.story.iter_mut().filter_map(|event| match event {
            Event::Poll(poll) => Some(poll),
            _ => None,
        })
    }

    fn last_poll_of_first_roster(&mut self) -> Option<&mut Poll> {
        self.story.iter_mut().rev().find_map(|event| match event {
            Event::PollOfFirstRoster(poll) => Some(poll),
            _ => None,
        })
    }

    /// Those that nodes passed on.
    fn rosters(&mut self) -> impl Iterator<Item = &mut String> {
        self.story.iter_mut().filter_map(|event| match event {
            Event::Roster { text, .. } => Some(text),
            _ => None,
        })
    }

    /// Adds a submit that is fenced, of an id that nothing else names.
    fn fence(&mut self, ticket: u64, attempts: u32) -> Option<&mut Submit> {
        let like = self.rejected("not_after")?.clone();
        let again = Submit {
            id: 5_000_000,
            way: Way::Request,
            ticket,
            met_new_leader: true,
            attempts,
            answer: rejected("fenced"),
            ..like
        };
        match self.story.push_mut(Event::Submit(again)) {
            Event::Submit(again) => Some(again),
            _ => None,
        }
    }

    /// The first fresh answer at the newest root.
    fn fresh(&mut self) -> Option<&mut Ask> {
        let is_fresh = |ask: &Ask| ask.status == Some(200) && ask.body[STALE] == 0;
        self.asks.iter_mut().find(|ask| ask.batch.is_none() && is_fresh(ask))
    }

    fn history(&mut self) -> Option<&mut Vec<u8>> {
        self.story.iter_mut().rev().find_map(|event| match event {
            Event::History { headers, .. } => Some(headers),
            _ => None,
        })
    }

    /// Puts a genesis header with one bit flipped before every true one.
    fn forge_genesis(&mut self, place: usize) -> Option<()> {
        let mut header = self.history()?[..HEADER_BYTES].to_vec();
        header[place] ^= 1;
        self.story.insert(1, Event::Head { hub: "relay-1".into(), at: 0, header });
        Some(())
    }

    /// The last such command that gave an answer.
    fn command(&mut self, fits: fn(Purpose) -> bool) -> Option<&mut Command> {
        self.story.iter_mut().rev().find_map(|event| match event {
            Event::Command(it) if fits(it.purpose) && it.output.contains("\"root\"") => Some(it),
            _ => None,
        })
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
