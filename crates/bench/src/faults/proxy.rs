//! Network faults without privileges: TCP proxies on loopback that stop or slow their forwarding.
//!
//! A blocked direction is not read, so its sender sees full buffers and silence, as when packets
//! are dropped. Bytes that were sent during a partition arrive after it, unless the receiver has
//! closed the connection.

use std::{collections::BTreeSet, io, net::SocketAddr, sync::Arc};

use tailfold_protocol::NodeId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::shaper::Shaper;

/// The reads that one direction of a connection holds while they are delayed.
const MAX_DELAYED_READS: usize = 512;

/// The (sender, receiver) pairs whose bytes are not forwarded.
type BlockedLinks = Arc<BTreeSet<(NodeId, NodeId)>>;

/// The proxies of one cluster. They stop when it is dropped.
#[derive(Default)]
pub struct ProxyNetwork {
    pub shaper: Arc<Shaper>,
    blocked_links: watch::Sender<BlockedLinks>,
    listeners: JoinSet<()>,
}

impl ProxyNetwork {
    /// Returns the address at which `client` reaches `server` through a new proxy.
    pub fn add_proxy(
        &mut self,
        client: NodeId,
        server: NodeId,
        server_address: String,
    ) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let address = listener.local_addr()?;
        let link = Link {
            sender: client,
            receiver: server,
            shaper: self.shaper.clone(),
            blocked_links: self.blocked_links.subscribe(),
        };
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                connections.spawn(forward_connection(stream, server_address.clone(), link.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(address)
    }

    /// Blocks what each of `senders` sends to each of `receivers`, in addition to earlier blocks.
    pub fn block_direction(&self, senders: &[NodeId], receivers: &[NodeId]) {
        self.blocked_links.send_modify(|links| {
            for sender in senders {
                Arc::make_mut(links).extend(receivers.iter().map(|receiver| (*sender, *receiver)));
            }
        });
    }

    pub fn block_both_directions(&self, left: &[NodeId], right: &[NodeId]) {
        self.block_direction(left, right);
        self.block_direction(right, left);
    }

    /// Unblocks the links among `nodes`.
    pub fn heal_links(&self, nodes: &[NodeId]) {
        self.blocked_links.send_modify(|links| {
            Arc::make_mut(links)
                .retain(|(sender, receiver)| !nodes.contains(sender) || !nodes.contains(receiver));
        });
    }
}

#[derive(Clone)]
struct Link {
    sender: NodeId,
    receiver: NodeId,
    shaper: Arc<Shaper>,
    blocked_links: watch::Receiver<BlockedLinks>,
}

impl Link {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        let link = (self.sender, self.receiver);
        let result = self.blocked_links.wait_for(|links| !links.contains(&link)).await;
        result.map(drop).map_err(io::Error::other)
    }

    /// Forwards bytes, and then the end of the stream, whenever the link is open.
    async fn forward_bytes(
        mut self,
        mut reader: OwnedReadHalf,
        mut writer: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_READS);
        let read_packets = async move {
            let mut buffer = vec![0; 64 << 10];
            loop {
                let length = reader.read(&mut buffer).await.unwrap_or(0);
                self.wait_until_open().await?;
                if length == 0 {
                    return Ok(());
                }
                self.shaper.wait_for_bandwidth([self.sender, self.receiver], length).await;
                let due_at =
                    self.shaper.draw_delay(self.sender).map(|delay| Instant::now() + delay);
                sender.send((due_at, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
            }
        };
        let write_packets = async move {
            while let Some((due_at, packet)) = receiver.recv().await {
                if let Some(time) = due_at {
                    sleep_until(time).await;
                }
                writer.write_all(&packet).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(biased; read_packets, write_packets).map(drop)
    }
}

async fn forward_connection(
    client: TcpStream,
    server_address: String,
    mut link: Link,
) -> io::Result<()> {
    let mut reverse_link = Link { sender: link.receiver, receiver: link.sender, ..link.clone() };
    // A TCP handshake needs both directions.
    link.wait_until_open().await?;
    reverse_link.wait_until_open().await?;
    let server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.into_split();
    let (server_reader, server_writer) = server.into_split();
    let (forward_result, reverse_result) = tokio::join!(
        link.forward_bytes(client_reader, server_writer),
        reverse_link.forward_bytes(server_reader, client_writer),
    );
    forward_result.and(reverse_result)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailfold_protocol::Role;

    use super::*;

    #[tokio::test]
    async fn blocks_one_direction_until_healed() -> io::Result<()> {
        let nodes = [0, 1].map(|index| NodeId::new(Role::Log, index));
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut network = ProxyNetwork::default();
        let address = network.add_proxy(nodes[0], nodes[1], listener.local_addr()?.to_string())?;
        let mut client = TcpStream::connect(address).await?;
        let mut server = listener.accept().await?.0;

        network.block_direction(&nodes[..1], &nodes[1..]);
        client.write_u8(1).await?;
        server.write_u8(2).await?;
        assert_eq!(client.read_u8().await?, 2);
        assert!(tokio::time::timeout(Duration::from_millis(200), server.read_u8()).await.is_err());
        network.heal_links(&nodes);
        assert_eq!(server.read_u8().await?, 1);
        Ok(())
    }
}
