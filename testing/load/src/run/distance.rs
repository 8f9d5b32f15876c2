//! Plays the way between a user and a proof server: its round trips, slow start and speed.
//!
//! Only what the server sends is held back. So the server waits as long for each request as it would
//! for a real user's, but its own writes never stall.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rootbook_io::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// Ten segments, as in Linux. It doubles with each round trip that fills it.
const FIRST_WINDOW_BYTES: usize = 14_600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Distance {
    pub round_trip: Duration,
    pub a_byte: Duration,
}

impl Distance {
    /// 400 kbit/s.
    pub const SLOW_PHONE: Self =
        Self { round_trip: Duration::from_millis(400), a_byte: Duration::from_micros(20) };
}

pub struct Far {
    stream: Box<dyn Stream>,
    distance: Distance,
    round_trips: Arc<AtomicU64>,
    window_bytes: usize,
    /// What may still come in this round trip. `None` until the answer to the last write begins.
    left_bytes: Option<usize>,
    on_its_way: BytesMut,
    arrival: Option<Pin<Box<Sleep>>>,
}

impl Far {
    pub fn new(stream: Box<dyn Stream>, distance: Distance, round_trips: Arc<AtomicU64>) -> Self {
        Self {
            stream,
            distance,
            round_trips,
            window_bytes: FIRST_WINDOW_BYTES,
            left_bytes: None,
            on_its_way: BytesMut::new(),
            arrival: None,
        }
    }

    fn time_for(&mut self, bytes: usize) -> Duration {
        let mut trips = u32::from(self.left_bytes.is_none());
        let mut left = self.left_bytes.unwrap_or(self.window_bytes);
        while left < bytes {
            self.window_bytes *= 2;
            left += self.window_bytes;
            trips += 1;
        }
        self.left_bytes = Some(left - bytes);
        self.round_trips.fetch_add(trips.into(), Ordering::Relaxed);
        self.distance.round_trip * trips + self.distance.a_byte * bytes as u32
    }
}

impl AsyncRead for Far {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.on_its_way.is_empty() {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            let sent = &buffer.filled()[before..];
            let time = if sent.is_empty() { Duration::ZERO } else { self.time_for(sent.len()) };
            if time.is_zero() {
                return Poll::Ready(Ok(()));
            }
            self.on_its_way.extend_from_slice(sent);
            self.arrival = Some(Box::pin(sleep(time)));
            buffer.set_filled(before);
        }
        if let Some(arrival) = &mut self.arrival {
            ready!(arrival.as_mut().poll(context));
        }
        let count = self.on_its_way.len().min(buffer.remaining());
        buffer.put_slice(&self.on_its_way[..count]);
        self.on_its_way.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Far {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.left_bytes = None;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.left_bytes = None;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_takes_a_round_trip_and_one_more_for_each_window_that_it_fills() {
        let stream = Box::new(tokio::io::empty());
        let mut far = Far::new(stream, Distance::SLOW_PHONE, Arc::default());
        let times = [10_000, 4_600, 50, 80_000].map(|bytes| far.time_for(bytes).as_millis());
        assert_eq!(times, [600, 92, 401, 2_000]);
        assert_eq!(far.round_trips.load(Ordering::Relaxed), 3);
    }
}
