//! One message as bytes: its length, its fields in postcard, and then its entries' bodies.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Command;
use crate::log::Logged;

/// Room for the largest entry, or the largest checkpoint.
const MAX_BYTES: usize = Command::MAX_BODY_BYTES + (1 << 20);
const LENGTH_BYTES: usize = 4;

/// The parts to send one after another. Bodies are shared, not copied.
pub fn encode(fields: &impl Serialize, entries: &[Logged]) -> Vec<Bytes> {
    let sized: Vec<_> = entries.iter().map(|entry| (entry, entry.body.len())).collect();
    let mut front = postcard::to_extend(&(fields, sized), vec![0; LENGTH_BYTES])
        .expect("messages hold nothing that postcard refuses");
    let bodies = entries.iter().map(|entry| entry.body.clone()).filter(|body| !body.is_empty());
    let length = front.len() - LENGTH_BYTES + bodies.clone().map(|body| body.len()).sum::<usize>();
    front[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
    [front.into()].into_iter().chain(bodies).collect()
}

pub fn decode<T: DeserializeOwned>(mut frame: Bytes) -> io::Result<(T, Vec<Logged>)> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "malformed Raft message");
    if frame.try_get_u32().ok() != Some(frame.len() as u32) {
        return Err(malformed());
    }
    let ((fields, sized), rest): ((T, Vec<(Logged, usize)>), _) =
        postcard::take_from_bytes(&frame).map_err(|_| malformed())?;
    let mut bodies = frame.slice_ref(rest);
    let mut entries = Vec::with_capacity(sized.len());
    for (entry, body_bytes) in sized {
        if body_bytes > bodies.len().min(Command::MAX_BODY_BYTES)
            || entry.head.len() > Command::MAX_HEAD_BYTES
        {
            return Err(malformed());
        }
        entries.push(Logged { body: bodies.split_to(body_bytes), ..entry });
    }
    if bodies.is_empty() { Ok((fields, entries)) } else { Err(malformed()) }
}

/// All at once, since under TLS each write is a record, a system call and a packet of its own.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), parts: Vec<Bytes>) -> io::Result<()> {
    let mut slices = Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)));
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    stream.flush().await
}

pub async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(T, Vec<Logged>)> {
    let length = stream.read_u32().await?;
    if length as usize > MAX_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "oversized Raft message"));
    }
    let mut frame = BytesMut::with_capacity(LENGTH_BYTES + length as usize);
    frame.put_u32(length);
    let mut rest = stream.take(length.into());
    while rest.limit() > 0 {
        if rest.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    decode(frame.freeze())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Kind;
    use crate::{LogId, Term};

    fn sample() -> (Vec<Logged>, Vec<u8>) {
        let entry = |index, body: &'static str| Logged {
            id: LogId { term: Term(3), index },
            kind: Kind::Command,
            head: "head".into(),
            body: body.into(),
        };
        let entries = vec![entry(1, "first"), entry(2, ""), entry(3, "third")];
        let bytes = encode(&7u64, &entries).concat();
        (entries, bytes)
    }

    #[test]
    fn a_frame_decodes_only_at_its_own_length() {
        let (entries, bytes) = sample();
        assert_eq!(decode::<u64>(bytes.clone().into()).unwrap(), (7, entries));
        for length in (0..bytes.len() + 3).filter(|&length| length != bytes.len()) {
            let mut other = bytes.clone();
            other.resize(length, 0);
            assert!(decode::<u64>(other.clone().into()).is_err());
            if let Some(prefix) = other.first_chunk_mut() {
                *prefix = ((length - LENGTH_BYTES) as u32).to_be_bytes();
                assert!(decode::<u64>(other.into()).is_err());
            }
        }
    }

    #[test]
    fn no_changed_byte_makes_the_decoder_panic_or_miss_it() {
        let (entries, bytes) = sample();
        for at in 0..bytes.len() {
            for mask in 1..=u8::MAX {
                let mut other = bytes.clone();
                other[at] ^= mask;
                assert_ne!(decode::<u64>(other.into()).ok(), Some((7, entries.clone())));
            }
        }
    }
}
