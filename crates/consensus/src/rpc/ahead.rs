//! Passing a body on to the followers while it is still arriving at the leader.
//!
//! To Raft this is only compression. Each end of a stream remembers the bytes that were sent ahead
//! on it, and an entry whose body turns out to begin with them is sent without them. Bytes that no
//! entry claims mean nothing, so a refused or broken upload needs no undoing.

use std::mem;

use bytes::{Bytes, BytesMut};
use tokio::sync::watch;

use super::messages::Streamed;
use crate::Command;
use crate::log::Logged;

/// What the leader has of the newest body that is arriving.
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
        if self.unsent.len() < self.part_bytes.max(1) {
            return;
        }
        let part = mem::take(&mut self.unsent).freeze();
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

/// The leader's end of one stream.
pub struct Sent {
    arriving: watch::Receiver<Arriving>,
    serial: u64,
    parts: Vec<Bytes>,
}

impl Sent {
    pub fn new(arriving: watch::Receiver<Arriving>) -> Self {
        Self { arriving, serial: 0, parts: Vec::new() }
    }

    /// Waits for a part that this stream has not carried, and counts it as sent. Cancel-safe.
    pub async fn next(&mut self) -> Streamed {
        let carried = |arriving: &Arriving| match arriving.serial == self.serial {
            true => self.parts.len(),
            false => 0,
        };
        let news = self.arriving.wait_for(|arriving| carried(arriving) < arriving.parts.len());
        let news = news.await.ok().map(|arriving| {
            (arriving.serial, carried(&arriving), arriving.parts[carried(&arriving)].clone())
        });
        let Some((serial, place, part)) = news else { return std::future::pending().await };
        self.serial = serial;
        self.parts.truncate(place);
        self.parts.push(part.clone());
        Streamed::Ahead { is_first: place == 0, part }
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
        self.parts.clear();
        Some(place)
    }
}

/// A follower's end of one stream. After a `None` the stream is of no more use.
#[derive(Default)]
pub struct Received(BytesMut);

impl Received {
    pub fn add(&mut self, is_first: bool, part: &[u8]) -> Option<()> {
        if is_first {
            self.0.clear();
        }
        let fits = self.0.len() + part.len() <= Command::MAX_BODY_BYTES;
        fits.then(|| self.0.extend_from_slice(part))
    }

    /// Puts back what [`Sent::claim`] cut.
    pub fn restore(&mut self, entry: &mut Logged) -> Option<()> {
        self.add(false, &entry.body)?;
        // A copy, because the log keeps it and counts its length, not the room that it grew.
        entry.body = Bytes::copy_from_slice(&self.0);
        self.0.clear();
        Some(())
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
            Self(Sent::new(arriving.subscribe()), Received::default())
        }

        fn carry_a_part(&mut self) -> bool {
            let Some(Streamed::Ahead { is_first, part }) = self.0.next().now_or_never() else {
                return false;
            };
            self.1.add(is_first, &part).is_some()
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
    fn a_follower_holds_no_more_than_the_largest_body() {
        let mut received = Received::default();
        assert!(received.add(true, &vec![0; Command::MAX_BODY_BYTES]).is_some());
        assert!(received.add(false, &[0]).is_none());
    }
}
