//! Reads a socket's `TCP_INFO`, for which rustix has no function.

use std::os::fd::{AsRawFd, OwnedFd};

use tailfold_protocol::machine::SegmentCounts;

/// The indexes of `tcpi_total_retrans` and `tcpi_data_segs_out` among the 32-bit words of the kernel's
/// `tcp_info`. The C library's definition ends before the second.
const RETRANSMITTED_INDEX: usize = 25;
const SENT_INDEX: usize = 39;

#[allow(unsafe_code)]
pub(crate) fn read_segment_counts(socket: &OwnedFd) -> Option<SegmentCounts> {
    let mut words = [0_u32; SENT_INDEX + 1];
    let mut size_bytes = size_of_val(&words) as libc::socklen_t;
    let (descriptor, buffer) = (socket.as_raw_fd(), words.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `size_bytes` to `buffer`, which has that size.
    let result = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut size_bytes)
    };
    (result == 0).then(|| SegmentCounts {
        sent_count: words[SENT_INDEX],
        retransmitted_count: words[RETRANSMITTED_INDEX],
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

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
