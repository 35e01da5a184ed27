//! The fleet's state sizes: a Pareto distribution between `--state-size` and `--large-state-size`.

use anyhow::ensure;

use crate::load::options::LoadOptions;

/// With this shape the mean is the bounds' geometric mean, which is 4.5 MB for 100 KB and 200 MB.
const DEFAULT_SHAPE: f64 = 0.5;
const MIN_SHAPE: f64 = 0.01;
const MAX_SHAPE: f64 = 100.0;
const BISECTION_STEP_COUNT: usize = 30;

fn compute_sizes(options: &LoadOptions, count: usize, shape: f64) -> impl Iterator<Item = u64> {
    let min_bytes = options.state_size.max(1) as f64;
    let max_bytes = options.large_state_size.map_or(min_bytes, |size_bytes| size_bytes as f64);
    let bounded_probability = 1.0 - (min_bytes / max_bytes).powf(shape);
    (0..count).map(move |index| {
        let quantile = (index as f64 + 0.5) / count as f64;
        (min_bytes / (1.0 - quantile * bounded_probability).powf(shape.recip())) as u64
    })
}

/// Fails if no shape reaches `--total-state-size`.
pub fn validate_total_size(options: &LoadOptions) -> anyhow::Result<()> {
    let Some((total_bytes, count)) = options.total_state_size.zip(options.workloads) else {
        return Ok(());
    };
    let [min_bytes, max_bytes] = [MAX_SHAPE, MIN_SHAPE]
        .map(|shape| compute_sizes(options, count as usize, shape).sum::<u64>());
    ensure!(
        (min_bytes..=max_bytes).contains(&total_bytes),
        "--total-state-size is {total_bytes} bytes, but {count} states between --state-size and --large-state-size can have {min_bytes} to {max_bytes}"
    );
    Ok(())
}

/// Returns `count` sizes in bytes, in ascending order.
pub fn list_state_sizes(options: &LoadOptions, count: usize) -> Vec<u64> {
    let shape = options.total_state_size.map_or(DEFAULT_SHAPE, |total_bytes| {
        let (mut low, mut high) = (MIN_SHAPE, MAX_SHAPE);
        for _ in 0..BISECTION_STEP_COUNT {
            let middle = low.midpoint(high);
            if compute_sizes(options, count, middle).sum::<u64>() > total_bytes {
                low = middle;
            } else {
                high = middle;
            }
        }
        high
    });
    compute_sizes(options, count, shape).collect()
}
