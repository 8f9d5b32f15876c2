//! Everything that can be wrong with a batch, and what an auditor must do about each.

use rootbook_model::{Draft, Entry, LEDGER, LEDGER_SEEDS, Model, SECRET, Write};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

use crate::delivery::{Delivery, accepted};
use crate::{Expected, Hex, Request, Step};

#[derive(Clone, Copy, Debug)]
pub struct Forgery {
    pub name: &'static str,
    kind: Kind,
}

/// Each function gives `None` if the batch has nothing for it to work on.
#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The ledger signs it. Auditors of both forms halt on the named fault.
    Signed(&'static str, fn(&mut Scene<'_>) -> Option<()>),
    /// The same, but a blind auditor cannot see it.
    SignedOpen(&'static str, fn(&mut Scene<'_>) -> Option<()>),
    /// The ledger did not sign it, or it is not next. It is refused, and the true batch accepted.
    Unsigned(fn(&mut Scene<'_>) -> Option<()>),
    /// Bytes are damaged on the way, with the same outcome.
    Damaged(fn(&mut Delivery) -> Option<()>),
    /// The true batch is followed by another with its number.
    Fork { as_header: bool },
    /// A signed fault that the header and table show, with the slices held back.
    Withheld(&'static str, fn(&mut Scene<'_>) -> Option<()>),
}

/// A batch being forged.
struct Scene<'a> {
    before: &'a Model,
    after: &'a Model,
    draft: Draft,
    /// The slice with the most records.
    slice: usize,
    /// Changes that slice's bytes, before they are bound and signed.
    rewrite: Option<fn(&mut Vec<u8>)>,
}

impl Scene<'_> {
    fn header(&mut self, change: impl FnOnce(&mut Header, &Header)) -> Option<()> {
        change(&mut self.draft.header, &self.before.head?);
        Some(())
    }

    fn summary(&mut self, change: impl FnOnce(&mut SliceSummary)) -> Option<()> {
        change(&mut self.draft.table[self.slice]);
        self.draft.bind_root();
        Some(())
    }

    fn records(&mut self, change: impl FnOnce(&mut Vec<Entry>) -> Option<()>) -> Option<()> {
        change(&mut self.draft.slices[self.slice])?;
        self.draft.bind_slice(self.slice);
        Some(())
    }

    /// Adds a record in its place, leaving the subtree as it is.
    fn add(&mut self, entry: Entry) -> Option<()> {
        self.slice = self.after.slicing.slice_of(&entry.blind.path);
        self.records(|records| {
            let place =
                records.binary_search_by_key(&entry.blind.path, |it| it.blind.path).err()?;
            records.insert(place, entry);
            Some(())
        })
    }

    /// Gives another asset to a record for an existing entry.
    fn swap_asset(&mut self, of_a_delete: bool) -> Option<()> {
        let (before, count) = (self.before, self.after.assets.count() as AssetIndex);
        let is_apt = |entry: &Entry| {
            before.entries.contains_key(&entry.blind.path) && entry.open.is_delete() == of_a_delete
        };
        self.slice = self.draft.slices.iter().position(|slice| slice.iter().any(is_apt))?;
        self.records(|records| {
            let entry = records.iter_mut().find(|entry| is_apt(entry)).filter(|_| count > 1)?;
            entry.open.asset = (entry.open.asset + 1) % count;
            Some(())
        })
    }

    /// Lists the names, then one more, so that the header still follows the last.
    fn list_assets(&mut self, names: &[Asset], last: &str) -> Option<()> {
        let count = names.len() as u32 + 1;
        self.draft.assets = [&b"RBA\x01"[..], &count.to_be_bytes()].concat();
        for name in names.iter().map(Asset::as_str).chain([last]) {
            self.draft.assets.push(name.len() as u8);
            self.draft.assets.extend(name.bytes());
        }
        let digest = Digest::of(&self.draft.assets);
        self.header(|header, _| (header.asset_count, header.assets) = (count, digest))
    }

    fn rewrite(&mut self, rewrite: fn(&mut Vec<u8>)) -> Option<()> {
        self.rewrite = Some(rewrite);
        Some(())
    }

    /// What a blind auditor does with a fault that only the open form shows.
    fn unseen(self, honest: &Draft) -> Vec<Step> {
        let step = |draft: &Draft, expect| Delivery::of(draft, Form::Blind).into_batch(expect);
        if self.draft.table[self.slice].blind != honest.table[self.slice].blind {
            return vec![step(&self.draft, Expected::Refused)];
        }
        let mut model = self.after.clone();
        let forged = self.draft.sign().signed.header;
        model.head = Some(forged);
        let mut later = model.commit(&[]);
        (later.header.asset_count, later.header.assets) = (forged.asset_count, forged.assets);
        [self.draft, later]
            .iter()
            .map(|it| step(it, accepted(it, Form::Blind, BatchNumber::GENESIS)))
            .collect()
    }

    fn deliver(mut self, form: Form) -> Delivery {
        let Some(rewrite) = self.rewrite else { return Delivery::of(&self.draft, form) };
        let mut bytes = self.draft.slice_bytes(form, self.slice);
        rewrite(&mut bytes);
        let summary = &mut self.draft.table[self.slice];
        (summary.open, summary.blind) = (Digest::of(&bytes), Digest::of(&bytes));
        let mut delivery = Delivery::of(&self.draft, form);
        delivery.slices[self.slice] = bytes;
        delivery
    }
}

