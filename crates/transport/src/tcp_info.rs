//! Reads a socket's `TCP_INFO`, for which rustix has no function.

use std::{
    os::fd::{AsRawFd, OwnedFd, RawFd},
    time::Duration,
};

use tailfold_protocol::machine::SegmentCounts;

fn read_tcp_info(descriptor: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size_bytes = size_of_val(&info) as libc::socklen_t;
    let buffer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `size_bytes` to `buffer`, which has that size.
    let result = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut size_bytes)
    };
    (result == 0).then_some(info)
}

pub(crate) fn read_segment_counts(socket: &OwnedFd) -> Option<SegmentCounts> {
    read_tcp_info(socket.as_raw_fd()).map(|info| SegmentCounts {
        sent_count: info.tcpi_data_segs_out,
        // A late acknowledgement causes a retransmission too, which the peer reports as a duplicate.
        retransmitted_count: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
    })
}

/// Returns the bytes that the kernel has accepted and the peer has not acknowledged.
pub(crate) fn read_unacknowledged_bytes(socket: &OwnedFd) -> usize {
    let mut size_bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `c_int`, and nothing after a failure.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut size_bytes) };
    size_bytes as usize
}

/// Returns the time since the peer's last segment, if the kernel is repeating data or probes that the
/// peer has not acknowledged. A peer that only stops reading acknowledges each probe.
pub fn measure_peer_silence(descriptor: RawFd) -> Option<Duration> {
    let info = read_tcp_info(descriptor)?;
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    (info.tcpi_retransmits > 1 || info.tcpi_probes > 1)
        .then(|| Duration::from_millis(silence_ms.into()))
}

/// Returns the number of bytes that the peer's kernel has acknowledged.
pub fn count_acknowledged_bytes(descriptor: RawFd) -> Option<u64> {
    read_tcp_info(descriptor).map(|info| info.tcpi_bytes_acked)
}

/// What became of the bytes that were written to a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryState {
    Pending,
    Acknowledged,
    /// The peer has closed or reset the connection, or it has timed out.
    Closed,
}

pub fn read_delivery_state(descriptor: RawFd) -> DeliveryState {
    const TCP_ESTABLISHED: u8 = 1;
    match read_tcp_info(descriptor).filter(|info| info.tcpi_state == TCP_ESTABLISHED) {
        None => DeliveryState::Closed,
        Some(info) if info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0 => {
            DeliveryState::Pending
        }
        Some(_) => DeliveryState::Acknowledged,
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn bytes_beyond_the_peers_buffer_stay_unacknowledged() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut client = TcpStream::connect(listener.local_addr()?)?;
        let (_server, socket) = (listener.accept()?.0, OwnedFd::from(client.try_clone()?));
        assert_eq!(read_unacknowledged_bytes(&socket), 0);
        client.set_nonblocking(true)?;
        let written_bytes = std::iter::from_fn(|| client.write(&[1; 1 << 16]).ok()).sum();
        assert!((1..=written_bytes).contains(&read_unacknowledged_bytes(&socket)));
        Ok(())
    }

    #[test]
    fn counts_each_sent_segment() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut client = TcpStream::connect(listener.local_addr()?)?;
        let mut server = listener.accept()?.0;
        for _ in 0..3 {
            client.write_all(&[1])?;
            server.read_exact(&mut [0])?;
        }
        let counts = read_segment_counts(&client.into()).unwrap();
        assert_eq!(counts.sent_count - counts.retransmitted_count, 3);
        Ok(())
    }
}
