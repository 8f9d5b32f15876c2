//! A network of pipes in memory.

use std::collections::BTreeMap;
use std::io;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{DuplexStream, duplex};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Listener, Network, Stream};

const BUFFER_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Pipes(Mutex<BTreeMap<String, UnboundedSender<DuplexStream>>>);

struct Port(tokio::sync::Mutex<UnboundedReceiver<DuplexStream>>);

impl Network for Pipes {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let (near, far) = duplex(BUFFER_BYTES);
        let accepted = self.0.lock().get(address).and_then(|port| port.send(far).ok());
        let stream = accepted.map(|()| Box::new(near) as Box<dyn Stream>);
        Box::pin(async { stream.ok_or(io::ErrorKind::ConnectionRefused.into()) })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (sender, receiver) = unbounded_channel();
        self.0.lock().insert(address.into(), sender);
        Box::pin(async { Ok(Box::new(Port(receiver.into())) as Box<dyn Listener>) })
    }
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async {
            let stream = self.0.lock().await.recv().await.ok_or(io::ErrorKind::AddrInUse)?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn port(&self) -> io::Result<u16> {
        Ok(0)
    }
}
