//! Bounds the load that many HTTP requests put on the cluster, without serving stale results.

use std::time::Duration;

use tokio::{sync::Mutex, time::Instant};

const MIN_INTERVAL: Duration = Duration::from_millis(50);

/// Holds the start time and the result of the last run.
pub(crate) struct Coalescer<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for Coalescer<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Coalescer<T> {
    /// Returns the result of an `operation` that started after this call did. Concurrent calls
    /// share one run, and runs start at least `MIN_INTERVAL` apart.
    pub(crate) async fn run_shared(&self, operation: impl Future<Output = T>) -> T {
        let called_at = Instant::now();
        let mut last_run = self.0.lock().await;
        match &*last_run {
            Some((started_at, result)) if *started_at > called_at => return result.clone(),
            Some((started_at, _)) => tokio::time::sleep_until(*started_at + MIN_INTERVAL).await,
            None => {}
        }
        last_run.insert((Instant::now(), operation.await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_the_next_run_but_not_a_started_one() {
        let (coalescer, run_count) = (Coalescer::default(), Cell::new(0));
        let count_run = || {
            coalescer.run_shared(async {
                tokio::time::sleep(Duration::from_millis(1)).await;
                run_count.replace(run_count.get() + 1)
            })
        };
        assert_eq!(tokio::join!(count_run(), count_run(), count_run()), (0, 1, 1));
    }
}
