//! Byte streams between hosts.

use std::io;
use std::net::SocketAddr;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Addresses are `host:port`.
pub trait Network: Send + Sync {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>>;
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
}

pub trait Listener: Send + Sync {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>>;
    fn port(&self) -> io::Result<u16>;
}

pub struct Tcp;

/// Users arrive in bursts, and a dropped SYN costs its sender a whole second.
const ACCEPT_BACKLOG: u32 = 4096;

impl Network for Tcp {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let mut failure = io::ErrorKind::AddrNotAvailable.into();
            for address in tokio::net::lookup_host(address).await? {
                match async { reusable_socket(address)?.connect(address).await }.await {
                    Ok(stream) => return without_delay(stream),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let mut resolved = tokio::net::lookup_host(address).await?;
            let address = resolved.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = reusable_socket(address)?;
            socket.bind(address)?;
            Ok(Box::new(socket.listen(ACCEPT_BACKLOG)?) as Box<dyn Listener>)
        })
    }
}

impl Listener for TcpListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { without_delay(TcpListener::accept(self).await?.0) })
    }

    fn port(&self) -> io::Result<u16> {
        Ok(self.local_addr()?.port())
    }
}

/// Dialling sockets are reusable too, or one that happened to draw a node's port as its own would
/// keep that node from starting.
fn reusable_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

fn without_delay(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_does_not_keep_a_listener_from_its_port() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _dialled = Tcp.connect(&server.local_addr().unwrap().to_string()).await.unwrap();
        let (_accepted, dialled_from) = server.accept().await.unwrap();
        assert!(Tcp.listen(&dialled_from.to_string()).await.is_ok());
    }
}