fn flip_last(bytes: &mut [u8]) -> Option<()> {
    *bytes.last_mut()? ^= 1;
    Some(())
}

use Kind::{Damaged, Fork, Signed, SignedOpen, Unsigned, Withheld};

const fn forgery(name: &'static str, kind: Kind) -> Forgery {
    Forgery { name, kind }
}

#[rustfmt::skip]
pub const FORGERIES: &[Forgery] = &[
    forgery("another previous header", Signed("broken link", |s| flip_last(&mut s.draft.header.previous.0))),
    forgery("another pre-root", Signed("broken link", |s| flip_last(&mut s.draft.header.pre_root.0))),
    forgery("the same id again", Signed("broken link", |s| s.header(|new, old| new.id = old.id))),
    forgery("time going back", Signed("broken link", |s| s.header(|new, old| new.time_ms = old.time_ms - 1))),
    forgery("a trusted key that was not named", Signed("broken link", |s| {
        s.draft.signer = LEDGER_SEEDS[1];
        Some(())
    })),
    forgery("another asset list of the same length", Signed("broken link", |s| {
        s.header(|new, old| (new.asset_count, new.assets) = (old.asset_count, Digest::ZERO))
    })),
    forgery("a root that the table does not make", Signed("incoherent", |s| flip_last(&mut s.draft.header.post_root.0))),
    forgery("a hash with no entries", Signed("incoherent", |s| {
        s.summary(|summary| summary.subtree = Subtree { hash: Hash([7; 32]), count: 0 })
    })),
    forgery("another subtree", Signed("subtree", |s| {
        s.summary(|summary| summary.subtree = Subtree { hash: Hash([7; 32]), count: summary.subtree.count.max(1) })
    })),
    forgery("an entry too many", Signed("subtree", |s| {
        s.after.in_slice(s.slice).next()?;
        s.summary(|summary| summary.subtree.count += 1)
    })),
    forgery("a change left out of the delta", Signed("subtree", |s| s.records(|records| records.pop().map(drop)))),
    forgery("records out of order", Signed("disordered", |s| {
        s.records(|records| (records.len() > 1).then(|| records.swap(0, 1)))
    })),
    forgery("a record twice", Signed("disordered", |s| {
        s.records(|records| records.last().copied().map(|last| records.push(last)))
    })),
    forgery("a record from another slice", Signed("disordered", |s| {
        let stray = *s.draft.slices[s.slice].first().filter(|_| s.draft.slices.len() > 1)?;
        s.slice ^= 1;
        s.records(|records| {
            records.push(stray);
            records.sort_by_key(|entry| entry.blind.path);
            Some(())
        })
    })),
    forgery("an unchanged value", Signed("no-op", |s| {
        let is_kept = |entry: &&Entry| s.before.entries.get(&entry.blind.path) == Some(entry);
        s.add(*s.after.entries.values().find(is_kept)?)
    })),
    forgery("a delete of an absent entry", Signed("no-op", |s| {
        let asset = s.after.assets.get(0)?.as_str();
        s.add(s.after.clone().entry(&Write::row("nobody", asset, 0)))
    })),
    forgery("a slice with a byte too many", Signed("malformed", |s| s.rewrite(|bytes| bytes.push(0)))),
    forgery("a slice of another batch", Signed("malformed", |s| s.rewrite(|bytes| bytes[4] ^= 1))),
    forgery("a slice with another number", Signed("malformed", |s| s.rewrite(|bytes| bytes[12] ^= 1))),
    forgery("a slice with a huge count", Signed("malformed", |s| s.rewrite(|bytes| bytes[13] ^= 0x80))),
    forgery("a slice of another version", Signed("malformed", |s| s.rewrite(|bytes| bytes[3] = 2))),
    forgery("an understated total", SignedOpen("totals", |s| {
        let mut totals = s.after.totals(s.slice);
        totals.remove(&OpenRecord { amount: Amount(1), ..s.after.in_slice(s.slice).next()?.open });
        let blinder = SECRET.blinder(&LEDGER, s.draft.header.batch, s.slice);
        s.summary(|summary| summary.totals = Totals::commitment(&totals.digest(), &blinder))
    })),
    forgery("wrong totals for an untouched slice", SignedOpen("totals", |s| {
        s.slice = s.draft.slices.iter().position(Vec::is_empty)?;
        s.summary(|summary| summary.totals = Digest::ZERO)
    })),
    forgery("another blind form", SignedOpen("blind digest", |s| s.summary(|summary| summary.blind = Digest::ZERO))),
    forgery("an asset past the list's end", SignedOpen("unknown asset", |s| {
        let count = s.after.assets.count() as AssetIndex;
        s.records(|records| records.first_mut().map(|entry| entry.open.asset = count))
    })),
    forgery("a known tag with another asset", SignedOpen("other asset", |s| s.swap_asset(false))),
    forgery("a delete naming another asset", SignedOpen("other asset", |s| s.swap_asset(true))),
    forgery("an asset renamed", SignedOpen("bad assets", |s| {
        let mut names = s.after.assets.names();
        *names.first_mut().filter(|_| s.before.assets.count() > 0)? = "RENAMED".parse().ok()?;
        s.list_assets(&names, "EXTRA")
    })),
    forgery("an asset listed twice", SignedOpen("bad assets", |s| {
        s.list_assets(&s.after.assets.names(), s.after.assets.get(0)?.as_str())
    })),
    forgery("an asset in lower case", SignedOpen("bad assets", |s| s.list_assets(&s.after.assets.names(), "extra"))),
    forgery("a miscounted asset list", SignedOpen("bad assets", |s| s.header(|new, _| new.asset_count += 1))),
    forgery("an unknown key", Unsigned(|s| {
        s.draft.signer = 0x99;
        Some(())
    })),
    forgery("another ledger", Unsigned(|s| flip_last(&mut s.draft.header.ledger.0))),
    forgery("a batch skipped", Unsigned(|s| s.header(|new, _| new.batch += 1))),
    forgery("a damaged signature", Damaged(|it| flip_last(&mut it.published[..SignedHeader::BYTES - 1]))),
    forgery("a damaged header", Damaged(|it| flip_last(&mut it.published[..60]))),
    forgery("a damaged table", Damaged(|it| flip_last(&mut it.published))),
    forgery("a table cut short", Damaged(|it| it.published.pop().map(drop))),
    forgery("a damaged first slice", Damaged(|it| flip_last(it.slices.first_mut()?))),
    forgery("a damaged last slice", Damaged(|it| flip_last(it.slices.last_mut()?))),
    forgery("a slice missing", Damaged(|it| it.slices.pop().map(drop))),
    forgery("a damaged asset list", Damaged(|it| flip_last(it.assets.as_mut()?))),
    forgery("a second batch with one number", Fork { as_header: false }),
    forgery("a second header seen elsewhere", Fork { as_header: true }),
    forgery("a new value twice", Signed("disordered", |s| s.records(|records| {
        let place = records.iter().position(|entry| !entry.blind.is_delete())?;
        records.insert(place, records[place]);
        Some(())
    }))),
    forgery("a broken link, and no slices", Withheld("broken link", |s| flip_last(&mut s.draft.header.previous.0))),
    forgery("an incoherent table, and no slices", Withheld("incoherent", |s| flip_last(&mut s.draft.header.post_root.0))),
];

