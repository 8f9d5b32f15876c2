//! Faults of the store and the anchor.

use anyhow::Result;
use rootbook_objects::Objects;

use super::kinds::Fault;
use crate::sabotage::{Mailbox, Outside, Trouble};

const SPAN_BATCHES: u64 = 64;
const MOST_NAMES: usize = 1000;

impl Fault<'_> {
    /// Mostly for every node, and otherwise for about half of them.
    pub(super) async fn trouble(&mut self, part: Outside, trouble: Trouble) -> Result<()> {
        let is_for_all = self.random.u8(..4) > 0;
        let mut nodes = self.stage.nodes(|_| true);
        nodes.retain(|_| is_for_all || self.random.bool());
        let mailboxes = Vec::from_iter(nodes.iter().map(|it| Mailbox::of(&self.stage.folder(it))));
        mailboxes.iter().try_for_each(|it| it.send_trouble(part, Some(trouble)))?;
        self.linger().await;
        mailboxes.iter().try_for_each(|it| it.send_trouble(part, None))
    }

    pub(super) fn absence(&mut self) -> Trouble {
        let flaky = Trouble::Flaky { percent: self.random.u8(10..70) };
        [Trouble::Refusing, Trouble::Silent, flaky][self.random.usize(..3)]
    }

    /// Loses, cuts short or garbles a batch, a small block or its fronts. Each can be mended from
    /// the others of its span, so no span is struck twice. Gives whether there was one to strike.
    pub(super) async fn damage_store(&mut self) -> Result<bool> {
        let history = self.stage.cluster.history()?;
        let objects = history.objects();
        let mut spans = Vec::from_iter(0..=self.stage.clients.head() / SPAN_BATCHES);
        spans.retain(|span| !self.stage.damaged_spans.lock().contains(span));
        self.random.shuffle(&mut spans);
        for span in spans {
            let Some(name) = self.object_of(span, &**objects).await? else { continue };
            let Some(bytes) = objects.read(&name).await? else { continue };
            if !self.stage.damaged_spans.lock().insert(span) {
                continue;
            }
            objects.remove(&name).await?;
            let mut bytes = bytes.to_vec();
            let place = self.random.usize(..bytes.len());
            match self.random.u8(..3) {
                0 => bytes.truncate(place),
                1 => bytes[place] ^= 1 << self.random.u8(..8),
                _ => {
                    eprintln!("lost {name}");
                    return Ok(true);
                }
            }
            eprintln!("damaged {name} at byte {place}, leaving {}", bytes.len());
            let _a_node_may_be_quicker = objects.create(&name, bytes.into()).await?;
            return Ok(true);
        }
        Ok(false)
    }

    async fn object_of(&mut self, span: u64, objects: &dyn Objects) -> Result<Option<String>> {
        let first = span * SPAN_BATCHES + 1;
        let block = |first| format!("recent/small-blocks/{}/", numbered(first));
        // Only the next block shows that this one was ever made.
        let is_packed = objects.read(&(block(first + SPAN_BATCHES) + "manifest")).await?.is_some();
        Ok(match self.random.u8(..3) {
            0 if is_packed => Some(format!("kept/fronts/{}", numbered(first))),
            1 if is_packed => {
                self.random.choice(objects.list(&block(first), None, MOST_NAMES).await?)
            }
            _ => {
                let last = self.stage.clients.head().min(first + SPAN_BATCHES - 1);
                let batch = self.random.u64(first..=last.max(first));
                Some(format!("recent/batches/{}", numbered(batch)))
            }
        })
    }
}

fn numbered(batch: u64) -> String {
    format!("{:06}/{:03}/{:03}", batch / 1_000_000, batch / 1000 % 1000, batch % 1000)
}
