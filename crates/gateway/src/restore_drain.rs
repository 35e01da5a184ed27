//! Ends a restored cluster's drain, which `--resume` or an interrupted `resume --all` has started.

use std::time::Duration;

use tailfold_client::{Client, RestoreProgress};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once the cluster has no restore pause.
pub async fn complete_restore_drain(client: Client) {
    loop {
        match client.advance_restore_pause(None).await {
            Ok(RestoreProgress::Ended) => return,
            Ok(RestoreProgress::Paused | RestoreProgress::Draining(_)) => {}
            Err(error) => tracing::debug!(%error, "cannot check the drain of a restored cluster"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