impl Forgery {
    /// The steps that take the place of the true batch, which took `before` to `after`.
    pub fn steps(
        self,
        form: Form,
        before: &Model,
        after: &Model,
        draft: &Draft,
    ) -> Option<Vec<Step>> {
        let slice = (0..draft.slices.len()).max_by_key(|&slice| draft.slices[slice].len())?;
        let mut scene = Scene { before, after, draft: draft.clone(), slice, rewrite: None };
        let honest = |expect| Delivery::of(draft, form).into_batch(expect);
        let accept = honest(accepted(draft, form, BatchNumber::GENESIS));
        let halted =
            |fault: &str| Expected::Halted { batch: draft.header.batch, fault: fault.to_owned() };
        Some(match self.kind {
            SignedOpen(_, forge) if form == Form::Blind => {
                // Crafted entries have no open form to forge.
                after.assets.get(0)?;
                forge(&mut scene)?;
                scene.unseen(draft)
            }
            Signed(fault, forge) | SignedOpen(fault, forge) => {
                forge(&mut scene)?;
                vec![scene.deliver(form).into_batch(halted(fault)), honest(halted(fault))]
            }
            Withheld(fault, forge) => {
                forge(&mut scene)?;
                vec![
                    Delivery { slices: Vec::new(), ..scene.deliver(form) }
                        .into_batch(halted(fault)),
                ]
            }
            Unsigned(forge) => {
                forge(&mut scene)?;
                vec![
                    scene.deliver(form).into_batch(Expected::Refused),
                    accept,
                    honest(Expected::Refused),
                ]
            }
            Damaged(damage) => {
                let mut delivery = scene.deliver(form);
                damage(&mut delivery)?;
                vec![delivery.into_batch(Expected::Refused), accept]
            }
            Fork { as_header: false } => {
                scene.draft.header.id.0 += 1;
                vec![accept, scene.deliver(form).into_batch(halted("fork"))]
            }
            Fork { as_header: true } => {
                let shown = |draft: &Draft, expect| {
                    let header = Hex(draft.sign().signed.encode());
                    Step { request: Request::Header { header }, expect }
                };
                scene.draft.header.id.0 += 1;
                let by_a_stranger = Draft { signer: 0x99, ..scene.draft.clone() };
                let later = after.clone().commit(&[]);
                vec![
                    accept,
                    Delivery::of(&later, form).into_batch(accepted(
                        &later,
                        form,
                        BatchNumber::GENESIS,
                    )),
                    shown(draft, Expected::Ok(serde_json::json!({}))),
                    shown(&by_a_stranger, Expected::Refused),
                    shown(&scene.draft, halted("fork")),
                ]
            }
        })
    }
}
