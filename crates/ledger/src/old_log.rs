//! The batches that a stopped node's log has sealed. Its archive is written behind, so it may lack
//! the last of them though they were published.

use std::io;

use rootbook_consensus::{Entry, LogId, Remains};
use rootbook_host::Disk;
use rootbook_protocol::{Header, HeaderHash, PublicKey};

use crate::docket::Docket;
use crate::record::{Motion, Record};
use crate::state::State;
use crate::verdict::Verdict;

pub struct OldLog {
    /// The batch of its checkpoint, which was certainly published. 0 without one.
    pub checkpoint_batch: u64,
    /// Each batch since. A later leader may have voided a seal that was never committed.
    pub sealed: Vec<Sealed>,
    pub last: Option<LogId>,
    /// Where it ended before it was damaged.
    pub lost_up_to: Option<LogId>,
}

pub struct Sealed {
    pub batch: u64,
    pub id: u64,
    pub header: HeaderHash,
    pub(crate) motion: Motion,
    pub(crate) next_key: PublicKey,
}

impl OldLog {
    /// Reads a node's `data/` folder, and changes no file. Blocks.
    pub fn read(data: &dyn Disk) -> io::Result<Self> {
        let Remains { checkpoint, entries, last, lost_up_to } = Remains::read(data)?;
        let mut log = Self { checkpoint_batch: 0, sealed: Vec::new(), last, lost_up_to };
        let Some(checkpoint) = checkpoint else { return Ok(log) };
        let too_new = || io::Error::other("its log is from a later version");
        let State { batch, mut next_key, .. } =
            State::decode(&checkpoint.state).ok_or_else(too_new)?;
        log.checkpoint_batch = batch;

        let mut docket = Docket::default();
        for Entry { id, command } in entries {
            docket.append(id, Record::decode(command).ok_or_else(too_new)?);
        }
        docket.commit(u64::MAX);
        while let Some((_, verdict)) = docket.decided() {
            let (_, motion) = docket.live().next().expect("a decided motion is live");
            match verdict {
                Verdict::Publish { id, batch, header } => {
                    log.sealed.push(Sealed { batch, id, header, motion: motion.clone(), next_key });
                }
                Verdict::ChangeKey { key } => next_key = key,
                _ => {}
            }
            docket.close_decided();
        }
        Ok(log)
    }

    pub fn newest_batch(&self) -> u64 {
        self.sealed.last().map_or(self.checkpoint_batch, |sealed| sealed.batch)
    }

    /// Whether `header` shows that one of the seals was voided, and with it all later ones.
    pub fn is_overruled_by(&self, header: &Header) -> bool {
        self.sealed.iter().any(|sealed| match header.batch.checked_sub(sealed.batch) {
            Some(0) => sealed.header != header.hash(),
            Some(1) => sealed.header != header.previous,
            _ => false,
        })
    }
}
