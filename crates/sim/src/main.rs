//! Runs a range of simulation seeds in parallel.

use std::{
    cell::Cell,
    collections::BTreeMap,
    num::NonZeroUsize,
    panic,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use tailfold_sim::{Check, RunSummary, Variant, Violation, run_variant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Tailfold's production state machines under simulated faults and checks its promises.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, value_enum, default_value_t)]
    variant: Variant,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stops after this many failed seeds.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Exits if one seed runs for this many seconds of real time.
    #[arg(long, default_value_t = 600)]
    seed_timeout_seconds: u64,
    /// Logs to stderr: `info` shows faults and node logs, `debug` append results, `trace` messages.
    #[arg(long)]
    log: Option<tracing::Level>,
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_count: u64,
    counts: BTreeMap<String, u64>,
    /// The longest real time of a run, and its seed.
    slowest_run: (Duration, u64),
}

thread_local! {
    static RUNNING_SEED: Cell<u64> = const { Cell::new(0) };
}

/// A release build aborts after a panic, so the panic message itself must name the seed.
fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        eprintln!("seed {} panicked", RUNNING_SEED.get());
        default_hook(info);
    }));
}

fn run_catching_panics(seed: u64, variant: Variant) -> Result<RunSummary, Violation> {
    RUNNING_SEED.set(seed);
    panic::catch_unwind(|| run_variant(seed, variant)).unwrap_or_else(|payload| {
        let message = payload
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(payload.downcast_ref().copied());
        Err(Violation {
            check: Check::NodeExit,
            detail: format!("panic: {}", message.unwrap_or_default()),
        })
    })
}

/// Exits the process unless the result is dropped within `timeout`.
fn start_watchdog(seed: u64, timeout: Duration) -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        if receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
            println!("seed {seed} failed: no result after {timeout:?}");
            std::process::exit(1);
        }
    });
    sender
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    install_panic_hook();
    if let Some(level) = arguments.log {
        let subscriber =
            tracing_subscriber::fmt().with_max_level(level).with_writer(std::io::stderr);
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let started_count = AtomicU64::new(0);
    let totals = Mutex::<Totals>::default();
    let started_at = Instant::now();
    let run_seeds = || {
        while let index = started_count.fetch_add(1, Ordering::Relaxed)
            && index < arguments.count
        {
            let seed = arguments.first_seed.wrapping_add(index);
            let _watchdog =
                start_watchdog(seed, Duration::from_secs(arguments.seed_timeout_seconds));
            let run_started_at = Instant::now();
            let result = run_catching_panics(seed, arguments.variant);
            let mut totals = totals.lock().expect("no thread panics while it holds the totals");
            totals.slowest_run = totals.slowest_run.max((run_started_at.elapsed(), seed));
            match result {
                Ok(summary) => {
                    totals.passed_count += 1;
                    summary
                        .counts
                        .into_iter()
                        .for_each(|(name, count)| *totals.counts.entry(name).or_default() += count);
                }
                Err(violation) => {
                    totals.failed_count += 1;
                    println!("seed {seed} failed: {violation}");
                }
            }
            if totals.failed_count >= arguments.max_failures {
                return;
            }
        }
    };
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let Totals { passed_count, failed_count, counts, slowest_run: (duration, seed) } =
        totals.into_inner().expect("all threads have ended");
    counts.iter().for_each(|(name, count)| println!("{count:>14} {name}"));
    println!("the slowest seed, {seed}, took {duration:.1?}");
    println!(
        "{passed_count} seeds passed and {failed_count} failed in {:.1?}",
        started_at.elapsed()
    );
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
