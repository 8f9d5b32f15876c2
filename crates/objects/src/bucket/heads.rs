//! Reading MinIO's slots with HEAD.
//!
//! While one server of several is frozen, MinIO takes 30 s for each GET of an object that exists, and answers
//! a HEAD at once. So a slot's metadata repeats its bytes, deflated and in Base64. If those do not fit, it has
//! only the slot's link. The object itself is as ever, and is read whenever the metadata says too little.

use std::collections::VecDeque;
use std::io::Read;
use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::{DeflateDecoder, DeflateEncoder};
use object_store::path::Path;
use object_store::{Attribute, Attributes, Extensions, GetResult};
use parking_lot::Mutex;

use super::marks::FromMinio;
use crate::linked::HEAD_BYTES;

const KEY: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("rootbook-slot"));
/// An object's metadata may have 2,048 bytes, with its keys.
const MOST_CHARS: usize = 1_900;
const MOST_BYTES: usize = 16 << 10;
const SLOTS_KEPT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Server {
    /// It has yet to give or take an object.
    Unknown,
    Minio,
    /// Or MinIO behind a proxy that spoils a HEAD.
    Other,
}

pub struct Heads {
    server: Mutex<Server>,
    /// The last that were written or read, of those that the metadata has no room for.
    large_slots: Recent<Bytes>,
    /// Earlier releases wrote them. The first slots are read again and again, and need no HEAD before each GET.
    bare_slots: Recent<Path>,
}

/// Oldest first.
#[derive(Default)]
struct Recent<T>(Mutex<VecDeque<T>>);

impl<T: Clone + PartialEq> Recent<T> {
    fn add(&self, new: &T) {
        let mut kept = self.0.lock();
        if !kept.contains(new) {
            kept.push_back(new.clone());
        }
        if kept.len() > SLOTS_KEPT {
            kept.pop_front();
        }
    }

    fn find(&self, is_wanted: impl Fn(&T) -> bool) -> Option<T> {
        self.0.lock().iter().find(|it| is_wanted(it)).cloned()
    }
}

impl Heads {
    pub fn new(may_be_minio: bool) -> Self {
        let server = if may_be_minio { Server::Unknown } else { Server::Other };
        Self {
            server: server.into(),
            large_slots: Recent::default(),
            bare_slots: Recent::default(),
        }
    }

    pub fn server(&self) -> Server {
        *self.server.lock()
    }

    /// Of an answer that was a success.
    pub fn note_answer(&self, answer: &Extensions) {
        let mut server = self.server.lock();
        if *server == Server::Unknown {
            *server =
                if answer.get::<FromMinio>().is_some() { Server::Minio } else { Server::Other };
        }
    }

    pub fn give_up(&self) {
        *self.server.lock() = Server::Other;
    }

    pub fn is_bare(&self, path: &Path) -> bool {
        self.bare_slots.find(|it| it == path).is_some()
    }

    /// For a slot that is about to be written.
    pub fn metadata_of(&self, object: &Bytes) -> Attributes {
        if self.server() == Server::Other {
            return Attributes::new();
        }
        let whole = (object.len() <= MOST_BYTES).then(|| encode(object));
        let value = whole.filter(|it| it.len() <= MOST_CHARS).unwrap_or_else(|| {
            self.keep(object);
            encode(&object[..HEAD_BYTES])
        });
        Attributes::from_iter([(KEY, value)])
    }

    /// For a slot that had to be read.
    pub fn keep(&self, object: &Bytes) {
        self.large_slots.add(object);
    }

    /// What a GET of `range` would give, if that follows from the answer to a HEAD.
    pub fn bytes_in(&self, head: &GetResult, range: Option<&Range<u64>>) -> Option<Bytes> {
        let front = head.attributes.get(&KEY).and_then(|value| decode(value));
        let Some(front) = front.filter(|it| it.len() >= HEAD_BYTES) else {
            self.bare_slots.add(&head.meta.location);
            return None;
        };
        let wanted = range.map_or(0..head.meta.size, Range::clone);
        let wanted = usize::try_from(wanted.start).ok()?..usize::try_from(wanted.end).ok()?;
        // A link has a random mark and the checksum of the rest, so it stands for one object.
        let kept = || self.large_slots.find(|it| it.starts_with(&front));
        let known = if wanted.end <= front.len() { front } else { kept()? };
        known.get(wanted).map(|bytes| known.slice_ref(bytes))
    }
}

fn encode(bytes: &[u8]) -> String {
    let mut deflated = Vec::new();
    let mut encoder = DeflateEncoder::new(bytes, Compression::default());
    encoder.read_to_end(&mut deflated).expect("it reads from memory");
    BASE64_STANDARD.encode(deflated)
}

fn decode(value: &str) -> Option<Bytes> {
    let (deflated, mut bytes) = (BASE64_STANDARD.decode(value).ok()?, Vec::new());
    DeflateDecoder::new(&deflated[..]).take(MOST_BYTES as u64).read_to_end(&mut bytes).ok()?;
    Some(bytes.into())
}
