//! Passing a body on to the followers while it is still arriving at the leader.
//!
//! To Raft this is only compression. Each end of a stream remembers the bytes that were sent ahead
//! on it, and an entry whose body turns out to begin with them is sent without them. Bytes that no
//! entry claims mean nothing, so a refused or broken upload needs no undoing. Each node's state
//! machine may watch them arrive, to prepare for an entry that may come.

use std::mem;

use bytes::{Bytes, BytesMut};
use tokio::sync::watch;

use super::messages::Streamed;
use crate::Command;
use crate::log::Logged;

/// What a node has of the newest body that is arriving: from a client if it leads, and otherwise
/// from its leader.
#[derive(Default)]
pub struct Arriving {
    serial: u64,
    parts: Vec<Bytes>,
}

/// Takes a command's body as it arrives. Drop it before proposing the command.
pub struct Forwarder {
    arriving: watch::Sender<Arriving>,
    part_bytes: usize,
    /// Taken with the first part, so a small body never displaces a large one.
    serial: Option<u64>,
    unsent: BytesMut,
}

impl Forwarder {
    pub(crate) fn new(arriving: watch::Sender<Arriving>, part_bytes: usize) -> Self {
        Self { arriving, part_bytes, serial: None, unsent: BytesMut::new() }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.unsent.extend_from_slice(bytes);
        if self.unsent.len() >= self.part_bytes.max(1) {
            let part = mem::take(&mut self.unsent).freeze();
            self.share(part);
        }
    }

    fn share(&mut self, part: Bytes) {
        self.arriving.send_if_modified(|arriving| {
            let serial = *self.serial.get_or_insert_with(|| {
                *arriving = Arriving { serial: arriving.serial + 1, parts: Vec::new() };
                arriving.serial
            });
            (arriving.serial == serial).then(|| arriving.parts.push(part)).is_some()
        });
    }
}

impl Drop for Forwarder {
    fn drop(&mut self) {
        self.arriving.send_if_modified(|arriving| {
            if Some(arriving.serial) == self.serial {
                arriving.parts.clear();
            }
            false
        });
    }
}

/// The next bytes of a body that may soon be appended.
pub struct Part {
    /// It begins a new body. Otherwise it follows straight on from the part before.
    pub is_first: bool,
    pub bytes: Bytes,
}

/// Reads bodies while they arrive. A slow reader misses the end of a body, or all of it, and holds
/// up nothing.
pub struct Arrivals {
    arriving: watch::Receiver<Arriving>,
    serial: u64,
    parts_read: usize,
}

impl Arrivals {
    pub(crate) fn new(arriving: watch::Receiver<Arriving>) -> Self {
        Self { arriving, serial: 0, parts_read: 0 }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> Part {
        let unread = |arriving: &Arriving| match arriving.serial == self.serial {
            true => self.parts_read,
            false => 0,
        };
        let news = self.arriving.wait_for(|arriving| unread(arriving) < arriving.parts.len());
        let news = news.await.ok().map(|arriving| {
            (arriving.serial, unread(&arriving), arriving.parts[unread(&arriving)].clone())
        });
        let Some((serial, place, bytes)) = news else { return std::future::pending().await };
        (self.serial, self.parts_read) = (serial, place + 1);
        Part { is_first: place == 0, bytes }
    }
}

/// The leader's end of one stream.
pub struct Sent {
    arrivals: Arrivals,
    parts: Vec<Bytes>,
}

impl Sent {
    pub fn new(arriving: watch::Receiver<Arriving>) -> Self {
        Self { arrivals: Arrivals::new(arriving), parts: Vec::new() }
    }

    /// Waits for a part that this stream has not carried, and counts it as sent. Cancel-safe.
    pub async fn next(&mut self) -> Streamed {
        let Part { is_first, bytes } = self.arrivals.next().await;
        if is_first {
            self.parts.clear();
        }
        self.parts.push(bytes.clone());
        Streamed::Ahead { is_first, part: bytes }
    }

    /// Cuts what was sent ahead from the first body that begins with it, and says which that is.
    pub fn claim(&mut self, entries: &mut [Logged]) -> Option<usize> {
        self.parts.first()?;
        let (place, rest) =
            entries.iter().enumerate().find_map(|(place, Logged { body, .. })| {
                let rest = self
                    .parts
                    .iter()
                    .try_fold(&body[..], |rest, part| rest.strip_prefix(&part[..]));
                Some((place, body.slice_ref(rest?)))
            })?;
        entries[place].body = rest;
        // The body that is arriving may be another that begins alike. It must then start again.
        (self.parts, self.arrivals.parts_read) = (Vec::new(), 0);
        Some(place)
    }
}

/// A follower's end of one stream. After a `None` the stream is of no more use.
pub struct Received {
    body: BytesMut,
    /// Shows the parts to this node's own [`Arrivals`].
    shown: Forwarder,
}

impl Received {
    pub fn new(arriving: watch::Sender<Arriving>) -> Self {
        Self { body: BytesMut::new(), shown: Forwarder::new(arriving, 0) }
    }

