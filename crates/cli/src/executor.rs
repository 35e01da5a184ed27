//! Runs an asynchronous command to completion.

use std::time::Duration;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};

const MAX_THREAD_COUNT: usize = 4;
/// The process exits this long after a signal, also if the command has not stopped.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs a command that spawns tasks on a thread pool. A signal drops the command, which stops the
/// processes and deletes the temporary files that it created.
pub fn block_on_pool(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let thread_count =
        std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build();
    runtime.context("cannot start the async runtime")?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let (sender, interruption) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let _ = sender.send(tokio::select! {
                _ = interrupt.recv() => "SIGINT",
                _ = terminate.recv() => "SIGTERM",
            });
            // The command can be blocked in a wait for its nodes, which die with this process.
            tokio::time::sleep(INTERRUPTION_TIMEOUT).await;
            std::process::exit(1);
        });
        tokio::select! {
            result = command => result,
            name = interruption => anyhow::bail!("interrupted by {}", name?),
        }
    })
}

/// Runs an asynchronous command on the calling thread.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let result = runtime.block_on(command);
    // A blocking task may still be waiting on stdin.
    runtime.shutdown_background();
    result
}
