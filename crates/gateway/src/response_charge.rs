//! Charges a complete response to its token until the connection has written it.

use std::{convert::Infallible, pin::pin, sync::Weak, time::Duration};

use axum::{
    body::{Body, HttpBody, to_bytes},
    http::{Method, header::CONTENT_LENGTH},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::stream;
use tailfold_fair_limit::{FairPermit, Requester, UNCHARGED_BYTES};
use tailfold_transport::count_acknowledged_bytes;
use tokio::{sync::oneshot, time::timeout};

use crate::{connection_activity::ConnectionActivity, error::ApiError, node::Gateway};

/// A connection that accepts no byte of a charged response for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_BYTES: usize = 64 << 10;

struct ChargedBytes {
    bytes: Bytes,
    _permit: FairPermit,
    _written: oneshot::Sender<()>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Replaces the response to a read with a refusal if it exceeds its token's share. The response to a
/// change must be sent, so it holds back the token's further request bodies instead.
pub(crate) async fn charge_response(
    gateway: &Gateway,
    activity: &Weak<ConnectionActivity>,
    method: &Method,
    response: Response,
) -> Response {
    let token_hash = activity.upgrade().and_then(|activity| activity.replace_token_hash(None));
    let size_bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
    let Some(token_hash) = token_hash.filter(|_| size_bytes > UNCHARGED_BYTES) else {
        return response;
    };
    let (map, limits) = (gateway.client.get_cluster_map(), &gateway.limits);
    let grant = map.find_grant(&token_hash);
    let requester = grant.map(|grant| Requester::from_grant(grant, &map)).unwrap_or_default();
    let permit = if method.is_safe() {
        match limits.response_memory.create_permit(requester).try_acquire(size_bytes) {
            Ok(permit) => permit,
            Err(error) => return ApiError::from(error).into_response(),
        }
    } else {
        let mut permit = limits.request_memory.create_permit(requester);
        permit.set_amount(size_bytes);
        permit
    };
    let (mut parts, body) = response.into_parts();
    parts.headers.insert(CONTENT_LENGTH, size_bytes.into());
    let bytes = to_bytes(body, size_bytes).await.expect("a body of an exact size is in memory");
    Response::from_parts(parts, create_charged_body(bytes, permit, activity.clone()))
}

/// Returns `None` if the peer acknowledges no byte during one `duration` before `write` completes.
/// The kernel accepts more only after it has sent a third of its buffer, which holds megabytes.
pub(crate) async fn wait_while_writing<T>(
    activity: &Weak<ConnectionActivity>,
    duration: Duration,
    write: impl Future<Output = T>,
) -> Option<T> {
    let count_bytes = || count_acknowledged_bytes(activity.upgrade()?.descriptor);
    let (mut write, mut previous_bytes) = (pin!(write), count_bytes());
    loop {
        if let Ok(result) = timeout(duration, &mut write).await {
            return Some(result);
        }
        let acknowledged_bytes = count_bytes();
        if std::mem::replace(&mut previous_bytes, acknowledged_bytes) == acknowledged_bytes {
            return None;
        }
    }
}

fn create_charged_body(
    bytes: Bytes,
    permit: FairPermit,
    activity: Weak<ConnectionActivity>,
) -> Body {
    let (sender, written) = oneshot::channel();
    tokio::spawn(async move {
        if wait_while_writing(&activity, WRITE_TIMEOUT, written).await.is_none() {
            activity.upgrade().inspect(|activity| activity.close_connection());
        }
    });
    let mut bytes = Bytes::from_owner(ChargedBytes { bytes, _permit: permit, _written: sender });
    Body::from_stream(stream::iter(std::iter::from_fn(move || {
        let chunk = bytes.split_to(bytes.len().min(CHUNK_BYTES));
        (!chunk.is_empty()).then_some(Ok::<_, Infallible>(chunk))
    })))
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
        sync::Arc,
    };

    use futures_util::FutureExt;
    use tailfold_protocol::memory::MemoryBudget;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::limits::Limits;

    #[tokio::test(start_paused = true)]
    async fn closes_a_connection_only_while_it_accepts_no_byte() {
        let limits = Limits::new(&MemoryBudget::new(64 << 20));
        let permit = limits.response_memory.create_permit(Requester::default());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = listener.accept().unwrap().0;
        let activity = ConnectionActivity::new(socket.as_raw_fd());
        // No chunk is taken, as while the kernel's buffer is full.
        let _body = create_charged_body(vec![0; 1 << 20].into(), permit, Arc::downgrade(&activity));
        let mut eviction = Box::pin(activity.wait_until_evicted(Arc::default()));
        for _ in 0..4 {
            sleep(WRITE_TIMEOUT * 3 / 4).await;
            assert!((&mut eviction).now_or_never().is_none());
            socket.write_all(&[0]).unwrap();
            client.read_exact(&mut [0]).unwrap();
            // The reply carries the acknowledgement.
            client.write_all(&[0]).unwrap();
            socket.read_exact(&mut [0]).unwrap();
        }
        let read_at = Instant::now();
        eviction.await;
        assert!((WRITE_TIMEOUT..=2 * WRITE_TIMEOUT).contains(&read_at.elapsed()));
    }
}