    pub fn add(&mut self, is_first: bool, part: Bytes) -> Option<()> {
        if is_first {
            self.clear();
        }
        self.extend(&part)?;
        if !part.is_empty() {
            self.shown.share(part);
        }
        Some(())
    }

    /// Puts back what [`Sent::claim`] cut.
    pub fn restore(&mut self, entry: &mut Logged) -> Option<()> {
        self.extend(&entry.body)?;
        // A copy, because the log keeps it and counts its length, not the room that it grew.
        entry.body = Bytes::copy_from_slice(&self.body);
        self.clear();
        Some(())
    }

    fn extend(&mut self, bytes: &[u8]) -> Option<()> {
        let fits = self.body.len() + bytes.len() <= Command::MAX_BODY_BYTES;
        fits.then(|| self.body.extend_from_slice(bytes))
    }

    fn clear(&mut self) {
        self.body.clear();
        self.shown = Forwarder::new(self.shown.arriving.clone(), 0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::LogId;
    use crate::log::Kind;

    struct Link(Sent, Received);

    impl Link {
        fn new(arriving: &watch::Sender<Arriving>) -> Self {
            Self(Sent::new(arriving.subscribe()), Received::new(watch::Sender::default()))
        }

        fn carry_a_part(&mut self) -> bool {
            let Some(Streamed::Ahead { is_first, part }) = self.0.next().now_or_never() else {
                return false;
            };
            self.1.add(is_first, part).is_some()
        }

        /// Checks that the bodies arrive whole, and gives how many bytes went with them.
        fn append(&mut self, bodies: &[&[u8]]) -> usize {
            let entry = |body: &&[u8]| Logged {
                id: LogId::GENESIS,
                kind: Kind::Command,
                head: Bytes::new(),
                body: body.to_vec().into(),
            };
            let mut entries: Vec<_> = bodies.iter().map(entry).collect();
            let claimed = self.0.claim(&mut entries);
            let carried = entries.iter().map(|entry| entry.body.len()).sum();
            if let Some(place) = claimed {
                self.1.restore(&mut entries[place]).unwrap();
            }
            assert!(entries.iter().map(|entry| &entry.body).eq(bodies));
            carried
        }
    }

    #[test]
    fn a_body_crosses_once_even_with_a_seal_in_its_middle() {
        let arriving = watch::Sender::default();
        let (mut link, mut forwarder) = (Link::new(&arriving), Forwarder::new(arriving, 4));
        forwarder.push(b"ab");
        assert!(!link.carry_a_part());
        forwarder.push(b"cd");
        assert!(link.carry_a_part());
        link.append(&[b""]);
        forwarder.push(b"efgh");
        assert!(link.carry_a_part());
        forwarder.push(b"ijkl");
        drop(forwarder);
        assert!(!link.carry_a_part());
        assert_eq!(link.append(&[b"abcdefgX", b"abcdefghijkl"]), 8 + 4);
    }

    #[test]
    fn no_mix_of_rival_and_abandoned_uploads_changes_a_body() {
        let (mut random, arriving) = (fastrand::Rng::with_seed(1), watch::Sender::default());
        let upload = || (Forwarder::new(arriving.clone(), 2), Vec::new());
        let (mut link, mut uploads, mut saved) = (Link::new(&arriving), [upload(), upload()], 0);
        for _ in 0..100_000 {
            let (forwarder, body) = &mut uploads[random.usize(0..2)];
            match random.u8(0..20) {
                0..10 => {
                    // Two values, so that bodies often begin alike.
                    body.push(random.u8(0..2));
                    forwarder.push(&body[body.len() - 1..]);
                }
                10..17 => _ = link.carry_a_part(),
                17 => saved += body.len() - link.append(&[body]),
                18 => (*forwarder, *body) = upload(),
                _ => link = Link::new(&arriving),
            }
        }
        assert!(saved > 1000);
    }

    #[test]
    fn a_follower_shows_each_body_from_its_start_and_none_of_it_once_it_is_logged() {
        let arriving = watch::Sender::default();
        let (mut arrivals, mut received) =
            (Arrivals::new(arriving.subscribe()), Received::new(arriving));
        let mut next = || arrivals.next().now_or_never().map(|part| (part.is_first, part.bytes));
        received.add(true, "ab".into());
        assert_eq!(next(), Some((true, "ab".into())));
        received.add(false, "cd".into());
        received.add(true, "ef".into());
        received.add(false, "gh".into());
        assert_eq!(next(), Some((true, "ef".into())));
        assert_eq!(next(), Some((false, "gh".into())));
        received.add(false, "ij".into());
        let (head, body) = Default::default();
        received.restore(&mut Logged { id: LogId::GENESIS, kind: Kind::Command, head, body });
        assert_eq!(next(), None);
    }

    #[test]
    fn a_follower_holds_no_more_than_the_largest_body() {
        let mut received = Received::new(watch::Sender::default());
        assert!(received.add(true, vec![0; Command::MAX_BODY_BYTES].into()).is_some());
        assert!(received.add(false, "a".into()).is_none());
    }
}
